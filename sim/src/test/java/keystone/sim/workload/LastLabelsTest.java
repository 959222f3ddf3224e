package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.system.Administration;
import keystone.proxy.upkeep.LastLabelExpiry;
import keystone.query.graph.Read;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A vertex that was hidden when it was deleted stays so at earlier checkpoints (K13). */
final class LastLabelsTest {
  private static final String FIRST = "MATCH (f:File {n: 1}) ";

  private final SecuredCluster db = new SecuredCluster();

  @BeforeEach
  void load() {
    db.root(
        "CREATE CONSTRAINT FOR (f:File) REQUIRE f.n IS KEY",
        "UNWIND range(1, 5) AS n CREATE (:File:Open {n: n})",
        "CALL keystone.checkpoint('before')");
    db.user(
        "ana", "GRANT MATCH {*} ON GRAPH * NODES Open", "DENY TRAVERSE ON GRAPH * NODES Sealed");
  }

  @Test
  void theRecordsLastAsLongAsACheckpointNeedsThem() {
    db.root(
        "MATCH (f:File) WHERE f.n <= 3 SET f:Sealed",
        "MATCH (a:File {n: 3}), (b:File {n: 4}) REMOVE a:Sealed, b:Open",
        "MATCH (f:File) DELETE f",
        "CREATE (:File:Open {n: 2}), (:File:Open {n: 3})",
        "CALL keystone.checkpoint('after')");
    expireLater();
    assertThat(shownAt("before")).isEqualTo("[3][5]");
    assertThat(shownAt("after")).isEqualTo("[2][3]");

    db.root(
        "MATCH (a:File {n: 2}), (b:File {n: 3}) SET b:Sealed DELETE a, b",
        "CALL keystone.dropCheckpoint('before')");
    expireLater();
    assertThat(shownAt("after")).isEqualTo("[2]");
    assertThat(records()).isEqualTo(2);

    db.root("CALL keystone.dropCheckpoint('after')");
    expireLater();
    assertThat(records()).isZero();
  }

  @Test
  void aDeletedVertexGoesByItsLastLabelsHoweverLongAgo() {
    db.root(
        "MATCH (f:File) WHERE f.n <= 3 SET f:Sealed",
        "MATCH (a:File {n: 3}), (b:File {n: 4}) REMOVE a:Sealed, b:Open",
        "MATCH (f:File) DELETE f");
    db.cluster.simulation.runFor(Duration.ofMinutes(7));
    expireLater();

    assertThat(shownAt("before")).isEqualTo("[3][5]");
  }

  @Test
  void aLaterVertexWithTheKeyRevealsNothing() {
    db.root(
        FIRST + "SET f:Sealed",
        FIRST + "DELETE f",
        "CREATE (:File:Open:Sealed {n: 1})",
        FIRST + "REMOVE f:Sealed");
    assertThat(shownAt("before")).isEqualTo("[2][3][4][5]");

    db.root(FIRST + "DELETE f");
    assertThat(shownAt("before")).isEqualTo("[2][3][4][5]");
  }

  @Test
  void aVertexWithoutAKeyStaysHiddenWhenItsIdBecomesAKey() {
    String ids = db.root("CREATE (d:Doc:Open) RETURN split(elementId(d), ':')[2]");
    db.root(
        "CALL keystone.checkpoint('old')", "MATCH (d:Doc) SET d:Sealed", "MATCH (d:Doc) DELETE d");
    String read = "MATCH (d:Doc) RETURN count(d)";
    assertThat(db.with(Map.of("asOf", "old"), "ana", read)).isEqualTo("[0]");

    db.root(
        "CREATE CONSTRAINT FOR (d:Doc) REQUIRE d.n IS KEY",
        "UNWIND " + ids + " AS n CREATE (:Doc:Open {n: n})");

    assertThat(db.with(Map.of("asOf", "old"), "ana", read)).isEqualTo("[0]");
  }

