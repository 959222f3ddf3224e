package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Counts the round trips in a row that a statement takes, from how much longer it takes on a slower
 * network. The client's own is left out, and so is the one among the directory's members that a
 * commit needs, since their log is a model.
 */
final class RoundTripTest {
  private static final int RUNS = 21;
  private static final Duration NEAR = Duration.ofMillis(2);
  private static final Duration FAR = Duration.ofMillis(6);

  private final CalmCluster cluster = new CalmCluster(16);
  private long nextKey;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 | MATCH (a:A {id: $k}) RETURN a.n
          2 | MATCH (:A {id: $k})-[:E]->(:A)-[:E]->(c:A) RETURN count(c)
          3 | MATCH (:A {id: $k})-[:E]->(:A)-[:E]->(:A)-[:E]->(c:A) RETURN count(c)
          3 | MATCH (a:A {id: $k}), (b:A {id: $k + 50}) CREATE (a)-[:E]->(b)
          3 | MATCH (a:A {id: $k}) SET a.n = 1
          4 | MATCH (a:A {id: $k}) SET a.n = a.n + 1
          4 | MATCH (a:A {id: $k})-[e:E]->(:A {id: $k + 1}) DELETE e
          4 | MATCH (a:A {id: $k}) MERGE (b:A {id: -$k}) MERGE (a)-[:E]->(b)
          5 | MATCH (a:A {id: $k}) MERGE (b:A {id: $k + 50}) MERGE (a)-[:E]->(b)
          """)
  void aLoneStatementWaitsForNoVersion(int roundTrips, String statement) {
    cluster.run(0, "CREATE CONSTRAINT FOR (n:A) REQUIRE n.id IS UNIQUE");
    cluster.run(0, "UNWIND range(1, 150) AS k CREATE (:A {id: k, n: 0})");
    cluster.run(
        0, "UNWIND range(1, 149) AS k MATCH (a:A {id: k}), (b:A {id: k + 1}) CREATE (a)-[:E]->(b)");
    for (boolean explicit : new boolean[] {false, true}) {
      long extraNanos =
          medianNanos(statement, explicit, FAR) - medianNanos(statement, explicit, NEAR);
      assertThat(extraNanos / (2.0 * FAR.minus(NEAR).toNanos()))
          .as(explicit ? "explicit" : "auto-commit")
          .isCloseTo(roundTrips, within(0.4));
    }
  }

  private long medianNanos(String statement, boolean explicit, Duration delay) {
    cluster.delayMessages(delay);
    long[] nanos = new long[RUNS];
    for (int run = 0; run < RUNS; run++) {
      cluster.simulation.runFor(Duration.ofMillis(100));
      Map<String, Long> key = Map.of("k", ++nextKey);
      long startNanos = cluster.simulation.nowNanos();
      cluster.await(
          cluster.start(
              0,
              transaction -> {
                if (!explicit) {
                  return CalmCluster.autoCommit(transaction, statement, key);
                }
                String rows = CalmCluster.step(transaction, statement, key);
                transaction.commit();
                return rows;
              }));
      nanos[run] = cluster.simulation.nowNanos() - startNanos;
    }
    Arrays.sort(nanos);
    return nanos[RUNS / 2];
  }
}
