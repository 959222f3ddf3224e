package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.blob.BlobException;
import keystone.directory.client.HistoryClient;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;
import keystone.sim.cluster.Machine;
import keystone.simkit.SimProcess;
import keystone.store.history.RestorePoint;
import keystone.store.history.StoredHistory;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checkpoints as users take, read and drop them. */
final class CheckpointTest {
  private static final String GRAPH =
      "MATCH (a:A) OPTIONAL MATCH (a)-[e:E]->() RETURN count(DISTINCT a), sum(a.x), count(e)";

  private final CalmCluster cluster =
      new CalmCluster(
          4, NodeSettings.tiny().with(HistorySettings.within(Duration.ofDays(7), null)));

  @BeforeEach
  void write() {
    cluster.run(0, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS KEY");
    cluster.run(0, "UNWIND range(1, 50) AS i CREATE (a:A {id: i, x: i})-[:E {at: i}]->(a)");
  }

  @Test
  void aCheckpointKeepsItsGraphAndSchemaThroughRewritesAndRestarts() {
    cluster.run(0, "CREATE INDEX by_x FOR (a:A) ON (a.x)");
    cluster.run(0, "CALL db.awaitIndexes()");
    assertThat(cluster.run(0, "CALL keystone.checkpoint('Q3 audit') YIELD name, state"))
        .isEqualTo("[Q3 audit, READY]");
    cluster.run(0, "DROP INDEX by_x");
    cluster.run(0, "CALL keystone.expireBefore('E', 'at', 21)");
    cluster.run(0, "MATCH (a:A) WHERE a.id > 40 DETACH DELETE a");
    for (int round = 0; round < 20; round++) {
      cluster.run(0, "MATCH (a:A) SET a.x = 0, a:Later");
    }
    cluster.cluster.storage().forEach(Machine::losePower);
    cluster.cluster.membersFromLeader().forEach(Machine::losePower);
    cluster.cluster.machines().forEach(Machine::start);
    cluster.simulation.runFor(Duration.ofSeconds(45));

    assertThat(asOf("Q3 audit", GRAPH)).isEqualTo("[50, 1275, 50]");
    assertThat(cluster.run(1, GRAPH)).isEqualTo("[40, 0, 20]");
    assertThat(asOf("Q3 audit", "MATCH (a:A {x: 45}) RETURN a.id, labels(a)"))
        .isEqualTo("[45, [A]]");
    assertThat(asOf("Q3 audit", "CALL db.labels()")).isEqualTo("[A]");
    assertThatThrownBy(() -> asOf("Q3 audit", "CREATE (:A {id: 99})"))
        .hasMessageContaining("read access mode");

    cluster.run(0, "CALL keystone.dropCheckpoint('Q3 audit')");
    assertThatThrownBy(() -> asOf("Q3 audit", GRAPH))
        .hasMessageContaining("no checkpoint named 'Q3 audit'");
  }

  @Test
  void itsProjectionWritesNothingToAVertexThatHasSinceTakenAKey() {
    cluster.run(0, "CALL keystone.checkpoint('c')");
    cluster.run(0, "MATCH (a:A {id: 1}) DETACH DELETE a");
    cluster.run(0, "CREATE (:A {id: 1})");
    asOf("c", "CALL gds.graph.project('g', 'A', 'E')");

    cluster.run(1, "CALL gds.degree.write('g', {writeProperty: 'risk'})");

    assertThat(cluster.run(1, "MATCH (a:A) WHERE a.risk IS NULL RETURN a.id")).isEqualTo("[1]");
  }

  @Test
  void batchesThatOnlyReadNeedNoWriteAccessAndAllReadTheCheckpoint() {
    String batches =
        "MATCH (a:A) CALL (a) { MATCH (a)-->(b) RETURN b, b.x AS x } IN TRANSACTIONS OF 7 ROWS CALL (b) { RETURN b.x AS y } IN TRANSACTIONS RETURN count(*), sum(x), sum(y), sum(a.x)";
    cluster.run(0, "CALL keystone.checkpoint('c')");
    cluster.run(0, "MATCH (a:A) SET a.x = 2");
    cluster.run(0, "CREATE INDEX later FOR (a:A) ON (a.x)");

    assertThat(asOf("c", batches)).isEqualTo("[50, 1275, 1275, 1275]");
    assertThat(inReadMode(batches)).isEqualTo("[50, 100, 100, 100]");
    assertThat(asOf("c", batches)).isEqualTo("[50, 1275, 1275, 1275]");
    assertThatThrownBy(() ->
            inReadMode(
                "UNWIND [1, 0] AS p CALL (p) { RETURN 1 / p AS n } IN TRANSACTIONS OF 1 ROW RETURN n"))
        .hasMessageContaining("zero")
        .hasMessageNotContaining("committed");
    for (String write :
        List.of(
            "CALL () { CREATE () } IN TRANSACTIONS",
            "CALL () { RETURN 1 AS n } IN TRANSACTIONS CALL keystone.setTeam('t', {share: 2}) RETURN n")) {
      assertThatThrownBy(() -> inReadMode(write)).hasMessageContaining("read access mode");
      assertThatThrownBy(() -> asOf("c", write)).hasMessageContaining("read access mode");
    }
    cluster.run(0, "CALL keystone.setUser('root', {password: 'a long password', role: 'admin'})");
    cluster.run(
        0,
        cluster.identityOf("root"),
        "CALL keystone.setUser('ann', {password: 'a long password', role: 'read'})");
    assertThat(cluster.run(0, cluster.identityOf("ann"), batches)).isEqualTo("[50, 100, 100, 100]");
    assertThat(asOf(cluster.identityOf("ann"), "c", batches)).isEqualTo("[50, 1275, 1275, 1275]");
  }

  @Test
  void itIsProjectedThoughTheSchemaHasChanged() {
    cluster.run(0, "CALL keystone.checkpoint('c')");
    cluster.run(0, "CREATE INDEX later FOR (a:A) ON (a.x)");
    assertThat(
            asOf("c", "CALL gds.graph.project('g', 'A', 'E') YIELD nodeCount, relationshipCount"))
        .isEqualTo("[50, 50]");
  }

  @Test
  void todaysRightsApply() {
    cluster.run(0, "CALL keystone.setUser('root', {password: 'a long password', role: 'admin'})");
    Identity root = cluster.identityOf("root");
    cluster.run(
        0, root, "CALL keystone.setUser('ann', {password: 'a long password', role: 'write'})");
    Identity ann = cluster.identityOf("ann");
    cluster.run(0, root, "CALL keystone.checkpoint('c')");
    assertThat(asOf(ann, "c", "MATCH (a:A) RETURN count(a)")).isEqualTo("[50]");
    for (String call : List.of("checkpoint('d')", "dropCheckpoint('c')")) {
      assertThatThrownBy(() -> cluster.run(0, ann, "CALL keystone." + call))
          .extracting(failure -> ((KeystoneException) BlobException.unwrap(failure)).code())
          .isEqualTo(ErrorCode.FORBIDDEN);
    }
    cluster.run(0, root, "CALL keystone.setUser('ann', {labels: ['B']})");
    assertThat(asOf(ann, "c", "MATCH (a:A) RETURN count(a)")).isEqualTo("[0]");
  }

  @Test
  void aCheckpointEndsWhenItExpires() {
    cluster.run(0, "CALL keystone.checkpoint('brief', duration('PT20S'))");
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(asOf("brief", GRAPH)).isEqualTo("[50, 1275, 50]");
    cluster.simulation.runFor(Duration.ofSeconds(15));
    assertThat(cluster.run(0, "CALL keystone.checkpoints() YIELD name"))
        .matches("\\[scheduled-\\d+]");
    assertThat(cluster.cluster.bucket().names())
        .filteredOn(name -> name.startsWith("history/checkpoints/"))
        .hasSize(1);
  }

  @Test
  void droppingOneOfAnEntrysCheckpointsDeletesItsDescriptionAlone() {
    cluster.runUntil(() -> cluster.history().maxKeepSeconds() > 0);
    SimProcess operator = cluster.simulation.newProcess("taker");
    HistoryClient directory =
        new HistoryClient(operator, operator, cluster.cluster.directoryAddresses(), () -> 0);
    cluster.await(directory.look());
    IntStream.range(0, 12)
        .mapToObj(i -> directory.apply(new HistoryCommand.Take("c" + i, 3600)))
        .toList()
        .forEach(cluster::await);
    cluster.runUntil(() -> cluster.history().listed().stream().allMatch(Checkpoint::isReady));
    List<Checkpoint> twins =
        Collections.max(
            cluster.history().listed().stream()
                .collect(Collectors.groupingBy(each -> List.of(each.version(), each.timeMillis())))
                .values(),
            Comparator.comparingInt(List::size));
    assertThat(twins).hasSizeGreaterThan(1);

    cluster.run(0, "CALL keystone.dropCheckpoint('%s')".formatted(twins.getFirst().name()));
    cluster.runUntil(
        () -> cluster.history().checkpoints().stream().noneMatch(Checkpoint::isDropped));

    for (Checkpoint twin : twins) {
      Optional<RestorePoint> restorable =
          cluster.await(
              Fiber.submit(
                  operator,
                  () -> {
                    StoredHistory stored =
                        new StoredHistory(cluster.cluster.bucket().through(operator));
                    return stored.named(stored.clusters().getFirst(), twin.name());
                  }));
      assertThat(restorable.isEmpty()).as(twin.name()).isEqualTo(twin.equals(twins.getFirst()));
    }
    assertThat(asOf(twins.getLast().name(), GRAPH)).isEqualTo("[50, 1275, 50]");
  }

  @Test
  void badCallsAreRefusedAndChangeNothing() {
    cluster.run(0, "CALL keystone.checkpoint('c')");
    Map.of(
            "CALL keystone.checkpoint('c')",
            "already",
            "CALL keystone.checkpoint('')",
            "not empty",
            "CALL keystone.checkpoint('scheduled-1')",
            "does not begin",
            "CALL keystone.checkpoint('d', duration('P2D'))",
            "--erase-within",
            "CALL keystone.checkpoint('d', duration('PT-1S'))",
            "from a second",
            "MATCH (a:A {id: 1}) CALL keystone.checkpoint('d') YIELD name RETURN name",
            "before the transaction reads",
            "CALL keystone.dropCheckpoint('d')",
            "no checkpoint named",
            "CALL keystone.dropCheckpoint('"
                + cluster.history().scheduled().getFirst().name()
                + "')",
            "Restores need")
        .forEach((call, why) ->
            assertThatThrownBy(() -> cluster.run(0, call)).hasMessageContaining(why));
    assertThatThrownBy(() -> asOf(7L, GRAPH)).hasMessageContaining("must be the name");
    assertThat(cluster.history().listed()).hasSize(2);

    cluster.run(
        0, "UNWIND range(2, 12) AS i CALL keystone.checkpoint('c' + i) YIELD name RETURN count(*)");
    assertThatThrownBy(() -> cluster.run(0, "CALL keystone.checkpoint('d')"))
        .hasMessageContaining("at most 12");
  }

  @Test
  void anIdleClusterAddsNothingToItsArchive() {
    cluster.runUntil(() -> cluster.history().isArchiving());
    cluster.run(0, "CREATE (:A {id: 99})");
    cluster.simulation.runFor(Duration.ofSeconds(20));
    HistoryState before = cluster.history();
    cluster.run(0, GRAPH);
    cluster.simulation.runFor(Duration.ofSeconds(40));
    assertThat(before.archive().header()).isNotEmpty();
    assertThat(cluster.history()).isEqualTo(before);
  }

  private String inReadMode(String statement) {
    return cluster.await(
        cluster.start(
            1,
            new TransactionOptions(true, 0, Map.of()),
            transaction -> CalmCluster.autoCommit(transaction, statement, Map.of())));
  }

  private String asOf(Object checkpoint, String statement) {
    return asOf(Identity.ANONYMOUS, checkpoint, statement);
  }

  private String asOf(Identity identity, Object checkpoint, String statement) {
    TransactionOptions options =
        new TransactionOptions(
            false, TransactionOptions.DEFAULT_TIMEOUT, Map.of("asOf", checkpoint));
    return cluster.await(
        cluster.start(
            1,
            identity,
            options,
            transaction -> CalmCluster.autoCommit(transaction, statement, Map.of())));
  }
}
