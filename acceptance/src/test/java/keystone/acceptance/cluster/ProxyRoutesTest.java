package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.neo4j.driver.Config;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Session;
import org.neo4j.driver.SessionConfig;
import org.neo4j.driver.Transaction;
import org.neo4j.driver.net.ServerAddress;

/** Where routing tables send the official driver while proxies come and go. */
@Timeout(300)
final class ProxyRoutesTest {
  private static final SessionConfig NAMED = SessionConfig.forDatabase("keystone");
  private static final Duration TABLE_LIFE = Duration.ofSeconds(5);
  private static final int OTHER_CLIENTS = 6;

  @AutoClose private final TestCluster cluster = TestCluster.start(16, "--proxies", 2);

  @Test
  void aTransactionOnALeavingProxyOutlastsTheDriversTable() throws InterruptedException {
    AtomicBoolean done = new AtomicBoolean();
    try (ExecutorService threads = Executors.newCachedThreadPool();
        Session session = cluster.driver().session(NAMED);
        Transaction open = session.beginTransaction()) {
      String address = open.run("CREATE (:Kept)").consume().server().address();
      List<CompletableFuture<Void>> others =
          Stream.generate(() -> CompletableFuture.runAsync(() -> askUntil(done), threads))
              .limit(OTHER_CLIENTS)
              .toList();
      try {
        cluster.stop(address.endsWith(":" + cluster.port()) ? "proxy-0" : "proxy-1");
        // Twice the life of a table.
        for (int step = 0; step < 100; step++) {
          open.run("RETURN 1").consume();
          Thread.sleep(100);
        }
        open.commit();
      } finally {
        done.set(true);
      }
      others.forEach(CompletableFuture::join);
    }
    try (Session session = cluster.driver().session(NAMED)) {
      assertThat(session.run("MATCH (k:Kept) RETURN k").list()).hasSize(1);
    }
  }

  @Test
  void aRestartedProxyThatNeverMetItsPeerNamesItself() {
    cluster.kill("proxy-0"::equals);
    cluster.run("up").succeeded();
    cluster.stop("proxy-1").onExit().join();

    Config resolving =
        Config.builder()
            .withResolver(_ -> Set.of(ServerAddress.of("127.0.0.1", cluster.port())))
            .build();
    try (Driver driver =
            GraphDatabase.driver("neo4j://127.0.0.1:" + TestCluster.freePort(), resolving);
        Session session = driver.session(NAMED)) {
      assertThat(session.run("RETURN 1").consume().server().address())
          .isEqualTo("127.0.0.1:" + cluster.port());
    }
  }

  /** A driver may have fetched a table, and not yet have dialled this proxy. */
  @Test
  void aProxyWithoutConnectionsServesWhileTablesNameIt() {
    ProcessHandle proxy = cluster.processes("proxy-1"::equals).getFirst();
    long startNanos = System.nanoTime();
    assertThat(proxy.destroy()).isTrue();
    proxy.onExit().join();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(TABLE_LIFE);
  }

  /** Python's driver drops its idle connections only to a proxy that a table lacks. */
  @Test
  void aProxyWithConnectionsIsMissingFromATableBeforeItEnds() throws IOException {
    ProcessHandle proxy = cluster.processes("proxy-0"::equals).getFirst();
    long startNanos = System.nanoTime();
    try (Socket client = new Socket(InetAddress.getLoopbackAddress(), cluster.port())) {
      client.getOutputStream().write(HexFormat.of().parseHex("6060b01700000805" + "00".repeat(12)));
      assertThat(client.getInputStream().readNBytes(4)).containsExactly(0, 0, 8, 5);
      assertThat(proxy.destroy()).isTrue();
      assertThat(client.getInputStream().read()).isNegative();
      assertThat(proxy.isAlive()).as("when it has hung up").isTrue();
    }
    proxy.onExit().join();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(TABLE_LIFE.multipliedBy(2));
  }

  private void askUntil(AtomicBoolean done) {
    while (!done.get()) {
      try (Session session = cluster.driver().session(NAMED)) {
        session.run("RETURN 1").consume();
      }
    }
  }
}
