package keystone.bench.command;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import keystone.bench.finbench.FinBenchFile;
import keystone.bench.finbench.FinBenchRead;
import keystone.bench.finbench.ReadTimer;
import keystone.bench.finbench.ScaledSnapshot;
import keystone.bench.host.Cores;
import keystone.bench.host.Folders;
import keystone.bench.host.Programs;
import keystone.bench.run.CpuMeter;
import keystone.bench.system.KeystoneCluster;
import keystone.bench.system.Neo4jServer;
import keystone.bench.system.ServerProcess;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Session;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times FinBench's reads on Keystone and Neo4j through the official driver, and compares answers.
 */
@Command(name = "finbench", description = "Time LDBC FinBench's reads beside Neo4j.")
final class FinBenchCommand implements Callable<Integer> {
  private static final int NEO4J_MEMORY_MIB = 4_096;

  @Option(
      names = "--snapshot",
      required = true,
      paramLabel = "D",
      description = "FinBench's CSV files.")
  Path snapshot;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "Holds both databases, for reuse.")
  Path folder;

  @Option(
      names = "--copies",
      paramLabel = "N",
      description = "Of the snapshot (default: ${DEFAULT-VALUE}).")
  int copies = 100;

  @Option(
      names = "--queries",
      paramLabel = "N",
      description = "Timed for each read (default: ${DEFAULT-VALUE}).")
  int queries = 300;

  @Option(
      names = "--warmups",
      paramLabel = "N",
      description = "Untimed passes (default: ${DEFAULT-VALUE}).")
  int warmups = 5;

  @Option(names = "--server-cores", paramLabel = "LIST", description = "For example 0-7.")
  Cores serverCores = Cores.ANY;

  @Override
  public Integer call() throws IOException {
    if (copies < 1 || queries < 1) {
      throw new IllegalArgumentException("--copies and --queries must be positive");
    }
    Path home = folder.resolve("copies-" + copies);
    List<String> flags =
        List.of("--port", "" + Programs.freeLoopbackAddress().getPort(), "--partitions", "1024");
    try (KeystoneCluster keystone =
            new KeystoneCluster(home.resolve("keystone"), serverCores, flags);
        Neo4jServer neo4j = new Neo4jServer(home.resolve("neo4j"), serverCores, NEO4J_MEMORY_MIB)) {
      Path loaded = home.resolve("loaded");
      if (Files.exists(loaded)) {
        keystone.resume();
        neo4j.resume();
      } else {
        load(keystone, neo4j, home.resolve("csv"));
        Files.createFile(loaded);
      }
      InetSocketAddress proxy = keystone.proxies().getFirst();
      try (Driver ours = connect("bolt://" + proxy.getHostString() + ":" + proxy.getPort());
          Driver theirs = connect(neo4j.uri());
          Session onKeystone = ours.session();
          Session onNeo4j = theirs.session()) {
        return compare(
                    new Side(onKeystone, keystone.processes()),
                    new Side(onNeo4j, neo4j.processes()))
                == 0
            ? 0
            : 1;
      }
    }
  }

  private void load(KeystoneCluster keystone, Neo4jServer neo4j, Path csv) throws IOException {
    List<String> arguments = ScaledSnapshot.write(snapshot, copies, csv);
    keystone.prepare();
    keystone.load(arguments);
    neo4j.prepare();
    neo4j.load(
        arguments,
        FinBenchFile.ALL.stream()
            .filter(file -> file.from() == null)
            .map(FinBenchFile::name)
            .toList());
    Folders.delete(csv);
  }

  /** A database, and the CPU that it has taken for its timed passes. */
  private static final class Side {
    final Session session;
    final List<ServerProcess> processes;
    double cpuSeconds;

    Side(Session session, List<ServerProcess> processes) {
      this.session = session;
      this.processes = processes;
    }

    ReadTimer.Pass time(ReadTimer timer) {
      CpuMeter meter = new CpuMeter(processes);
      ReadTimer.Pass pass = timer.time(session);
      meter.busyCores(SECONDS.toNanos(1)).values().forEach(seconds -> cpuSeconds += seconds);
      return pass;
    }
  }

  /** Prints a line for each read, and returns how many answers differed. */
  private long compare(Side keystone, Side neo4j) throws IOException {
    List<FinBenchRead> reads = FinBenchRead.all();
    List<ReadTimer> timers =
        reads.stream().map(read -> new ReadTimer(read, neo4j.session, queries)).toList();
    for (int pass = 0; pass < warmups; pass++) {
      timers.forEach(timer -> List.of(keystone.session, neo4j.session).forEach(timer::warmUp));
    }
    System.out.println(
        "read          Keystone p50, p99 (ms)   Neo4j p50, p99 (ms)   answers that differ");
    long different = 0;
    for (int i = 0; i < reads.size(); i++) {
      ReadTimer.Pass ours = keystone.time(timers.get(i));
      ReadTimer.Pass theirs = neo4j.time(timers.get(i));
      long wrong =
          IntStream.range(0, ours.answers().size())
              .filter(query -> !ours.answers().get(query).equals(theirs.answers().get(query)))
              .count();
      System.out.printf(
          Locale.ROOT,
          "%-12s %12.2f %9.2f %12.2f %9.2f %10d of %d%n",
          reads.get(i).name(),
          ours.millisAt(50),
          ours.millisAt(99),
          theirs.millisAt(50),
          theirs.millisAt(99),
          wrong,
          ours.answers().size());
      different += wrong;
    }
    double asked = (double) reads.size() * queries;
    System.out.printf(
        Locale.ROOT,
        "CPU a read: Keystone %.2f ms, Neo4j %.2f ms%n",
        1000 * keystone.cpuSeconds / asked,
        1000 * neo4j.cpuSeconds / asked);
    return different;
  }

  private static Driver connect(String uri) {
    return GraphDatabase.driver(uri, AuthTokens.none());
  }
}
