package keystone.sim.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.model.catalog.Slices;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueEntries;
import keystone.node.replica.NodeSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a write left out when it passed a fence is mended after the upgrade, unasked (U11). */
final class InheritedSchemaTest {
  private static final String CHECK = "CALL keystone.checkConstraint('mail')";

  private final CalmCluster cluster = CalmCluster.ofFirstLevel(4, NodeSettings.tiny());

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (p:Person) REQUIRE p.id IS UNIQUE");
    cluster.run(0, "UNWIND range(1, 9) AS id CREATE (:Person {id: id, mail: id})");
    cluster.run(0, "CREATE CONSTRAINT mail FOR (p:Person) REQUIRE p.mail IS UNIQUE");
  }

  @Test
  void entriesAreMendedBeforeTheUpgradeIsFinalAndOnceMoreAfterIt() {
    setMailWithoutEntry(1, 10);
    setMailWithoutEntry(2, 1);
    assertThat(cluster.run(0, CHECK)).isEqualTo("[9, 9, 2, 2]");
    cluster.runUntil(() -> mail().slices().marks().contains(Slices.REFERRED));
    assertThat(cluster.run(0, CHECK)).isEqualTo("[9, 9, 0, 0]");

    setMailWithoutEntry(3, 30);
    cluster.finalizeUpgrade();
    cluster.runUntil(() -> !mail().needsCheck());
    assertThat(
            cluster.run(
                0,
                "UNWIND [1, 2, 10, 30] AS mail MATCH (p:Person {mail: mail}) RETURN p.id ORDER BY mail"))
        .isEqualTo("[2][1][3]");
  }

  @Test
  void anEntryThatOutlivedItsConstraintDoesNotBindTheNext() {
    VertexId entry = requireNonNull(UniqueEntries.of(mail(), List.of(77L)));
    PropertyMap owner = UniqueEntries.rowFor(VertexId.of(mail().label(), 1));
    cluster.run(0, "DROP CONSTRAINT mail");
    cluster.runUntil(() -> cluster.catalog().uniques().isEmpty());
    put(entry, owner);
    cluster.finalizeUpgrade();
    cluster.run(0, "CREATE CONSTRAINT mail FOR (p:Person) REQUIRE p.phone IS UNIQUE");
    cluster.runUntil(() -> !mail().needsCheck());
    assertThat(cluster.run(0, "CREATE (p:Person {id: 10, phone: 77}) RETURN p.id"))
        .isEqualTo("[10]");
  }

  @Test
  void aClusterThatNoEarlierReleaseHasRunChecksNothing() {
    CalmCluster fresh = new CalmCluster(1);
    fresh.run(0, "CREATE CONSTRAINT FOR (p:Person) REQUIRE p.mail IS NOT NULL");
    assertThat(fresh.catalog().uniques()).singleElement().matches(unique -> !unique.needsCheck());
  }

  @Test
  void unlessABackupBringsAnUncheckedConstraint() {
    CalmCluster fresh = new CalmCluster(1);
    fresh.administer(administration -> {
      administration.closeNames(new int[] {Catalog.UNLABELLED}, new int[0]);
      return administration.adoptCatalog(cluster.catalog(), 0);
    });
    assertThat(fresh.catalog().uniques()).singleElement().matches(Unique::needsCheck);
  }

  @Test
  void aDuplicateKeepsTheCheckOpenAndTheConstraintInForceUntilItIsDeleted() {
    setMailWithoutEntry(10, 1);
    cluster.finalizeUpgrade();
    cluster.runUntil(() -> String.valueOf(cluster.latestTick).contains("breaks it (nodes: 1)"));
    assertThat(mail().needsCheck()).isTrue();
    cluster.run(0, "MATCH (p:Person {id: 10}) DELETE p");
    assertThat(cluster.run(0, "MATCH (p:Person {mail: 1}) RETURN p.id")).isEqualTo("[1]");
    cluster.runUntil(() -> !mail().needsCheck());
    assertThat(cluster.run(0, CHECK)).isEqualTo("[9, 9, 0, 0]");
  }

  private Unique mail() {
    return requireNonNull(cluster.catalog().unique("mail"));
  }

  private void setMailWithoutEntry(long id, long mail) {
    put(
        VertexId.of(mail().label(), id),
        PropertyMap.EMPTY.with(mail().properties().getFirst(), mail));
  }

  private void put(VertexId vertex, PropertyMap row) {
    cluster.administer(administration ->
        administration.transact(
            CatalogLock.NO_TICKET,
            graph -> {
              graph.writes().putVertex(vertex, row);
              return true;
            },
            _ -> {}));
  }
}
