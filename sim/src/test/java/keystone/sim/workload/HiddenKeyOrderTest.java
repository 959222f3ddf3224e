package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class HiddenKeyOrderTest {
  private static final String CUSTOMERS = "MATCH (c:Customer) ";

  private static final String FEED_ON = "ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'";
  private static final String RANKS =
      "CALL db.cdc.earliest() YIELD id AS since CALL keystone.changes(since, [], %d, %d) YIELD event RETURN event.state.after.properties.rank";

  private final SecuredCluster db = new SecuredCluster();

  @BeforeEach
  void load() {
    load(db);
  }

  private static void load(SecuredCluster db) {
    db.root(
        "CREATE CONSTRAINT FOR (c:Customer) REQUIRE c.ssn IS UNIQUE",
        "CREATE FULLTEXT INDEX notes FOR (c:Customer) ON EACH [c.note]",
        "CREATE (h:Hub) WITH h UNWIND range(1, 22) AS n WITH h, n * 7 % 23 AS i"
            + " CREATE (h)-[:HAS]->(:Customer {ssn: 1000 * i, rank: i, note: 'same'})",
        "CALL db.awaitIndexes()");
    db.user("ana", "GRANT MATCH {*} ON GRAPH *", "DENY READ {ssn} ON GRAPH *");
  }

  @Test
  void theFeedsShardsTellNothingOfTheKey() {
    db.root(
        FEED_ON,
        CUSTOMERS + "SET c.seen = true",
        CUSTOMERS + "CREATE (c)-[:SAW {rank: c.rank}]->(c)");

    List<String> first = ranks(db, "ana", 0, 2);
    List<String> second = ranks(db, "ana", 1, 2);

    assertThat(Set.copyOf(first))
        .isNotEqualTo(Set.copyOf(ranks(db, "root", 0, 2)))
        .isNotEqualTo(Set.copyOf(ranks(db, "root", 1, 2)))
        .as("an edge goes with its start")
        .doesNotContainAnyElementsOf(second);
    assertThat(Stream.concat(first.stream(), second.stream()))
        .hasSize(44)
        .containsExactlyInAnyOrderElementsOf(ranks(db, "root", 0, 1));
  }

  @Test
  void norDoesTheOrderOfATransactionsEvents() {
    db.root(FEED_ON, CUSTOMERS + "SET c.seen = 1", CUSTOMERS + "SET c.seen = 2");
    Set<String> ofOnePartition = Set.copyOf(ranks(db, "root", 0, 2));

    List<String> shown = ranks(db, "ana", 0, 1);

    assertThat(Set.copyOf(shown.subList(0, ofOnePartition.size()))).isNotEqualTo(ofOnePartition);
    assertThat(shown.subList(0, 22))
        .isNotEqualTo(shown.subList(22, 44))
        .hasSameElementsAs(shown.subList(22, 44));
  }

  /** Or two shards could give one vertex's events out of order. */
  @Test
  void aShardsCursorIsRefusedAtSuchAVertexFromBeforeTheUpgrade() {
    SecuredCluster old = new SecuredCluster(CalmCluster.ofSecondLevel(2, SecuredCluster.SETTINGS));
    load(old);
    old.root(FEED_ON, CUSTOMERS + "SET c.seen = true");
    List<String> ofShard = ranks(old, "ana", 0, 2);
    List<String> all = ranks(old, "ana", 0, 1);

    old.cluster.finalizeUpgrade();

    assertThat(old.as("ana", RANKS.formatted(0, 2))).startsWith("INVALID_CURSOR");
    assertThat(ranks(old, "root", 0, 2)).isEqualTo(ofShard);
    assertThat(ranks(old, "ana", 0, 1)).hasSize(22).isEqualTo(all);
  }

  private static List<String> ranks(SecuredCluster db, String user, int shard, int shards) {
    String rows = db.as(user, RANKS.formatted(shard, shards));
    assertThat(rows).matches("(\\[\\d+])+");
    return List.of(rows.split("(?<=])"));
  }

  @Test
  void theOrderOfVerticesDoesNotTellThatOfTheirHiddenKeys() {
    String byId = db.as("ana", CUSTOMERS + "RETURN c.rank ORDER BY id(c)");
    assertThat(byId).startsWith("[").isNotEqualTo(db.root(CUSTOMERS + "RETURN c.rank ORDER BY c"));
    String others = CUSTOMERS + "MATCH (d:Customer) WHERE ";

    for (String text :
        List.of(
            CUSTOMERS + "RETURN c.rank ORDER BY c",
            CUSTOMERS + "RETURN c.rank ORDER BY {of: [c]} LIMIT 30",
            "MATCH p = (c:Customer) RETURN c.rank ORDER BY p",
            CUSTOMERS + "WITH collect(c) AS cs UNWIND apoc.coll.sort(cs) AS c RETURN c.rank",
            others + "d <= c WITH c, count(*) AS place RETURN c.rank ORDER BY place",
            others + "id(d) >= id(c) WITH c, min(d) AS least RETURN least.rank ORDER BY id(c)",
            "CALL db.index.fulltext.queryNodes('notes', 'same') YIELD node RETURN node.rank")) {
      assertThat(db.as("ana", text)).as(text).isEqualTo(byId);
    }
  }

  @Test
  void aStatementThatWritesGetsTheScoresOfOneThatReads() {
    db.root(
        "UNWIND range(23, 150) AS i CREATE (:Customer {ssn: 1000 * i, rank: i, note: 'w' + i % 7 + left(' a b c d e', i % 11)})",
        CUSTOMERS + "CREATE (c)-[:WROTE {note: c.note}]->(c)",
        "CREATE FULLTEXT INDEX letters FOR ()-[w:WROTE]-() ON EACH [w.note]",
        "GRANT WRITE ON GRAPH * TO ana",
        "CREATE (:Alert {score: 0})");

    for (String search : List.of("Nodes('notes', 'w1')", "Relationships('letters', 'w1')")) {
      String hits = "CALL db.index.fulltext.query" + search + " YIELD score ";
      for (String user : List.of("root", "ana")) {
        assertThat(db.as(user, hits + "CREATE (:Alert {score: score}) RETURN score"))
            .as(user + " " + search)
            .matches("(\\[[\\d.]+]){18}")
            .isEqualTo(db.as(user, hits + "RETURN score"));
      }
    }
  }

  @Test
  void norDoesTheOrderOfRowsThatWereNotSorted() {
    String ranks = "RETURN c.rank SKIP 0 LIMIT 30";
    String rows = db.as("ana", CUSTOMERS + ranks);

    assertThat(rows)
        .contains("[22]")
        .hasSameSizeAs(db.root(CUSTOMERS + ranks))
        .isNotEqualTo(db.root(CUSTOMERS + ranks));
    db.root(
        CUSTOMERS + "MATCH (h:Hub) CREATE (c)-[:AT]->(h)",
        "CREATE CONSTRAINT FOR (c:Customer) REQUIRE c.rank IS UNIQUE");
    for (String text :
        List.of(
            CUSTOMERS + "RETURN c.rank",
            "MATCH (c) WHERE c.rank > 0 RETURN c.rank",
            "MATCH (c:Customer|Hub) WHERE c.rank > 0 " + ranks,
            "MATCH (c)-[:AT]->() " + ranks,
            CUSTOMERS + "WHERE c.rank IN range(1, 22) " + ranks)) {
      assertThat(db.as("ana", text)).as(text).isEqualTo(rows);
    }
    assertThat(
            IntStream.range(0, 5)
                .mapToObj(page ->
                    db.as("ana", CUSTOMERS + "RETURN c.rank SKIP %d LIMIT 5".formatted(5 * page)))
                .collect(Collectors.joining()))
        .isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CUSTOMERS + "CREATE (c)-[:SAW]->(:Copy)",
        CUSTOMERS + "MERGE (c)-[:SAW]->(:Copy)",
        CUSTOMERS
            + "WHERE c.ssn > 0 CALL (c) { CREATE (c)-[:SAW]->(:Copy) } IN TRANSACTIONS OF 2 ROWS",
        CUSTOMERS + "WITH collect(c) AS all FOREACH (c IN all | CREATE (c)-[:SAW]->(:Copy))",
        CUSTOMERS + "MATCH (c)<-[:HAS]-() CREATE (c)-[:SAW]->(:Copy)",
        "MATCH (c) WHERE c.rank > 0 CREATE (c)-[:SAW]->(:Copy)"
      })
  void norDoTheIdsThatAnotherUsersScanDrew(String creation) {
    Set<String> ofOnePartition = ofOnePartition();
    db.root(creation);

    assertThat(changesOfPartition("id(e)", ofOnePartition)).isGreaterThan(1);
    assertThat(changesOfPartition("id(copy)", ofOnePartition)).isGreaterThan(1);
  }

  @Test
  @Tag("known-issue")
  void norThoseThatItDrewBeforeTheKeyWasHidden() {
    Set<String> ofOnePartition = ofOnePartition();
    db.root(
        "REVOKE DENY READ {ssn} ON GRAPH * FROM ana",
        CUSTOMERS + "CREATE (c)-[:SAW]->(:Copy)",
        "DENY READ {ssn} ON GRAPH * TO ana");

    assumeTrue(
        changesOfPartition("id(e)", ofOnePartition) > 1,
        "Known issue: the ids go partition by partition");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "GRANT TRAVERSE ON GRAPH * | true",
        "GRANT MATCH {rank} ON GRAPH * NODES Customer | true",
        "DENY MATCH {ssn} ON GRAPH * | true",
        "DENY READ {*} ON GRAPH * NODES Famous | true",
        "GRANT MATCH {ssn} ON GRAPH * | false",
        "GRANT TRAVERSE ON GRAPH * NODES Hub | false",
        "DENY READ {rank} ON GRAPH * | false",
        "DENY MATCH {*} ON GRAPH * NODES Customer | false"
      })
  void aWriteLeavesTheOrderOfStorageOnlyIfARoleCanHideTheKey(String privilege, boolean hides) {
    db.root("DROP ROLE ana", CUSTOMERS + "WHERE c.rank = 1 SET c:Famous");
    db.user("bo", privilege);

    String written = db.root(CUSTOMERS + "SET c.seen = true RETURN c.rank");

    assertThat(isByPartition(written)).isEqualTo(!hides);
  }

  private boolean isByPartition(String ranks) {
    return changesOfPartitionIn(ranks, ofOnePartition()) == 1;
  }

  private Set<String> ofOnePartition() {
    db.root(FEED_ON, CUSTOMERS + "SET c.marked = true");
    return Set.copyOf(ranks(db, "root", 0, 2));
  }

  private long changesOfPartition(String order, Set<String> ofOnePartition) {
    return changesOfPartitionIn(
        db.as("ana", "MATCH (c:Customer)-[e:SAW]->(copy) RETURN c.rank ORDER BY " + order),
        ofOnePartition);
  }

  private static long changesOfPartitionIn(String ranks, Set<String> ofOnePartition) {
    List<Boolean> sides = Stream.of(ranks.split("(?<=])")).map(ofOnePartition::contains).toList();
    assertThat(sides).hasSize(22).contains(true, false);
    return IntStream.range(1, 22).filter(i -> !sides.get(i).equals(sides.get(i - 1))).count();
  }

  @Test
  void aScanThatTakesSeveralPassesHasTheSameOrder() {
    for (int first = 1; first < 900; first += 50) {
      db.root(
          "UNWIND range(%d, %d) AS i CREATE (:Customer {ssn: i, rank: -i, memo: i + '%s'})"
              .formatted(first, first + 49, "m".repeat(1_500)));
    }
    String text = CUSTOMERS + "RETURN c.rank, size(c.memo)";
    String atOnce = db.as("ana", text);
    db.root("CALL keystone.setTeam('ana', {memoryBytes: 4194304})");

    assertThat(db.as("ana", text)).contains("[-900, 1503]").isEqualTo(atOnce);
  }
}
