package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keystone.model.read.ReadSpec;
import keystone.query.result.ResultNode;
import keystone.query.testing.MemoryDatabase;
import keystone.query.testing.MemoryDatabase.Outcome;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the everyday fraud queries cost: their rounds, and what their reads ask for. */
final class FraudQueriesTest {
  private static final String RINGS =
      "MATCH (a:Account {id: $id})-[:TRANSFER]->(:Account)-[:TRANSFER]->(:Account)-[:TRANSFER]->(a)"
          + " RETURN count(*)";

  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void load() {
    database.run("CREATE CONSTRAINT FOR (n:Account) REQUIRE n.id IS UNIQUE");
    database.run("CREATE CONSTRAINT FOR (n:Device) REQUIRE n.id IS UNIQUE");
    database.run("UNWIND range(0, 99) AS i CREATE (:Account {id: i, flagged: i % 10 = 0})");
    database.run("UNWIND range(0, 9) AS i CREATE (:Device {id: i})");
    database.run(
        """
        UNWIND range(0, 99) AS i
        MATCH (a:Account {id: i}), (d:Device {id: i / 10}) CREATE (a)-[:USED {ts: i}]->(d)
        """);
    // Each account pays the next five, and all that are from 10 to 15 pay the first.
    database.run(
        """
        UNWIND range(0, 99) AS i UNWIND range(1, 5) AS step
        MATCH (a:Account {id: i}), (b:Account {id: (i + step) % 100})
        CREATE (a)-[:TRANSFER {ts: step, amount: 10 * step}]->(b)
        """);
    database.run(
        """
        MATCH (a:Account), (first:Account {id: 0}) WHERE 10 <= a.id <= 15
        CREATE (a)-[:TRANSFER {ts: 0, amount: 0}]->(first)
        """);
  }

  @Test
  void sharedDevicesTakeARoundForEachHopAndOneForTheFlags() {
    Outcome outcome =
        database.run(
            """
            MATCH (a:Account {id: 1})-[:USED]->(:Device)<-[:USED]-(b:Account)
            RETURN count(DISTINCT b), count(DISTINCT CASE WHEN b.flagged THEN b END)
            """);

    assertThat(outcome.rows()).containsExactly(List.of(9L, 1L));
    assertThat(outcome.graph().rounds()).isEqualTo(3);
    assertThat(outcome.graph().reads().getLast().projection().properties()).hasSize(1);
  }

  @Test
  void keysAndLabelsOfFarEndsAreNeverFetchedAndIdsOnlyWhereAnEdgeCanRecur() {
    Outcome outcome =
        database.run(
            """
            MATCH (a:Account {id: 20})-[t1:TRANSFER]->(:Account)-[t2:TRANSFER]->(c:Account)
            WHERE t1.ts >= $since AND t2.ts >= $since
            RETURN c.id AS id, sum(t2.amount) AS total ORDER BY total DESC, id LIMIT 2
            """,
            Map.of("since", 4L));

    assertThat(outcome.rows()).containsExactly(List.of(29L, 90L), List.of(30L, 50L));
    assertThat(outcome.graph().reads()).hasSize(2).allMatch(read -> read.filters().size() == 1);
    assertThat(outcome.graph().reads().getLast().projection().edgeIds()).isFalse();
    assertThat(outcome.graph().rowsRead()).isEqualTo(2 + 4);
  }

  @Test
  void aTimeOrderedWalkBoundsEachVertexAndNeedsNoEdgeIds() {
    Outcome outcome =
        database.run(
            """
            MATCH (a:Account {id: 20})-[t1:TRANSFER]->()-[t2:TRANSFER]->()-[t3:TRANSFER]->(c)
            WHERE t1.ts < t2.ts AND t2.ts < t3.ts RETURN count(DISTINCT c)
            """);

    assertThat(outcome.rows()).containsExactly(List.of(7L));
    assertThat(outcome.graph().reads()).hasSize(3).noneMatch(read -> read.projection().edgeIds());
    assertThat(outcome.graph().reads().getLast().projection().properties()).isEmpty();
  }

  @Test
  void aRingIsClosedFromItsStartUnlessThatHasTooManyIncomingEdges() {
    Outcome quiet = database.run(RINGS, Map.of("id", 0L));
    database.run(
        """
        MATCH (a:Account {id: 50}), (b:Account {id: 0})
        UNWIND range(1, 2000) AS i CREATE (a)-[:TRANSFER]->(b)
        """);
    Outcome busy = database.run(RINGS, Map.of("id", 0L));

    assertThat(quiet.rows()).containsExactly(List.of(1L)).isEqualTo(busy.rows());
    assertThat(((ReadSpec.Expand) quiet.graph().reads().getLast()).incoming()).isTrue();
    assertThat(((ReadSpec.Expand) busy.graph().reads().getLast()).outgoing()).isTrue();
  }

