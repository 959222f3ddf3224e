package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import keystone.model.KeystoneException;
import keystone.model.read.ReadSpec;
import keystone.query.testing.MemoryDatabase;
import keystone.query.testing.MemoryDatabase.Outcome;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans that read less than the text says, and give what the plainest plan gives. */
final class PlanRewritesTest {
  private static final MemoryDatabase DATABASE = new MemoryDatabase(1);
  private static final String SLIPS = "MATCH (c:Client)<-[:BY]-(s) ";

  @BeforeAll
  static void load() {
    for (String label : List.of("Client", "Charge", "Refund")) {
      DATABASE.run("CREATE CONSTRAINT FOR (n:" + label + ") REQUIRE n.id IS UNIQUE");
    }
    DATABASE.run("UNWIND range(0, 9) AS i CREATE (:Client {id: i, name: 'c' + i})");
    DATABASE.run(
        """
        UNWIND range(0, 1199) AS i MATCH (c:Client {id: i % 9})
        CREATE (c)<-[:BY]-(s:$(['Charge', 'Refund', 'Note'][i % 7 % 3]) {id: i, at: i * 37 % 1201, memo: nullIf(i % 50, 3)})
        WITH s WHERE s.id % 5 > 0 AND NOT s:Note SET s:Slip
        """);
    DATABASE.run(
        "MATCH (c:Client), (d:Client) WHERE (c.id * 3 + d.id) % 4 = 0 CREATE (c)-[:TRUSTS]->(d)");
  }

  /** Writes are undone. */
  private static Outcome run(String statement) {
    return DATABASE.run(DATABASE.begin(), statement, Map.of("a", 1L, "b", 5L));
  }