  @Test
  void aRecordIsInItsVertexsPartition() {
    SecuredCluster odd = new SecuredCluster(new CalmCluster(7, SecuredCluster.SETTINGS));
    odd.root("UNWIND range(1, 300) AS n CREATE (:File:Open)", "CALL keystone.checkpoint('all')");
    List<Integer> partitions = partitionsOf(odd, odd.cluster.catalog().labels().token("File"));

    odd.root("MATCH (f:File) DELETE f");

    assertThat(partitionsOf(odd, Catalog.FIRST_INTERNAL_LABEL + 2))
        .hasSize(300)
        .isEqualTo(partitions);
  }

  @Test
  void aLabelMayComeByAReplacementOrAMerge() {
    db.root(
        FIRST + "DELETE f CREATE (:File:Open:Sealed {n: 1})",
        FIRST
            + "MATCH (g:File {n: 2}) CALL apoc.refactor.mergeNodes([g, f], {properties: 'overwrite'}) YIELD node RETURN 1",
        FIRST + "DELETE f");

    assertThat(shownAt("before")).isEqualTo("[3][4][5]");
  }

  @Test
  void aVertexMayBeDeletedByTheSystemAsInItsLastStage() {
    db.root(FIRST + "SET f:Sealed");
    db.cluster.administer(own ->
        own.transact(graph -> {
          graph.writes().deleteVertex(VertexId.of(graph.catalog().labels().token("File"), 1));
          return true;
        }));

    assertThat(shownAt("before")).isEqualTo("[2][3][4][5]");
  }

  @Test
  void aChangeOfLabelsStoresNoRecordAndALargeDeleteFew() {
    db.root(
        "UNWIND range(6, 10001) AS n CALL (n) { CREATE (:File {n: n}) } IN TRANSACTIONS",
        "MATCH (f:File) WHERE f.n <= 3 SET f:Sealed");
    assertThat(records()).isZero();

    db.root("MATCH (f:File) DELETE f", "CREATE (:File:Open {n: 1})");
    expireLater();
    assertThat(records()).isBetween(1, 50);
    assertThat(shownAt("before")).isEqualTo("[4][5]");

    db.root("CALL keystone.dropCheckpoint('before')");
    expireLater();
    assertThat(records()).isZero();
  }

  @Test
  void aCheckpointOfTheFirstLevelIsRefusedWhereLabelsDecideSinceItsDeletesMayHaveNoRecords() {
    SecuredCluster old = new SecuredCluster(CalmCluster.ofFirstLevel(2, SecuredCluster.SETTINGS));
    old.root(
        "CREATE (:File {n: 1}), (:File {n: 2}), (:Plain {n: 3})",
        "CALL keystone.checkpoint('old')",
        FIRST + "SET f:Sealed",
        FIRST + "DELETE f");
    old.user("ana", "GRANT MATCH {*} ON GRAPH *", "DENY TRAVERSE ON GRAPH * NODES Sealed");
    old.cluster.finalizeUpgrade();
    old.root("CALL keystone.checkpoint('new')");
    String files = "MATCH (f:File) RETURN f.n ORDER BY f.n";

    assertThat(old.with(Map.of("asOf", "new"), "ana", files)).isEqualTo("[2]");
    assertThatThrownBy(() -> old.with(Map.of("asOf", "old"), "ana", files))
        .hasMessageContaining("Use a later one");
    assertThat(old.with(Map.of("asOf", "old"), "ana", "MATCH (p:Plain) RETURN p.n"))
        .isEqualTo("[3]");
    assertThat(old.with(Map.of("asOf", "old"), "root", files)).isEqualTo("[1][2]");
  }

  @Test
  void butNotOneOfTheSecond() {
    SecuredCluster old = new SecuredCluster(CalmCluster.ofSecondLevel(2, SecuredCluster.SETTINGS));
    old.root(
        "CREATE (:File {n: 1}), (:File {n: 2})",
        "CALL keystone.checkpoint('old')",
        FIRST + "SET f:Sealed",
        FIRST + "DELETE f");
    old.user("ana", "GRANT MATCH {*} ON GRAPH *", "DENY TRAVERSE ON GRAPH * NODES Sealed");
    old.cluster.finalizeUpgrade();

    assertThat(old.with(Map.of("asOf", "old"), "ana", "MATCH (f:File) RETURN f.n"))
        .isEqualTo("[2]");
  }