  @Test
  void anOrderOfConsecutiveEdgesBoundsEachStepOfAPathOfAnyLength() {
    Outcome outcome =
        database.run(
            """
            MATCH (:Account {id: 20})-[ts:TRANSFER*]->(c)
            WHERE all(i IN range(1, size(ts) - 1) WHERE ts[i - 1].ts < ts[i].ts)
            RETURN count(*), max(size(ts))
            """);

    assertThat(outcome.rows()).containsExactly(List.of(31L, 5L));
    assertThat(outcome.graph().reads()).hasSize(6).noneMatch(read -> read.projection().wholeRows());
  }

  @Test
  void anElementIdIsLookedUpWithoutAScan() {
    Object id =
        database.run("MATCH (d:Device {id: 3}) RETURN elementId(d)").rows().getFirst().getFirst();
    Outcome outcome =
        database.run(
            "MATCH (n) WHERE elementId(n) IN [$id, $id, $id + '00', 'v:77:1', 'x', 4] RETURN labels(n), n.id",
            Collections.singletonMap("id", id));

    assertThat(outcome.rows()).containsExactly(List.of(List.of("Device"), 3L));
    assertThat(outcome.graph().reads()).hasOnlyElementsOfType(ReadSpec.Fetch.class);
  }

  @Test
  void degreesAndSizesAreCountedByTheStore() {
    Outcome outcome =
        database.run("MATCH (a:Account) WHERE COUNT { (a)-[:TRANSFER]->() } = 6 RETURN count(a)");
    Outcome total = database.run("MATCH (a:Account) RETURN count(a)");

    assertThat(outcome.rows()).containsExactly(List.of(6L));
    assertThat(outcome.graph().rounds()).isEqualTo(2);
    assertThat(outcome.graph().rowsRead()).isEqualTo(100);
    assertThat(total.rows()).containsExactly(List.of(100L));
    assertThat(total.graph().rowsRead()).isZero();
  }

  @Test
  void theNewestEdgesAreChosenByTheStore() {
    Outcome outcome =
        database.run(
            "MATCH (:Account {id: 20})-[t:TRANSFER]->(b) RETURN b.id ORDER BY t.ts DESC LIMIT 2");

    assertThat(outcome.rows()).containsExactly(List.of(25L), List.of(24L));
    assertThat(outcome.graph().rowsRead()).isEqualTo(2);
  }

  @Test
  void subqueriesAndOptionalMatchesRunOnceForAllRowsAndKeepTheirOrder() {
    Outcome outcome =
        database.run(
            """
            UNWIND [12, 50, 11] AS id MATCH (a:Account {id: id})
            OPTIONAL MATCH (a)-[t:TRANSFER {ts: 0}]->(first)
            CALL (a) { MATCH (a)-[u:TRANSFER]->(b) RETURN b.id AS best ORDER BY u.amount DESC LIMIT 1 }
            RETURN id, coalesce(t.amount, -1), best
            """);

    assertThat(outcome.rows())
        .containsExactly(List.of(12L, 0L, 17L), List.of(50L, -1L, 55L), List.of(11L, 0L, 16L));
    assertThat(outcome.graph().rounds()).isEqualTo(3);
  }

  @Test
  void aLookupThatReturnsItsVertexTakesOneRound() {
    Outcome outcome = database.run("MATCH (a:Account {id: 10.0}) RETURN a");

    assertThat(((ResultNode) outcome.rows().getFirst().getFirst()).properties())
        .isEqualTo(Map.of("id", 10L, "flagged", true));
    assertThat(outcome.graph().rounds()).isEqualTo(1);
  }

