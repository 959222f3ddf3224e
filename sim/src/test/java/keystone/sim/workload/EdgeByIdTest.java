package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.read.ReadSpec;
import keystone.wire.storage.Read;
import org.junit.jupiter.api.Test;

/** An edge has one element id for good, and a new one is found by it in one partition (W31). */
final class EdgeByIdTest {
  private static final String CREATE =
      "MERGE (a:A {id: 'from %1$d'}) CREATE (a)-[r:R {n: %1$d}]->(:B) RETURN elementId(r)";
  private static final String ID_OF = "MATCH ()<-[r {n: %d}]-() RETURN elementId(r)";
  private static final String KEY = "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE";

  @Test
  void aNewClustersFirstEdgeIsFoundByOneRequest() {
    CalmCluster cluster = new CalmCluster(1, 12, 24, SecuredCluster.SETTINGS);
    cluster.run(0, KEY);
    String id = cluster.run(0, CREATE.formatted(1));
    cluster.run(0, "UNWIND range(1, 100) AS i CREATE (:B)-[:R]->(:B)");

    assertThat(cluster.run(1, ID_OF.formatted(1))).isEqualTo(id);
    List<ReadSpec> reads =
        readsOf(cluster, () -> assertThat(cluster.run(1, find(id))).isEqualTo("[1]"));
    assertThat(reads).singleElement().isInstanceOf(ReadSpec.Expand.class);
  }

  @Test
  void anUpgradeChangesNoId() {
    CalmCluster cluster = CalmCluster.ofSecondLevel(4, SecuredCluster.SETTINGS);
    cluster.run(0, KEY);
    cluster.run(0, "ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'");
    String old = cluster.run(0, CREATE.formatted(1));
    assertThat(old).matches("\\[e:\\d+]");

    cluster.finalizeUpgrade();
    cluster.run(0, "CALL keystone.checkpoint('before')");
    OpenTransaction spanning = OpenTransaction.after(cluster, ID_OF.formatted(1));
    String spanned = spanning.run(CREATE.formatted(2));
    spanning.commit();
    List<String> ids = List.of(old, spanned, cluster.run(1, CREATE.formatted(3)));

    assertThat(ids.subList(1, 3)).allMatch(id -> id.matches("\\[e:\\d+:\\d+:.+]"));
    for (int n = 1; n <= ids.size(); n++) {
      assertThat(cluster.run(1, ID_OF.formatted(n))).isEqualTo(ids.get(n - 1));
      assertThat(cluster.run(1, find(ids.get(n - 1)))).isEqualTo("[" + n + "]");
    }
    assertThat(
            cluster.run(
                1,
                "CALL db.cdc.earliest() YIELD id CALL db.cdc.query(id, [{select: 'r'}]) YIELD event RETURN event.elementId"))
        .isEqualTo(String.join("", ids));
  }

  @Test
  void anOldIdTakesAScanUnlessItsTransactionHasMadeIt() {
    CalmCluster cluster = CalmCluster.ofSecondLevel(4);
    cluster.run(0, KEY);
    String id = cluster.run(0, CREATE.formatted(1));
    cluster.finalizeUpgrade();
    OpenTransaction loading =
        OpenTransaction.after(cluster, "MATCH (:A {id: 'from 1'})-[r]-() RETURN elementId(r)");

    assertThat(readsOf(cluster, () -> assertThat(loading.run(find(id))).isEqualTo("[1]")))
        .isNotEmpty()
        .noneMatch(ReadSpec::isScan);
    assertThat(readsOf(cluster, () -> assertThat(cluster.run(0, find(id))).isEqualTo("[1]")))
        .anyMatch(ReadSpec::isScan);
  }

  @Test
  void anIdGrantsNothingAndTellsNoKey() {
    SecuredCluster db = new SecuredCluster();
    db.root(KEY);
    List<String> ids =
        List.of(
            db.root(CREATE.formatted(1)),
            db.root(CREATE.formatted(2)),
            db.root(CREATE.formatted(3)));
    db.root("MATCH (a)-[{n: 2}]->() SET a:Secret", "MATCH ()-[{n: 3}]->(b) SET b:Secret");
    db.user(
        "ana",
        "GRANT MATCH {*} ON GRAPH *",
        "DENY READ {id} ON GRAPH *",
        "DENY TRAVERSE ON GRAPH * NODES Secret");
    db.user("bo", "GRANT MATCH {*} ON GRAPH * NODES *");

    assertThat(db.as("ana", ID_OF.formatted(1))).isEqualTo(ids.getFirst()).doesNotContain("from");
    assertThat(ids.stream().map(id -> db.as("ana", find(id)))).containsExactly("[1]", "", "");
    assertThat(db.as("ana", "MATCH ()-[r]->() WHERE id(r) IN range(0, 100) RETURN r.n"))
        .isEqualTo("[1]");
    assertThat(db.as("bo", find(ids.getFirst()))).isEmpty();
  }

  /** Takes a row that holds an id. */
  private static String find(String row) {
    return "MATCH ()-[r]->() WHERE elementId(r) = '%s' RETURN r.n"
        .formatted(row.substring(1, row.length() - 1));
  }

  private static List<ReadSpec> readsOf(CalmCluster cluster, Runnable work) {
    cluster.messages.clear();
    work.run();
    return cluster.messages.stream()
        .filter(Read.class::isInstance)
        .map(message -> ((Read) message).spec())
        .filter(spec -> spec instanceof ReadSpec.Expand || spec instanceof ReadSpec.EdgeScan)
        .toList();
  }
}