  @Test
  void aKeyMayHaveEndedBothBeforeAndAfterAnUpgrade() {
    SecuredCluster old = new SecuredCluster(CalmCluster.ofSecondLevel(2, SecuredCluster.SETTINGS));
    String create = "UNWIND range(1, 3) AS n CREATE (:File {n: n})";
    old.root(
        "CREATE CONSTRAINT FOR (f:File) REQUIRE f.n IS KEY",
        create,
        "CALL keystone.checkpoint('old')",
        FIRST + "SET f:Sealed",
        "MATCH (f:File) DELETE f",
        create);
    old.user("ana", "GRANT MATCH {*} ON GRAPH *", "DENY TRAVERSE ON GRAPH * NODES Sealed");
    old.cluster.finalizeUpgrade();
    old.cluster.simulation.runFor(Duration.ofSeconds(1));

    old.root("MATCH (f:File {n: 2}) SET f:Sealed", "MATCH (f:File) DELETE f");

    assertThat(verticesOf(old, Catalog.FIRST_INTERNAL_LABEL + 2)).hasSize(6);
    assertThat(old.with(Map.of("asOf", "old"), "ana", "MATCH (f:File) RETURN f.n"))
        .isEqualTo("[3]");
  }

  /** So a consumer that skips what concerns a vertex that it lacks ends with the right copy. */
  @Test
  void theFeedDeletesWhatACopyOfACheckpointLacksAndItsNewEdges() {
    db.root(
        "ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'",
        "GRANT TRAVERSE ON GRAPH * RELATIONSHIPS * TO ana",
        "CALL keystone.checkpoint('copy')",
        FIRST + "MATCH (g:File {n: 2}) CREATE (g)-[:CITES]->(f)",
        FIRST + "SET f:Sealed");
    String cursor = db.with(Map.of("asOf", "copy"), "ana", "CALL db.cdc.current()");
    String events =
        "CALL db.cdc.query('%s') YIELD event RETURN event.eventType + event.operation"
            .formatted(cursor.replaceAll("[\\[\\]]", ""));

    assertThat(shownAt("copy")).isEqualTo("[2][3][4][5]");
    assertThat(db.as("ana", events)).isEqualTo("[rc][rd][nd]");
  }

  private String shownAt(String checkpoint) {
    return db.with(Map.of("asOf", checkpoint), "ana", "MATCH (f:File) RETURN f.n ORDER BY f.n");
  }

  /** Waits out the scheduled checkpoints of the present. */
  private void expireLater() {
    db.cluster.simulation.runFor(Duration.ofMinutes(4));
    db.cluster.administer(own -> {
      new LastLabelExpiry(own).review();
      return true;
    });
  }

  private int records() {
    return verticesOf(db, Catalog.FIRST_INTERNAL_LABEL + 2).size()
        + verticesOf(db, Catalog.FIRST_INTERNAL_LABEL + 3).size();
  }

  private static List<Integer> partitionsOf(SecuredCluster db, int label) {
    int count = db.cluster.administer(Administration::partitionCount);
    return verticesOf(db, label).stream().map(vertex -> vertex.partition(count)).sorted().toList();
  }

  private static List<VertexId> verticesOf(SecuredCluster db, int label) {
    ReadSpec scan = new ReadSpec.Scan(label, List.of(), Limit.NONE, Projection.VERTICES);
    return db.cluster.administer(own ->
        own.read(reader -> {
          List<VertexId> vertices = new ArrayList<>();
          try (Read read = reader.open(scan, ReadInput.NONE)) {
            for (Rows rows = read.next(); rows != null; rows = read.next()) {
              for (int row = 0; row < rows.size(); row++) {
                vertices.add(rows.vertices().get(row));
              }
            }
          }
          return vertices;
        }));
  }
}
