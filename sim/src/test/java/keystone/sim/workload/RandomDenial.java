package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;

/**
 * Audits a random label, type or property for {@link LimitedUserTest}, and denies it in the middle
 * of the user's work. If that changes a statement's answer, then the statement has read it.
 */
final class RandomDenial {
  private final CalmCluster cluster;
  private final Identity user;
  private final String rule;
  private final String privilege;

  RandomDenial(Random random, CalmCluster cluster, Identity user) {
    this.cluster = cluster;
    this.user = user;
    boolean onEdges = random.nextInt(3) == 0;
    String name =
        onEdges
            ? oneOf(random, "PAID", "USED")
            : oneOf(random, "Account", "Device", "Person", "Flagged");
    String property =
        random.nextBoolean() ? "*" : onEdges ? "w" : oneOf(random, "id", "v", "mail", "note");
    rule = "%s: '%s', property: '%s'".formatted(onEdges ? "type" : "label", name, property);
    privilege =
        "MATCH {%s} ON GRAPH * %s %s"
            .formatted(property, onEdges ? "RELATIONSHIPS" : "NODES", name);
  }

  /** Takes a read, and what gives its answer now. Returns whether the denial changed that. */
  boolean check(String text, Supplier<List<String>> answer) {
    root("CALL keystone.setAudit({" + rule + "})");
    List<String> before = new ArrayList<>();
    String audit = AuditLog.during(() -> before.addAll(answer.get()));
    OpenTransaction open = new OpenTransaction(cluster, 0, user);
    boolean isOpen = !open.run(text).matches("(?s)[A-Z_]+: .*");
    CompletableFuture<Boolean> denied = new CompletableFuture<>();
    CompletableFuture<String> batches = countInTwoBatches(text, denied);

    root("DENY " + privilege + " TO PUBLIC");
    cluster.simulation.schedule(0, () -> denied.complete(true));
    boolean decides = !answer.get().equals(before);

    String what = privilege + ": " + text;
    String next = isOpen ? cluster.await(open.start(RandomDenial::checkAndEnd)) : "FORBIDDEN";
    // Lists of names are not data.
    if (decides && !text.matches("(?s).*db.(labels|relationshipTypes|propertyKeys).*")) {
      assertThat(audit).as(what).contains("event=read");
      assertThat(next).as(what).startsWith("FORBIDDEN");
      assertThat(cluster.await(batches)).as(what).isNotEqualTo("[2]");
    }
    cluster.await(batches);
    root("REVOKE " + privilege + " FROM PUBLIC");
    root("CALL keystone.setAudit({" + rule + ", reads: false, writes: false})");
    return decides;
  }

  /** Returns between the two. The result is the number of different counts, or a failure. */
  private CompletableFuture<String> countInTwoBatches(
      String text, CompletableFuture<Boolean> goOn) {
    String batched =
        "UNWIND [1, 2] AS batch CALL () { RETURN COUNT { %s } AS rows } IN TRANSACTIONS OF 1 ROW RETURN count(DISTINCT rows)"
            .formatted(text.replaceFirst("^CYPHER \\S+", ""));
    boolean[] paused = {false};
    Runnable pause =
        () -> {
          paused[0] = true;
          Fiber.await(goOn);
        };
    CompletableFuture<String> outcome =
        cluster.start(
            0,
            user,
            TransactionOptions.DEFAULT,
            transaction -> {
              StringBuilder rows = new StringBuilder();
              try {
                transaction.runAndCommit(
                    AlteredStatement.afterEachBatch(transaction.prepare(batched), pause),
                    Map.of(),
                    row -> rows.append(Arrays.toString(row)));
                return rows.toString();
              } catch (KeystoneException e) {

                return e.code().name();
              }
            });
    cluster.runUntil(() -> paused[0] || outcome.isDone());
    return outcome;
  }

  private static String checkAndEnd(Transaction transaction) {
    transaction.checkRights();
    throw new KeystoneException(ErrorCode.TERMINATED, "Its rights still hold");
  }

  private void root(String statement) {
    cluster.run(0, cluster.identityOf("root"), statement);
  }

  private static String oneOf(Random random, String... names) {
    return names[random.nextInt(names.length)];
  }
}