  private static Outcome agree(String statement) {
    Outcome outcome = run(statement);
    assertThat(outcome.rows())
        .as(statement)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(run("CYPHER disable=all " + statement).rows());
    return outcome;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RETURN s.id, s.memo, c.name ORDER BY s.at DESC LIMIT 5",
        "WHERE s.at > 9 RETURN s, s.at, s.memo ORDER BY s.at SKIP 3 LIMIT $b",
        "WITH s, c ORDER BY s.at LIMIT 40 WHERE s.memo > 9 RETURN s.memo, c.name ORDER BY s.id LIMIT 9",
        "WITH s ORDER BY s.at LIMIT 40 MATCH (s)-->(d) WHERE s.memo > 9 RETURN s.id, d.name",
        "WITH s ORDER BY s.at LIMIT 40 RETURN s.memo % 3, count(*), sum(s.id)",
        "WITH s, s.at AS unused ORDER BY id(s) LIMIT 4 RETURN s.memo",
        "WITH s ORDER BY s.at LIMIT 9 SET s.memo = s.memo + 1 RETURN s.memo",
        "SET s.memo = -s.at WITH s ORDER BY s.at LIMIT 9 RETURN s.memo",
        "WITH c, s ORDER BY s.at LIMIT 9 CALL (s) { RETURN s.memo AS m } RETURN m, COUNT { (c)--(t) WHERE t.memo = s.memo }",
        "OPTIONAL MATCH (s)-->()<--(t:Refund) WHERE t.at < s.memo - 45 RETURN s.id, t.memo ORDER BY t.at, s.at LIMIT 200",
        "WITH DISTINCT c, s WHERE s.at > 0 MATCH (c)-[:TRUSTS]->(d) RETURN s.memo, d.name ORDER BY s.at, d.id LIMIT 7"
      })
  void lateFetchesGiveTheSame(String rest) {
    agree(SLIPS + rest);
    agree(SLIPS.replace("Client", "Client {id: 1}") + rest);
  }

  @Test
  void onlyTheChosenRowsAreFetchedInFull() {
    List<ReadSpec> reads = agree(SLIPS + "RETURN s.memo ORDER BY s.at LIMIT 5").graph().reads();

    assertThat(reads.subList(reads.size() - 2, reads.size()))
        .allMatch(
            read -> read instanceof ReadSpec.Fetch && read.projection().properties().length == 1);
  }

  @ParameterizedTest
  @CsvSource({"' {id: 1}', 5", "'', 1000"})
  void whereThatWouldSpareLittleItCostsNoRound(String key, int limit) {
    String statement =
        "MATCH (:Client" + key + ")<--(s) RETURN s.memo ORDER BY s.at LIMIT " + limit;

    assertThat(run(statement).graph().rounds())
        .isEqualTo(run("CYPHER disable=late_properties " + statement).graph().rounds());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Slip", "!Slip", "Slip|Note", "Slip&!Charge", "Slip&%", "(Slip|Client)&!Refund"})
  void marksThatComeWithPropertiesGiveTheSame(String test) {
    for (String form :
        List.of(
            "MATCH (:Client)--(s:#) WHERE s.id > 3 RETURN s.id",
            "MATCH (:Client {id: 1})--(s:#) RETURN s, labels(s)",
            "MATCH (c:Client) OPTIONAL MATCH (c)<-[:BY]-(s:#) RETURN c.id, s.at, s:#",
            "MATCH (:Client)--(s) RETURN s.at, s:#",
            "MATCH (:Client)--(s:#) WHERE s.at < 99 REMOVE s:Slip RETURN s.at, s:#",
            "MATCH (s:Note) SET s:Slip WITH count(*) AS n MATCH (:Client)--(s:#) RETURN s.at")) {
      agree(form.replace("#", test));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"WHERE s.at > 9 RETURN max(s.at)", "RETURN s.memo", "RETURN count(*)"})
  void aSecondLabelIsTestedInTheOneFetch(String rest) {
    Outcome outcome = agree("MATCH (:Client {id: 1})<--(s:Slip) " + rest);

    assertThat(outcome.graph().rounds()).isEqualTo(2);
    assertThat(outcome.graph().reads()).noneMatch(read -> read.projection().wholeRows());
  }

  @Test
  void thatFetchAlsoBringsAReturnedVertex() {
    assertThat(run("MATCH (:Client {id: 1})<--(s:Slip) RETURN s").graph().rounds()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (x:Client)-->(y:Client) WHERE (x.id = $a AND y.id = $b) OR ($a = y.id AND x.id = $b) RETURN x.id, y.id",
        "MATCH (x:Client)--(y) WHERE (x.id IN [1, 1.0, null] AND y.memo > 9) OR (x.id = 2 AND (y.at = 1 OR y:Client)) RETURN x.id, y.id",
        "UNWIND [1, 2, null] AS k OPTIONAL MATCH (x:Client) WHERE (x.id = k AND x.name = 'c1') OR x.id = 3 RETURN k, x.id"
      })
  void keysUnderAnOrAreSought(String statement) {
    assertThat(agree(statement).graph().reads())
        .noneMatch(read -> read instanceof ReadSpec.Scan || read instanceof ReadSpec.EdgeScan);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(x.id = 1 AND y.id = 5) OR y.id = 4",
        "(x.id = 1 AND y.id = 5) OR NOT (x.id = 2 AND y.id = 2)",
        "(x.id = 1 AND y.id = 5) OR (x.id = y.id AND y.id > 3)",
        "(zero <> 0 AND x.id = 1 / zero) OR x.id = 2"
      })
  void aSideThatNamesNoValueKeepsItsRows(String test) {
    agree("WITH 0 AS zero MATCH (x:Client)-->(y:Client) WHERE " + test + " RETURN x.id, y.id");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UNWIND [{k: 1}, 7] AS v MATCH (x:Client) WHERE (v IS :: MAP AND x.id = v.k)",
        "UNWIND [{k: 1}, 7] AS v MATCH (x:Client) WHERE (x.name = 'nobody' AND x.id = v.k)",
        "MATCH (:Client {id: 1})-[r]->() UNWIND [r, 7] AS v MATCH (x:Client) WHERE (x.name = 'nobody' AND x.id = startNode(v).id)",
        "OPTIONAL MATCH (x:Nobody) WHERE (x.id = $a.k AND x.at > 1)"
      })
  void aValueThatNoRowReachesDoesNotFail(String start) {
    agree(start + " OR x.id = 3 RETURN x.id");
  }

  @Test
  void aSideThatFailsStillFails() {
    assertThatThrownBy(
            () -> run("MATCH (x:Client) WHERE (1 / x.id > 0 AND x.id = 1) OR x.id = 2 RETURN x"))
        .isInstanceOf(KeystoneException.class)
        .hasMessageContaining("zero");
  }
}
