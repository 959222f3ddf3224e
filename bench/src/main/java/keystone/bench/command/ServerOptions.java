package keystone.bench.command;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import keystone.bench.fleet.Fleet;
import keystone.bench.host.Cores;
import keystone.bench.host.Programs;
import keystone.bench.run.Runner;
import keystone.bench.system.AttachedTarget;
import keystone.bench.system.KeystoneCluster;
import keystone.bench.system.Launcher;
import keystone.bench.system.Neo4jServer;
import keystone.bench.system.PostgresServer;
import keystone.bench.system.Product;
import keystone.bench.system.Target;
import keystone.wire.netty.Security;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that say which databases to measure, where they run, and how load reaches them. */
final class ServerOptions {
  private static final int MAX_DEFAULT_THREADS = 4;
  private static final int DEFAULT_PARTITIONS = 1_024;

  @Option(
      names = "--system",
      split = ",",
      paramLabel = "NAME",
      description = "Any of keystone (the default), neo4j and postgres, run one after another.")
  List<Product> products = new ArrayList<>(List.of(Product.KEYSTONE));

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Keep the databases here, and reuse any already here (default: temporary).")
  @Nullable Path folder;

  @Option(names = "--keep", description = "Leave the Keystone cluster in D/keystone running.")
  boolean keep;

  @Option(
      names = "--attach",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Use running servers that hold the graph. --dir remembers the writes sent.")
  List<InetSocketAddress> attach = new ArrayList<>();

  @Option(names = "--server-cores", paramLabel = "LIST", description = "For example 0-7.")
  Cores serverCores = Cores.ANY;

  @Option(names = "--load-cores", paramLabel = "LIST", description = "For example 8-11.")
  Cores loadCores = Cores.ANY;

  @Option(names = "--load-threads", paramLabel = "N", description = "Default: up to 4.")
  int threads;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Default: 128 a server core for Keystone, 8 for Neo4j, 4 for PostgreSQL.")
  int connections;

  // It lets a slow proxy get less, which shortens the tail on uneven machines. It is off since the
  // main job is defined with equal shares. Use it beside that figure. See journal/wide-tail.md.
  @Option(
      names = "--least-busy",
      description =
          "Send to the proxy in the routing table that owes the fewest answers, as the official drivers do.")
  private boolean leastBusy;

  @Option(names = "--no-check", description = "Skip checking, when others write to the graph too.")
  boolean unchecked;

  @Option(
      names = "--generators",
      paramLabel = "N",
      description = "With --attach, share the load among N processes, given the same other flags.")
  int generators = 1;

  @Option(names = "--generator", paramLabel = "I", description = "Which of them this is, from 0.")
  int generator;

  @Option(
      names = "--meet",
      paramLabel = "HOST:PORT",
      description = "Where generator 0 listens for the others.")
  @Nullable InetSocketAddress meeting;

  @Option(names = "--tls", description = "Keystone uses TLS, for clients and between processes.")
  boolean tls;

  @Option(
      names = "--certificates",
      paramLabel = "FOLDER",
      description = "With --attach, those of a cluster that uses TLS.")
  @Nullable Path certificates;

  @Mixin SignIn signIn = new SignIn();

  @Option(names = "--port", paramLabel = "N", description = "Keystone's (default: a free one).")
  int port;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Default: 1024; in recent and churn, 16 for each of --nodes.")
  int partitions;

  @Option(
      names = "--keystone",
      paramLabel = "FILE",
      description = "The keystone command of the servers to measure (default: this one).")
  Path launcher = Programs.launcher();

  @Option(
      names = "--up",
      split = " ",
      paramLabel = "FLAG",
      description = "More flags for `keystone up`, such as --up='--storage 4 --proxies 2'.")
  List<String> upFlags = new ArrayList<>();

  @Option(
      names = "--setup",
      paramLabel = "CYPHER",
      description = "A statement for a new Keystone cluster, before the import; repeatable.")
  List<String> setup = new ArrayList<>();

  @Option(
      names = "--peer-memory",
      paramLabel = "MIB",
      description = "A peer's page cache, and Neo4j's heap (default: ${DEFAULT-VALUE}).")
  int peerMemoryMib = 6_144;

  @Option(
      names = "--postgres-bin",
      paramLabel = "D",
      description = "PostgreSQL's programs (default: installs 18 with micromamba).")
  @Nullable Path postgresPrograms;

  @Option(
      names = "--standbys",
      paramLabel = "N",
      description = "PostgreSQL's synchronous standbys, on the same cores (default: none).")
  int standbys;

  /** Then a graph without locality has a cold stream too. */
  boolean hasHotSet;

  int partitions() {
    return partitions == 0 ? DEFAULT_PARTITIONS : partitions;
  }

  void validate() {
    if (keep && folder == null) {
      throw new IllegalArgumentException("--keep needs --dir");
    }
    if (!attach.isEmpty() && products.size() > 1) {
      throw new IllegalArgumentException("--attach goes with one --system");
    }
    if (generators > 1 && (attach.isEmpty() || meeting == null)) {
      throw new IllegalArgumentException("--generators needs --attach and --meet");
    }
    if (tls && !attach.isEmpty()) {
      throw new IllegalArgumentException(
          "--tls needs a local cluster; with --attach, give --certificates");
    }
    if (attach.isEmpty() && (signIn.user != null || certificates != null)) {
      throw new IllegalArgumentException("--user and --certificates need --attach");
    }
    if (standbys < 0) {
      throw new IllegalArgumentException("--standbys must not be negative");
    }
    if (threads < 0 || connections < 0) {
      throw new IllegalArgumentException("--load-threads and --connections must be positive");
    }
  }

  Target target(Product product, Path data) throws IOException {
    if (!attach.isEmpty()) {
      if (certificates != null) {
        Security.useCertificates(certificates);
      }
      return new AttachedTarget(product, attach, signIn.login());
    }
    return switch (product) {
      case KEYSTONE -> {
        int boltPort = port > 0 ? port : Programs.freeLoopbackAddress().getPort();
        List<String> flags = new ArrayList<>(upFlags);
        flags.addAll(List.of("--port", "" + boltPort, "--partitions", "" + partitions()));
        KeystoneCluster cluster =
            new KeystoneCluster(new Launcher(launcher, serverCores), data, flags);
        if (tls) {
          cluster.useTls();
        }
        yield cluster;
      }
      case NEO4J -> new Neo4jServer(data, serverCores, peerMemoryMib);
      case POSTGRES ->
          new PostgresServer(
              postgresPrograms == null ? PostgresServer.install() : postgresPrograms,
              data,
              serverCores,
              peerMemoryMib,
              standbys);
    };
  }

  /** Load that has no cores of its own takes a thread for every four that it shares. */
  Runner.Settings loadSettings(Product product, boolean locality) {
    int spare = loadCores.equals(Cores.ANY) ? loadCores.count() / 4 : loadCores.count();
    return new Runner.Settings(
        loadCores,
        threads > 0 ? threads : Math.clamp(spare, 1, MAX_DEFAULT_THREADS),
        connections > 0 ? connections : product.connections(serverCores.count()),
        !unchecked,
        (locality || hasHotSet) && product == Product.KEYSTONE,
        leastBusy,
        new Fleet.Place(
            generator,
            generators,
            Objects.requireNonNullElse(meeting, Fleet.Place.ALONE.meeting())));
  }
}