  @Test
  void labelsAndTypesMayComeFromParameters() {
    MemoryDatabase own = new MemoryDatabase(1);
    own.run("CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE");
    Map<String, Object> names =
        Map.of("both", List.of("Mule", "Account"), "none", List.of(), "type", "T");
    own.run(
        "CREATE (a:$($both) {id: 1})-[:$($type)]->(b:$($none)) SET b:$($type), a:$($none)", names);
    String lookup =
        "MATCH (a:$($l) {id: 1})-[:$($type)]->(b:$any($l)|T) RETURN labels(a), labels(b)";

    Outcome found = own.run(lookup, Map.of("l", "Account", "type", "T"));

    assertThat(found.rows()).containsExactly(List.of(List.of("Account", "Mule"), List.of("T")));
    assertThat(found.graph().reads()).noneMatch(ReadSpec::isScan);
    assertThat(own.run(lookup, Map.of("l", "Other", "type", "T")).rows()).isEmpty();
    assertThat(own.run("MATCH (n:$($none)) RETURN n:$any($none)", names).rows())
        .containsExactly(List.of(false), List.of(false));
    assertThatThrownBy(() -> own.run(lookup, Map.of("l", 1L, "type", "T")))
        .hasMessageContaining("as a label");
  }

  @Test
  void secondLabelsCostOnlyTheHopsThatNameThem() {
    MemoryDatabase marked = new MemoryDatabase(1);
    marked.run("CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE");
    marked.run(
        "CREATE (a:Account {id: 1})-[:T]->(:Account:Mule {id: 2}), (a)-[:T]->(:Account {id: 3})");

    Outcome plain = marked.run("MATCH (:Account {id: 1})-[:T]->(b:Account) RETURN b.id");
    Outcome mules = marked.run("MATCH (:Account {id: 1})-[:T]->(b:Mule) RETURN b.id");

    assertThat(plain.graph().reads()).hasSize(1);
    assertThat(mules.rows()).containsExactly(List.of(2L));
    assertThat(mules.graph().reads())
        .extracting(read -> read.filters().size())
        .containsExactly(0, 1);
  }

  @Test
  void keysAreUsedWithoutALabelThroughAnOrAndAcrossClauses() {
    Outcome unlabelled =
        database.run("MATCH (n {id: 3}) RETURN labels(n)[0] AS label ORDER BY label");
    Outcome either = database.run("MATCH (a:Account) WHERE a.id = 3 OR a.id = 4 RETURN count(*)");
    Outcome later =
        database.run("MATCH (a:Account) MATCH (a)-[:USED]->(:Device {id: 2}) RETURN min(a.id)");

    assertThat(unlabelled.rows()).containsExactly(List.of("Account"), List.of("Device"));
    assertThat(unlabelled.graph().rowsRead()).isEqualTo(2);
    assertThat(either.rows()).containsExactly(List.of(2L));
    assertThat(later.rows()).containsExactly(List.of(20L));
    assertThat(Stream.of(either, later))
        .allMatch(outcome -> outcome.graph().reads().stream().noneMatch(ReadSpec::isScan));
  }

  @Test
  void onlyEdgesOfOneMatchMustDiffer() {
    assertThat(
            database
                .run("MATCH (:Account {id: 1})-[:USED]->(d) MATCH (d)<-[:USED]-(b) RETURN count(b)")
                .rows())
        .containsExactly(List.of(10L));
  }

  @Test
  void aTestOfEdgesAloneScansTheirTypeAndSeesTheStatementsOwnWrites() {
    Outcome outcome =
        database.run(
            """
            MATCH (a:Account {id: 77}) CREATE (a)-[:TRANSFER {ts: 0}]->(a) WITH 0 AS zero
            MATCH (x)-[:TRANSFER {ts: zero}]-() RETURN count(*), max(x.id)
            """);

    assertThat(outcome.rows()).containsExactly(List.of(13L, 77L));
    assertThat(outcome.graph().reads()).hasSize(2).last().isInstanceOf(ReadSpec.EdgeScan.class);
  }

  @Test
  void aJoinOnAPropertyIsOneScan() {
    Outcome outcome =
        database.run(
            "UNWIND [true, false, true, 1] AS f MATCH (a:Account {flagged: f}) RETURN count(*)");

    assertThat(outcome.rows()).containsExactly(List.of(110L));
    assertThat(outcome.graph().reads()).hasSize(1);
  }

  @Test
  void explainRunsNothingAndProfileCountsEachStep() {
    Outcome explained = database.run("EXPLAIN " + RINGS);
    Outcome profiled = database.run("PROFILE " + RINGS, Map.of("id", 0L));

    assertThat(explained.graph().reads()).isEmpty();
    assertThat(String.valueOf(explained.summary().plan())).contains("Expand(Into)", "counting");
    assertThat(profiled.rows()).containsExactly(List.of(1L));
    assertThat(String.valueOf(profiled.summary().profile())).contains("RowsRead=25", "rows=25");
  }
}
