package keystone.bench.command;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import keystone.bench.host.Cleanup;
import keystone.bench.host.Cores;
import keystone.bench.host.Folders;
import keystone.bench.host.Programs;
import keystone.bench.system.KeystoneCluster;
import keystone.bench.system.Neo4jServer;
import keystone.bench.system.Product;
import keystone.bench.wide.Bank;
import keystone.bench.wide.BankCsv;
import keystone.bench.wide.Client;
import keystone.bench.wide.Comparison;
import keystone.bench.wide.RequestKind;
import keystone.bench.wide.Requests;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the workloads of {@link keystone.bench.wide} on a new bank. */
@Command(
    name = "wide",
    description = "Run identity, payment and laundering workloads beside Neo4j, comparing answers.")
final class WideCommand implements Callable<Integer> {
  @Option(
      names = "--workload",
      split = ",",
      paramLabel = "NAME",
      defaultValue = "identity,payments,laundering",
      description = "Default: ${DEFAULT-VALUE}.")
  List<String> workloads;

  @Option(names = "--customers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int customers = 20_000;

  @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--peak",
      split = ",",
      paramLabel = "RATE",
      description = "Neo4j's peak for each workload, if known (default: search for it).")
  List<Double> peaks = new ArrayList<>();

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "In place of set rates, so many clients that each wait for their answers.")
  int clients;

  @Option(names = "--managed", description = "Send reads as managed transactions, like writes.")
  boolean managed;

  @Option(names = "--seconds", description = "Of each measured run (default: ${DEFAULT-VALUE}).")
  double seconds = 30;

  @Option(names = "--warmup", description = "In seconds (default: ${DEFAULT-VALUE}).")
  double warmUpSeconds = 30;

  @Option(names = "--server-cores", paramLabel = "LIST", description = "For example 0-7.")
  Cores serverCores = Cores.ANY;

  @Option(names = "--load-cores", paramLabel = "LIST", description = "For example 8-11.")
  Cores loadCores = Cores.ANY;

  @Option(
      names = "--peer-memory",
      paramLabel = "MIB",
      description = "Neo4j's page cache, and its heap (default: ${DEFAULT-VALUE}).")
  int peerMemoryMib = 4_096;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!peaks.isEmpty() && peaks.size() != workloads.size()) {
      throw new IllegalArgumentException("--peak takes one rate for each workload");
    }
    if (!(seconds > 0 && warmUpSeconds > 0) || !peaks.stream().allMatch(rate -> rate > 0)) {
      throw new IllegalArgumentException("--seconds, --warmup and --peak must be positive");
    }
    if (clients < 0 || (clients > 0 && !peaks.isEmpty())) {
      throw new IllegalArgumentException("--clients must be positive, and excludes --peak");
    }
    Bank bank = new Bank(customers, seed);
    List<List<RequestKind>> chosen = new ArrayList<>();
    for (String workload : workloads) {
      chosen.add(RequestKind.of(workload));
    }
    try (Cleanup cleanup = new Cleanup()) {
      Path folder = Folders.temporary();
      cleanup.add(() -> Folders.delete(folder));
      List<String> files = BankCsv.write(bank, folder.resolve("csv"));
      Comparison.Side keystone = startKeystone(folder.resolve("keystone"), files, cleanup);
      Comparison.Side neo4j = startNeo4j(folder.resolve("neo4j"), files, cleanup);
      boolean right = true;
      try (var _ = loadCores.pinThisProcess();
          Client _ = keystone.client();
          Client _ = neo4j.client()) {
        for (int i = 0; i < chosen.size(); i++) {
          System.out.printf("%n== %s, %,d customers%n", workloads.get(i), customers);
          Requests requests = new Requests(bank, chosen.get(i), seed + 1 + i);
          right &= measure(new Comparison(keystone, neo4j, chosen.get(i), requests), i);
        }
      }
      return right ? 0 : 1;
    }
  }

  private boolean measure(Comparison comparison, int workload)
      throws IOException, InterruptedException {
    if (clients > 0) {
      comparison.reportClosedLoop(warmUpSeconds, seconds);
    } else {
      double known = peaks.isEmpty() ? 0 : peaks.get(workload);
      comparison.warmUp(known, warmUpSeconds);
      comparison.report(known > 0 ? known : comparison.findNeo4jPeak(), seconds);
    }
    return comparison.check();
  }

  private Comparison.Side startKeystone(Path folder, List<String> files, Cleanup cleanup)
      throws IOException {
    InetSocketAddress address = Programs.freeLoopbackAddress();
    KeystoneCluster cluster =
        new KeystoneCluster(folder, serverCores, List.of("--port", "" + address.getPort()));
    cleanup.add(cluster);
    cluster.prepare();
    Client client = connect(Product.KEYSTONE, "bolt://127.0.0.1:" + address.getPort());
    client.run("CALL keystone.setTimeProperty('PAID', 'ts')");
    client.run("CALL keystone.setTimeProperty('TRANSFER', 'ts')");
    cluster.load(files);
    finishSchema(client);
    return new Comparison.Side(client, cluster.processes());
  }

  private Comparison.Side startNeo4j(Path folder, List<String> files, Cleanup cleanup)
      throws IOException {
    Neo4jServer server = new Neo4jServer(folder, serverCores, peerMemoryMib);
    cleanup.add(server);
    server.prepare();
    server.load(files, Stream.of(Bank.Kind.values()).map(Bank.Kind::label).toList());
    Client client = connect(Product.NEO4J, server.uri());
    finishSchema(client);
    return new Comparison.Side(client, server.processes());
  }

  private Client connect(Product product, String uri) {
    return new Client(
        uri, clients > 0 ? clients : product.connections(serverCores.count()), managed);
  }

  private static void finishSchema(Client client) {
    client.run("CREATE CONSTRAINT FOR (k:Case) REQUIRE k.id IS UNIQUE");
    Bank.INDEXES.forEach(client::run);
    client.run("CALL db.awaitIndexes(3600)");
  }
}
