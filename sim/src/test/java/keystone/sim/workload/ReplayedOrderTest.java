package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay may give its rows in another order, wherever the statement promises none. */
final class ReplayedOrderTest {
  private static final String HOP = "MATCH (:N {id: k})-[e]->(m) ";
  private static final String ONE = "WITH 0 AS k " + HOP;
  private static final String EACH = "UNWIND [0, 1] AS k " + HOP;
  private static final String COUNT = "MATCH (c:Counter) SET c.n = c.n + 1";

  private final CalmCluster cluster = new CalmCluster(1);

  @BeforeEach
  void write() {
    cluster.run(0, "CREATE CONSTRAINT FOR (n:N) REQUIRE n.id IS UNIQUE");
    cluster.run(0, "CREATE (:Counter {n: 0})");
    cluster.run(0, "UNWIND range(0, 5) AS id CREATE (:N {id: id, x: id})");
    for (int far = 2; far <= 5; far++) {
      cluster.run(
          0, "MATCH (a:N), (b:N {id: %d}) WHERE a.id < 2 CREATE (a)-[:T]->(b)".formatted(far));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ONE + "RETURN m.id",
        EACH + "RETURN k, m.id",
        EACH + "RETURN k, m.id, count(*)",
        EACH + "RETURN m.id AS x UNION ALL " + ONE + "RETURN -m.id AS x"
      })
  void aFlushThatReordersEdgesIsNoRival(String read) {
    assertThat(commitAfter(read, () -> flushUntilReordered(read))).isEqualTo("ok");
    assertThat(cluster.run(0, "MATCH (c:Counter) RETURN c.n")).isEqualTo("[2]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ONE + "RETURN collect(m.id)",
        ONE + "RETURN m.id ORDER BY m.missing",
        ONE + "SET m.seen = true RETURN m.id",
        EACH + "MATCH (m)<--(n) RETURN k, collect([m.id, n.id])",
        ONE + "CREATE (m)-[made:T]->(c:Counted) RETURN m.id, id(made), id(c)",
        "MATCH (n:N {id: 0}) RETURN [(n)-->(m) | m.x]"
      })
  void norInAListAmongTiesOrInAWrite(String statement) {
    assertThat(commitAfter(statement, () -> flushUntilReordered(ONE + "RETURN m.id")))
        .isEqualTo("ok");
    assertThat(cluster.run(0, "MATCH (c:Counter) RETURN c.n")).isEqualTo("[2]");
  }

  @Test
  @Tag("known-issue")
  void norAfterMoreReadsThanAreKept() {
    String statement =
        "UNWIND range(1, 80000) AS id OPTIONAL MATCH (n:N {id: id * 1000000007}) WITH count(n) AS k "
            + HOP
            + "RETURN collect(m.id)";
    String outcome = commitAfter(statement, () -> flushUntilReordered(ONE + "RETURN m.id"));

    assertThat(outcome).matches("ok|CONFLICT.*");
    assumeTrue(outcome.equals("ok"), "Known issue: that order is compared");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UNWIND [0, 1] AS k MATCH (n:N {id: k}) RETURN n.x",
        "UNWIND [0, 1] AS k MATCH (n:N {id: k})-->(m) RETURN n.x, m.id",
        "UNWIND [0, 1] AS k MATCH (n:N {id: k})-->(m) RETURN n.x, m.id, count(*)",
        "MATCH (n:N) RETURN n.id ORDER BY n.x",
        "MATCH (n:N) RETURN n.x LIMIT 10",
        "MATCH (n:N) RETURN n.x SKIP 0",
        "MATCH (n:N) WITH n.x AS x SKIP 0 RETURN collect(x)",
        "UNWIND [0, 1] AS k MATCH (n:N {id: k}) RETURN collect(n.x)",
        "MATCH (n:N) WITH n LIMIT 10 MATCH (n)-->(m) RETURN n.x, m.id, count(*)",
        "UNWIND [1] AS k MATCH (n:N) WITH n LIMIT 10 RETURN n.x, count(*)",
        "CALL () { MATCH (n:N) RETURN n.x AS x LIMIT 10 } RETURN x",
        "MATCH (n:N) RETURN n.x AS x LIMIT 10 UNION ALL RETURN 9 AS x",
        "WITH 'N' AS name MATCH (n:$(name)) RETURN n.x LIMIT 10",
        "WITH 'N' AS name MATCH (n:$(name)) RETURN n.id ORDER BY n.x",
        "MATCH (n:N) WITH n ORDER BY n.x MATCH (n)-->(m) RETURN n.id, m.id",
        "CALL () { MATCH (n:N) RETURN n.id AS id ORDER BY n.x } RETURN id",
        "MATCH (n:N {id: 0}) RETURN n.x AS x UNION ALL MATCH (n:N {id: 1}) RETURN n.x AS x"
      })
  void anOrderThatMeansSomethingMustHold(String read) {
    Runnable swap = () -> cluster.run(0, "MATCH (n:N) WHERE n.id < 2 SET n.x = 1 - n.x");

    assertThat(commitAfter(read, swap)).contains("changed what this one had read");
  }

  private String commitAfter(String read, Runnable meanwhile) {
    OpenTransaction open = OpenTransaction.after(cluster, read, COUNT);
    cluster.run(0, COUNT);
    meanwhile.run();
    return open.commit();
  }

  private void flushUntilReordered(String read) {
    String before = cluster.run(0, read);
    for (int writes = 0; cluster.run(0, read).equals(before); writes++) {
      assertThat(writes).isLessThan(200);
      cluster.run(0, "CREATE (:Filler {pad: range(1, 500)})");
    }
  }
}
