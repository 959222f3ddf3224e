package keystone.sim.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import keystone.directory.client.ProxySession;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.model.catalog.RestoreFence;
import keystone.model.catalog.Slices;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueEntries;
import keystone.proxy.access.Identity;
import keystone.query.graph.WriteSet;
import keystone.simkit.SimProcess;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.UniqueCommand.MarkSlices;
import keystone.wire.storage.Read;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Nothing relies on entries that may be incomplete (U3, U11). The constraints are unchecked, as the
 * restore of an old backup leaves them, and the value 1 of each lacks its entry.
 */
final class UncheckedEntriesTest {
  private static final String LOOKUP = "MATCH (p:Person {mail: 1}) RETURN p.id ORDER BY p.id";
  private static final Catalog SCHEMA = schema();

  private final CalmCluster cluster = new CalmCluster(4);

  /** Its session has taken the checks, so that no proxy makes them. */
  private final SimProcess idleChecker = cluster.simulation.newProcess("checker");

  @BeforeEach
  void restore() {
    adoptUnchecked();
    run("UNWIND range(1, 9) AS i CREATE (p:Person {id: i, mail: i})-[:SENT {ref: i}]->(p)");
    run("MATCH (p:Person {id: 1}) SET p:Vip, p.seat = 1");
    loseEntry("mail", List.of(1L));
    loseEntry("ref", List.of(1L));
    loseEntry("seat", List.of(1L, 1L));
  }

  @Test
  void everyLookupFindsWhatAScanWould() {
    assertThat(
            List.of(
                LOOKUP,
                "MATCH (p:Person) WHERE p.mail IN [1, 77] RETURN p.id",
                "MATCH (p:Person) USING INDEX p:Person(mail) WHERE p.mail = 1 RETURN p.id",
                "MATCH (v:Vip {id: 1, seat: 1}) RETURN v.id",
                "MATCH (p)-[:SENT {ref: 1}]->() RETURN p.id",
                "MATCH SHORTEST 1 (p:Person {mail: 1})-[:SENT]->+(:Person {mail: 1}) RETURN p.id",
                "MERGE (p:Person {mail: 1}) ON CREATE SET p.id = 77 RETURN p.id"))
        .allSatisfy(lookup -> assertThat(run(lookup)).isEqualTo("[1]"));
  }

  @Test
  void bothOfTwoDuplicatesAreFoundWhileTheyKeepTheCheckOpen() {
    Unique mail = unique("mail");
    write(writes ->
        writes.putVertex(
            VertexId.of(mail.label(), 10),
            PropertyMap.EMPTY.with(mail.properties().getFirst(), 1L)));
    idleChecker.kill();
    cluster.runUntil(() -> String.valueOf(cluster.latestTick).contains("breaks it (nodes: 1)"));

    assertThat(run(LOOKUP)).isEqualTo("[1][10]");
  }

  @Test
  void noWriteTakesAValueThatLacksItsEntry() {
    assertThat(
            List.of(
                "CREATE (:Person {id: 10, mail: 1.0})",
                "MATCH (p:Person {id: 2}) SET p.mail = 1",
                "CREATE (:Vip {id: 1, seat: 1})",
                "MATCH (p:Person {id: 2}) CREATE (p)-[:SENT {ref: 1}]->(p)",
                "UNWIND range(9000, 1, -1) AS i CREATE (:Vip {id: i, seat: 1})"))
        .allSatisfy(write -> assertThat(run(write)).startsWith("CONSTRAINT_VIOLATED"));
  }

  @Test
  void aValueThatIsGivenUpMayBeTaken() {
    assertThat(run("MATCH (p:Person) WHERE p.id <= 2 SET p.mail = 3 - p.mail")).isEmpty();
    assertThat(run(LOOKUP)).isEqualTo("[2]");
    OpenTransaction open = new OpenTransaction(cluster, 0, Identity.ANONYMOUS);
    open.run("MATCH ()-[s:SENT {ref: 1}]->() DELETE s");
    open.run("CREATE (p:Person {id: 10, mail: 10})-[:SENT {ref: 1}]->(p)");
    assertThat(open.commit()).isEqualTo("ok");
    assertThat(run("MATCH (p)-[:SENT {ref: 1}]->() RETURN p.id")).isEqualTo("[10]");
  }

