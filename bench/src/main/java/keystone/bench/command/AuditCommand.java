package keystone.bench.command;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import keystone.bench.audit.GraphAudit;
import keystone.bench.audit.Tally;
import keystone.bench.graph.FraudGraph;
import keystone.bench.load.BoltClient;
import keystone.bench.load.Login;
import keystone.bench.system.AttachedTarget;
import keystone.bench.system.Product;
import keystone.bulk.Progress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Checks all that a cluster stores of a benchmark's graph. Exits 1 if anything is wrong. */
@Command(
    name = "audit",
    description = "Check that all edges' halves agree, and that every index equals a scan.")
final class AuditCommand implements Callable<Integer> {
  private static final int MAX_ATTEMPTS = 10;

  @Mixin CrewOptions machines;
  @Mixin SignIn signIn;

  @Option(
      names = "--attach",
      paramLabel = "HOST:PORT",
      description = "Also look up risks through this proxy, and compare. Stop the writes first.")
  @Nullable InetSocketAddress proxy;

  @Option(
      names = "--lookups",
      paramLabel = "N",
      description = "How many risks part 1 looks up (default: ${DEFAULT-VALUE}).")
  int lookups = 10;

  @Override
  public Integer call() throws IOException {
    return machines.run("bench-audit", this::audit);
  }

  private int audit(CrewOptions.Member member) throws IOException {
    Progress progress = member.progress();
    Tally tally =
        new GraphAudit(member.blobs(), member.crew(), machines.threads, progress)
            .run(member.session());
    progress.note(
        String.format(
            Locale.ROOT,
            "Read %,d vertices, %,d outgoing halves, %,d incoming halves, %,d index entries"
                + " and %,d unique ones, in %,d bytes",
            tally.vertices(),
            tally.outgoing(),
            tally.incoming(),
            tally.indexEntries(),
            tally.uniqueEntries(),
            tally.storedBytes()));
    List<String> problems = new ArrayList<>(tally.problems());
    if (proxy != null && member.crew().leads()) {
      Login login = signIn.login();
      lookUp(
          new AttachedTarget(Product.KEYSTONE, List.of(proxy), login).client(login),
          tally,
          progress,
          problems);
    }
    problems.forEach(problem -> progress.note("WRONG: " + problem));
    progress.note(problems.isEmpty() ? "Nothing is wrong" : "The audit failed");
    return problems.isEmpty() ? 0 : 1;
  }

  private void lookUp(BoltClient client, Tally scanned, Progress progress, List<String> problems)
      throws IOException {
    for (int i = 0; i < lookups; i++) {
      int risk = (int) ((long) i * FraudGraph.RISK_LEVELS / lookups);
      List<Long> found = accountsWith(risk, client, progress);
      String line = "risk " + risk + " has the count and id sum " + found;
      if (found.equals(scanned.accountsWith(risk))) {
        progress.note("As in the scan, " + line);
      } else {
        problems.add(line + ", but the scan found " + scanned.accountsWith(risk));
      }
    }
  }

  /** A lookup that matches a million cold rows may be refused while their pages are read. */
  private static List<Long> accountsWith(int risk, BoltClient client, Progress progress)
      throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return client.run(
            "MATCH (a:Account) WHERE a.risk = " + risk + " RETURN count(*), sum(a.id)");
      } catch (IOException e) {
        if (attempt == MAX_ATTEMPTS) {
          throw e;
        }
        progress.note("Trying again: " + e.getMessage());
      }
    }
  }
}
