package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Record;
import org.neo4j.driver.Session;
import org.neo4j.driver.SessionConfig;
import org.neo4j.driver.Transaction;
import org.neo4j.driver.exceptions.TransientException;

/** Processes are told to end, one after another, while clients that never retry keep working. */
@Timeout(600)
final class RollingRestartTest {
  private static final int CLIENTS = 4;
  private static final int WRITES_PER_STEP = 40;
  private static final String PAY =
      "MATCH (a:Account {id: $id}), (b:Account {id: $to}) CREATE (a)-[:PAID]->(b)";
  private static final String COUNT =
      "MATCH (:Account {id: $id})-[:PAID]->(b) RETURN count(b.id) AS paid";

  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(64, "--proxies", 2);

  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final Semaphore progress = new Semaphore(0);
  private volatile boolean stopping;

  @BeforeAll
  static void createAccounts() {
    CLUSTER.query("CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE");
    CLUSTER.query("UNWIND range(0, 99) AS id CREATE (:Account {id: id})");
  }

  @Test
  void everyProcessIsRestartedAndNoClientSeesAnError() throws InterruptedException {
    List<Thread> clients =
        IntStream.range(0, CLIENTS)
            .mapToObj(id -> Thread.ofPlatform().start(() -> work(id)))
            .toList();
    List<String> restarted = new ArrayList<>();
    try {
      for (JsonNode process : CLUSTER.status().path("processes")) {
        awaitMoreWrites();
        stop(process).onExit().join();
        CLUSTER.run("up").succeeded();
        restarted.add(process.path("name").asText());
      }
      awaitMoreWrites();
    } finally {
      stopping = true;
      for (Thread client : clients) {
        client.join();
      }
    }
    assertThat(restarted).hasSize(9);
    assertThat(failures).isEmpty();
  }

  @Test
  void aProxyFinishesAnOpenTransactionBeforeItEnds() throws InterruptedException {
    ProcessHandle proxy;
    try (Driver direct = GraphDatabase.driver("bolt://127.0.0.1:" + CLUSTER.port());
        Session session = direct.session();
        Transaction open = session.beginTransaction()) {
      open.run(PAY, Map.of("id", 50, "to", 51)).consume();
      proxy = CLUSTER.stop("proxy-0");
      assertThat(awaitRefusal(direct)).hasMessageContaining("shutting down");
      open.commit();
    }
    proxy.onExit().join();
    CLUSTER.run("up").succeeded();
    assertThat(paidBy(50)).isOne();
  }

  private static TransientException awaitRefusal(Driver driver) throws InterruptedException {
    while (true) {
      try (Session session = driver.session()) {
        session.run("RETURN 1").consume();
      } catch (TransientException refusal) {
        return refusal;
      }
      Thread.sleep(100);
    }
  }

  private static ProcessHandle stop(JsonNode process) {
    ProcessHandle handle =
        ProcessHandle.of(process.path("pid").asLong())
            .orElseThrow(() -> new AssertionError(process + " ended by itself: " + log(process)));
    assertThat(handle.destroy()).isTrue();
    return handle;
  }

  private static String log(JsonNode process) {
    Path file = CLUSTER.folder().resolve("logs").resolve(process.path("name").asText() + ".log");
    return contentOf(file.toFile());
  }

  private void awaitMoreWrites() throws InterruptedException {
    progress.drainPermits();
    progress.acquire(WRITES_PER_STEP);
  }

  /** Only this client pays from its account, so it knows every count exactly. */
  private void work(int id) {
    for (long paid = 1; !stopping; paid++) {
      try {
        query(PAY, Map.of("id", id, "to", paid % 100));
        assertThat(paidBy(id)).isEqualTo(paid);
      } catch (RuntimeException | AssertionError e) {
        failures.add(e);
      }
      progress.release();
      LockSupport.parkNanos(10_000_000);
    }
  }

  /** A driver that is not told the database asks only its first address for routes. */
  private static List<Record> query(String cypher, Map<String, Object> parameters) {
    try (Session session = CLUSTER.driver().session(SessionConfig.forDatabase("keystone"))) {
      return session.run(cypher, parameters).list();
    }
  }

  private static long paidBy(int id) {
    return query(COUNT, Map.of("id", id)).getFirst().get("paid").asLong();
  }
}
