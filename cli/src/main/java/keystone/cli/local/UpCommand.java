package keystone.cli.local;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import keystone.cli.BadFlags;
import keystone.cli.CommandFailure;
import keystone.cli.security.Certificates;
import keystone.wire.netty.Security;
import keystone.wire.settings.ClusterSettings;
import keystone.wire.settings.SettingsChoice;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Turns flags and saved settings into a {@link Layout}, and has {@link Startup} run it. */
@Command(
    name = "up",
    description = {
      "Starts a local cluster in the background, and returns once it serves.",
      "Run again, it keeps the saved settings and starts whichever processes are missing."
    })
public final class UpCommand implements Callable<Integer> {
  private static final int DEFAULT_PORT = 7687;
  private static final int DEFAULT_PARTITIONS = 1024;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "FOLDER",
      description = "Where the cluster keeps everything.")
  private Path root;

  @Option(
      names = "--port",
      description = "The first proxy's Bolt port. Default: " + DEFAULT_PORT + ".")
  private @Nullable Integer port;

  @Option(
      names = "--storage",
      paramLabel = "N",
      description = "Storage nodes; a higher number grows the cluster. Default: 3.")
  private @Nullable Integer storage;

  @Option(names = "--proxies", paramLabel = "N", description = "Proxies. Default: 1.")
  private @Nullable Integer proxies;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description =
          "Partitions, fixed for the cluster's life. Default: " + DEFAULT_PARTITIONS + ".")
  private @Nullable Integer partitions;

  @Mixin private Tuning tuning;
  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    ClusterFolder folder = new ClusterFolder(root);
    if (Files.exists(root) && !Files.isDirectory(root)) {
      throw new CommandFailure(root + " is a file, not a folder");
    }
    if (spec.commandLine().getParseResult().hasMatchedOption("--tls")) {
      throw new BadFlags(
          "a local cluster uses the certificates in its own folder: make them with 'keystone certificates --out "
              + root.resolve("tls")
              + "' while it is down");
    }
    folder.certificates().ifPresent(Security::useCertificates);
    // Planned once before the lock, which would create the folder, so that a refusal leaves
    // nothing.
    Tuning.checkTogether(plan(folder).tuning());
    try (var _ = folder.lock()) {
      Layout layout = plan(folder);
      protect(folder, layout);
      List<Member> started = new Startup(folder, layout).run();
      handSettingsOver(folder, layout);
      PrintWriter out = spec.commandLine().getOut();
      if (!tuning.given().isEmpty() && started.size() < layout.members().size()) {
        out.println("Processes that were already running keep their settings until they restart.");
      }
      out.printf(
          "Keystone serves at %s://%s (%d storage nodes, %d partitions; started %d processes).%n",
          Security.boltCertificates().isPresent() ? "neo4j+s" : "neo4j",
          layout.addresses(Role.PROXY).getFirst(),
          layout.withRole(Role.STORAGE).size(),
          layout.partitions(),
          started.size());
      out.println("Its status page is at " + folder.pages().getFirst());
    }
    return 0;
  }

  /** The saved flags are needed only until the cluster has settings of its own. */
  private void handSettingsOver(ClusterFolder folder, Layout layout) throws IOException {
    SettingsChoice flags = Tuning.settingsIn(layout.tuning());
    if (flags.isEmpty()) {
      return;
    }
    try (Health health = new Health(layout.addresses(Role.DIRECTORY))) {
      ClusterSettings logged = health.status().map(now -> now.settings().logged()).orElse(null);
      if (logged != null) {
        folder.save(layout.withoutFirstSettings());
        SettingsChoice ignored = flags.differingFrom(logged);
        if (!ignored.isEmpty()) {
          spec.commandLine()
              .getErr()
              .printf("%s. %s.%n", logged.describe(), ignored.describeAsIgnored());
        }
      }
    }
  }

  /** Processes that run already could not talk to others with TLS, so then the start is refused. */
  private void protect(ClusterFolder folder, Layout layout)
      throws IOException, InterruptedException, GeneralSecurityException {
    if (Security.needsCertificates() && new Processes(folder).findAll(layout.members()).isEmpty()) {
      Certificates.makeInner(folder.certificateFolder());
      Security.useCertificates(folder.certificateFolder());
      spec.commandLine()
          .getOut()
          .println(
              "This system cannot tell accounts apart, so the cluster uses the new certificates in "
                  + folder.certificateFolder());
    }
    Security.requireProtection();
  }

  private Layout plan(ClusterFolder folder) throws IOException {
    checkRange("--port", port, 1, 65_535);
    checkRange("--storage", storage, Layout.REPLICAS, 200);
    checkRange("--proxies", proxies, 1, 100);
    checkRange("--partitions", partitions, 1, 65_536);
    Layout layout = folder.holdsCluster() ? folder.load() : found();
    checkSame("--port", port, layout.addresses(Role.PROXY).getFirst().port());
    checkSame("--partitions", partitions, layout.partitions());
    layout = grow(layout, Role.STORAGE, "--storage", storage);
    layout = grow(layout, Role.PROXY, "--proxies", proxies);
    return layout.tuned(tuning.given());
  }

  private Layout found() {
    int boltPort = Objects.requireNonNullElse(port, DEFAULT_PORT);
    if (!Ports.isFree(boltPort)) {
      throw new CommandFailure("port " + boltPort + " is in use; choose another with --port");
    }
    return Layout.found(
        Objects.requireNonNullElse(partitions, DEFAULT_PARTITIONS),
        Objects.requireNonNullElse(storage, Layout.REPLICAS),
        boltPort,
        ports());
  }

  private Layout grow(Layout layout, Role role, String flag, @Nullable Integer wanted) {
    int present = layout.withRole(role).size();
    if (wanted != null && wanted < present) {
      throw new CommandFailure(flag + " cannot go below the " + present + " that this cluster has");
    }
    return wanted == null ? layout : layout.grown(role, wanted, ports());
  }

  private Ports ports() {
    return new Ports(root.toAbsolutePath());
  }

  private static void checkRange(String flag, @Nullable Integer value, int min, int max) {
    if (value != null) {
      Tuning.checkRange(flag, value, min, max);
    }
  }

  private static void checkSame(String flag, @Nullable Integer given, int saved) {
    if (given != null && given != saved) {
      throw new CommandFailure(
          "this cluster was made with " + flag + " " + saved + ", which cannot change");
    }
  }
}