  @Test
  void theCachedPlanStopsScanningOnceTheCheckHasEnded() {
    assertThat(scans(LOOKUP)).isTrue();
    idleChecker.kill();
    cluster.runUntil(() -> cluster.catalog().uniques().stream().noneMatch(Unique::needsCheck));

    assertThat(run(LOOKUP)).isEqualTo("[1]");
    assertThat(scans(LOOKUP)).isFalse();
    assertThat(scans("CREATE (:Person {id: 10, mail: 10})")).isFalse();
  }

  @Test
  void aNewConstraintNeedsNoCheckThoughAnOldOnesLabelIsFree() {
    run("DROP CONSTRAINT mail");
    cluster.runUntil(() -> cluster.catalog().uniques().size() == 2);
    run("CREATE CONSTRAINT mail FOR (p:Person) REQUIRE p.mail IS UNIQUE");

    assertThat(scans(LOOKUP)).isFalse();
  }

  private boolean scans(String statement) {
    cluster.messages.clear();
    cluster.run(0, statement);
    return cluster.messages.stream()
        .anyMatch(message -> message instanceof Read read && read.spec().isScan());
  }

  private static Catalog schema() {
    CalmCluster source = new CalmCluster(1);
    source.run(0, "CREATE CONSTRAINT FOR (p:Person) REQUIRE p.id IS UNIQUE");
    source.run(0, "CREATE CONSTRAINT mail FOR (p:Person) REQUIRE p.mail IS UNIQUE");
    source.run(0, "CREATE CONSTRAINT seat FOR (v:Vip) REQUIRE (v.id, v.seat) IS UNIQUE");
    source.run(0, "CREATE CONSTRAINT ref FOR ()-[s:SENT]-() REQUIRE s.ref IS UNIQUE");
    return source.catalog();
  }

  private void adoptUnchecked() {
    Catalog.Fence fence =
        cluster.administer(administration -> {
          administration.closeNames(new int[] {Catalog.UNLABELLED}, new int[0]);
          return administration.adoptCatalog(withoutChecks(SCHEMA), 0);
        });
    ProxySession session =
        new ProxySession(
            idleChecker,
            idleChecker,
            cluster.cluster.directoryAddresses(),
            null,
            () -> Long.MAX_VALUE);
    CompletableFuture<CommandResult> taken = new CompletableFuture<>();
    MarkSlices take =
        new MarkSlices(
            unique("mail").id(), Unique.State.READY, 0, Slices.COUNT, MarkSlices.Step.TAKE);
    idleChecker.execute(() -> session.submit(take, taken::complete));
    assertThat(cluster.await(taken).value()).isOne();
    cluster.administer(administration -> {
      administration.reopen(fence);
      administration.reopen(RestoreFence.FENCE);
      return true;
    });
  }

  private static Catalog withoutChecks(Catalog own) {
    List<Unique> uniques =
        own.uniques().stream().map(unique -> unique.withSlices(Slices.UNTOUCHED)).toList();
    return new Catalog(
        own.version(),
        own.fenceVersion(),
        own.labels(),
        own.types(),
        own.properties(),
        own.keys(),
        own.timeProperties(),
        own.fences(),
        own.indexes(),
        uniques,
        own.users(),
        own.teams(),
        own.idSecret(),
        own.firstLocatedEdge(),
        own.locks(),
        own.fenceHistory(),
        own.feed(),
        own.access(),
        own.formerKeys());
  }

  private void loseEntry(String constraint, List<Long> values) {
    VertexId entry = requireNonNull(UniqueEntries.of(unique(constraint), values));
    write(writes -> writes.deleteVertex(entry));
  }

  private void write(Consumer<WriteSet> change) {
    cluster.administer(administration ->
        administration.transact(
            CatalogLock.NO_TICKET,
            graph -> {
              change.accept(graph.writes());
              return true;
            },
            _ -> {}));
  }

  private Unique unique(String name) {
    return requireNonNull(cluster.catalog().unique(name));
  }

  private String run(String statement) {
    return cluster.outcome(0, Identity.ANONYMOUS, statement);
  }
}
