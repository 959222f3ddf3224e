package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.neo4j.driver.Record;
import org.neo4j.driver.Session;
import org.neo4j.driver.Transaction;
import org.neo4j.driver.TransactionCallback;
import org.neo4j.driver.exceptions.TransientException;

/** Transactions that read, and then write a common element, never both commit from one version. */
class IsolationTest {
  private static final String SEAT = "MATCH (s:Seat {id: 1}) ";
  private static final String EDGE = "MATCH (:Seat {id: 1})-[s:FACES]->() ";

  @AutoClose private static final TestCluster cluster = TestCluster.start(16, "--proxies", 2);

  @BeforeAll
  static void declare() {
    cluster.query("CREATE CONSTRAINT FOR (n:Seat) REQUIRE n.id IS UNIQUE");
    cluster.query("CREATE CONSTRAINT FOR (n:Booking) REQUIRE n.id IS UNIQUE");
    cluster.query("CREATE INDEX FOR (n:Booking) ON (n.seat)");
  }

  @BeforeEach
  void reset() {
    cluster.query("MATCH (n) DETACH DELETE n");
    cluster.query("CREATE (s:Seat {id: 1})-[:FACES]->(s)");
  }

  static Stream<Arguments> shapes() {
    List<String> locks =
        List.of(
            SEAT + "SET s.owner = $me",
            SEAT + "SET s._lock = null",
            SEAT + "REMOVE s._lock",
            SEAT + "SET s += {}",
            SEAT + "SET s.id = 1",
            "MERGE (s:Seat {id: 1}) ON MATCH SET s.owner = $me",
            EDGE + "SET s += {}",
            EDGE + "REMOVE s._lock");
    return Stream.of(
            "MATCH (b:Booking) RETURN count(b)",
            "MATCH (b:Booking {id: 3 - $me}) RETURN count(b)",
            "MATCH (b:Booking {seat: 1}) RETURN count(b)")
        .flatMap(read -> locks.stream().map(lock -> Arguments.of(read, lock)));
  }

  @ParameterizedTest
  @MethodSource("shapes")
  void ofTwoThatFoundNoBookingOnlyOneBooks(String read, String lock) {
    try (Session one = cluster.driver().session();
        Session other = cluster.driver().session()) {
      List<Transaction> rivals = List.of(one.beginTransaction(), other.beginTransaction());
      for (int me = 1; me <= 2; me++) {
        Transaction rival = rivals.get(me - 1);
        Map<String, Object> parameters = Map.of("me", me);
        assertThat(rival.run(read, parameters).single().get(0).asLong()).isZero();
        rival.run(lock, parameters).consume();
        rival.run("CREATE (:Booking {id: $me, seat: 1})", parameters).consume();
      }
      rivals.getFirst().commit();
      assertThatThrownBy(rivals.getLast()::commit).isInstanceOf(TransientException.class);
    }
    assertThat(number("MATCH (b:Booking) RETURN sum(b.id)")).isEqualTo(1);
  }

  @Test
  void statementsThatCountAndThenWriteGetDistinctNumbers() throws Exception {
    String next =
        "MATCH (b:Booking) WITH count(b) + 1 AS n "
            + SEAT
            + "SET s.last = n CREATE (:Booking {id: randomUUID()}) RETURN n";
    assertThat(race(100, _ -> number(next))).doesNotHaveDuplicates();
    assertThat(number(SEAT + "RETURN s.last")).isEqualTo(100);
  }

  @Test
  void aLockThatChangesNothingGuardsALimit() throws Exception {
    String spend =
        SEAT
            + "SET s._lock = null WITH s WHERE COUNT { (s)-[:SPENT]->() } < 10"
            + " CREATE (s)-[:SPENT]->(:Booking {id: $id})";
    race(48, id -> cluster.query(spend, Map.of("id", id)));
    assertThat(number("MATCH (b:Booking) RETURN count(b)")).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET s._lock = null", "REMOVE s._lock", "SET s += {}"})
  void managedTransactionsThatLockAndThenReadKeepToALimit(String lock) throws Exception {
    race(
        32,
        id ->
            managed(transaction -> {
              transaction.run(SEAT + lock).consume();
              String spent = SEAT + "RETURN COUNT { (s)-[:SPENT]->() }";
              if (transaction.run(spent).single().get(0).asLong() < 10) {
                transaction.run(
                    SEAT + "CREATE (s)-[:SPENT]->(:Booking {id: $id})", Map.of("id", id));
              }
              return id;
            }));
    assertThat(number("MATCH (b:Booking) RETURN count(b)")).isEqualTo(10);
  }

  @Test
  void managedTransactionsThatRaceToMergeAgreeOnWhoWon() throws Exception {
    String merge = "MERGE (s:Seat {id: 2}) ON CREATE SET s.owner = $me RETURN s.owner";
    List<Long> owners =
        race(32, me -> managed(tx -> tx.run(merge, Map.of("me", me)).single().get(0).asLong()));
    assertThat(owners).containsOnly(number("MATCH (s:Seat {id: 2}) RETURN s.owner"));
  }

  @Test
  void executeQuerySeesEachWriteThatWasAcknowledgedThroughEitherProxy() {
    String read = EDGE.replace("()", "(t)") + "RETURN [s.n, t.n]";
    for (long n = 0; n < 200; n++) {
      cluster.query(EDGE.replace("()", "(t)") + "SET s.n = $n, t.n = $n", Map.of("n", n));
      for (int proxy = 0; proxy < 2; proxy++) {
        Record row = cluster.driver().executableQuery(read).execute().records().getFirst();
        assertThat(row.get(0).asList()).containsExactly(n, n);
      }
    }
  }

  private static <T> T managed(TransactionCallback<T> work) {
    try (Session session = cluster.driver().session()) {
      return session.executeWrite(work);
    }
  }

  private static long number(String query) {
    return cluster.query(query).getFirst().get(0).asLong();
  }

  private static <T> List<T> race(int count, IntFunction<T> client) throws Exception {
    try (ExecutorService threads = Executors.newFixedThreadPool(16)) {
      List<Future<T>> results =
          IntStream.range(0, count).mapToObj(i -> threads.submit(() -> client.apply(i))).toList();
      for (Future<T> result : results) {
        result.get();
      }
      return results.stream().map(Future::resultNow).toList();
    }
  }
}
