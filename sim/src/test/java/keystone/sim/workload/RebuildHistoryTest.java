package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import keystone.blob.Priority;
import keystone.blob.lease.Markers;
import keystone.model.catalog.CutoffLog;
import keystone.node.history.Rebuild;
import keystone.node.replica.NodeSettings;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;
import keystone.sim.cluster.Statements;
import keystone.store.history.HistoryLayout;
import keystone.wire.Message;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.OwnerRecord;
import keystone.wire.history.Epoch;
import keystone.wire.history.EpochLinks;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryRequest;
import keystone.wire.history.Lineage;
import keystone.wire.history.ShardOrder;
import keystone.wire.storage.PinnedManifests;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checkpoints are taken, and the bucket is taken over, around a rebuild (Q3, Q5). */
final class RebuildHistoryTest extends RebuildFixture {
  private static final String ADD = "UNWIND range(%d, %d) AS id CREATE (:A {id: id, u: id})";

  @Test
  void aCheckpointFromDuringARebuildIsDroppedByItsLastStep() {
    takeCheckpointDuringRebuild((from, message) ->
        from.equals("operator")
            && message instanceof HistoryRequest request
            && request.command() instanceof HistoryCommand.Drop);
  }

  @Test
  @Tag("first-level")
  void oneThatAKilledCommandLeavesMissesNoUniqueValue() {
    String missed = "MATCH (a:A) OPTIONAL MATCH (b:A {u: a.id}) RETURN count(a) - count(b)";
    String edgesMissed =
        "MATCH ()-[e:F]->() WITH e.n AS n OPTIONAL MATCH ()-[f:F {n: n}]->() RETURN count(n) - count(f)";
    run("CREATE CONSTRAINT n FOR ()-[f:F]-() REQUIRE f.n IS UNIQUE");
    simulation.runFor(Duration.ofSeconds(5));
    isLost = (_, message) -> message instanceof ShardOrder;
    run(ADD.formatted(40, 99));
    run("MATCH (a:A) CREATE (a)-[:F {n: a.id}]->(a)");
    loseDisks(victims);
    isLost = (_, _) -> false;
    Rebuild rebuild = newRebuild();
    Rebuild.Plan plan = await(rebuild::plan).orElseThrow();
    await(() -> Fiber.await(directory().apply(new HistoryCommand.Take("during", 600))));
    // A plan that the proxy has made under the checkpoint's catalog must not serve there.
    run("EXPLAIN " + missed);
    isLost =
        (from, message) ->
            from.equals("operator")
                && message instanceof HistoryRequest request
                && request.command() instanceof HistoryCommand.Drop;
    var _ =
        Fiber.submit(
            operator,
            () -> {
              rebuild.apply(plan);
              return true;
            });
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(runAt("during", missed)).isEqualTo("[0]");
    assertThat(runAt("during", edgesMissed)).isEqualTo("[0]");
    assertThat(runAt("during", "MATCH (a:A) USING INDEX a:A(u) WHERE a.u = 7 RETURN a.id"))
        .isEqualTo("[7]");
    assertThat(runAt("during", "SHOW CONSTRAINTS YIELD name WHERE name = 'u'")).isEqualTo("[u]");
  }

  @Test
  void aTransactionFromDuringARebuildMissesNoUniqueValue() {
    isLost = (_, message) -> message instanceof ShardOrder;
    run(ADD.formatted(40, 99));
    loseDisks(victims);
    isLost = (_, _) -> false;
    Rebuild rebuild = newRebuild();
    Rebuild.Plan plan = await(rebuild::plan).orElseThrow();
    CompletableFuture<Boolean> rebuilt = new CompletableFuture<>();
    Statements proxy = proxies.getFirst();
    var missed =
        Fiber.submit(
            proxy.process(),
            () -> {
              try (Transaction open = proxy.database().begin(TransactionOptions.DEFAULT)) {
                var _ = CalmCluster.step(open, "RETURN 1", Map.of());
                Fiber.await(rebuilt);
                return CalmCluster.step(
                    open,
                    "MATCH (a:A) OPTIONAL MATCH (b:A {u: a.id}) RETURN count(a) - count(b)",
                    Map.of());
              }
            });
    simulation.runFor(Duration.ofMillis(200));
    apply(rebuild, plan);
    simulation.schedule(0, () -> rebuilt.complete(true));

    assertThat(simulation.await(missed, LIMIT)).isEqualTo("[0]");
  }

  @Test
  void theBucketMayBeTakenOverAfterTheLoss() {
    Set<Object> before = edges();
    loseDisks(victims);
    takeBucket();
    rebuild();

    assertThat(edges()).isEqualTo(before);
  }

  @Test
  void orJustBeforeIt() {
    isLost = (_, message) -> message instanceof PinnedManifests.Request;
    takeBucket();
    run(ADD.formatted(40, 69));
    simulation.runFor(Duration.ofSeconds(5));
    Set<Object> before = rows(ROWS);
    loseDisks(victims);
    rebuild();

    assertThat(rows(ROWS)).isEqualTo(before);
  }

  @Test
  void whatTheFormerOwnerWentOnToArchiveIsNotReplayed() {
    Set<Object> before = edges();
    loseDisks(victims);
    HistoryLayout former = new HistoryLayout(observer.image().clusterId(), 0);
    long frontier = await(() -> Fiber.await(directory().look())).state().archive().frontier();
    assertThat(frontier).isPositive();
    Epoch foreign =
        new Epoch(
            observer.image().level(),
            frontier,
            frontier + 1_000,
            0,
            0,
            "",
            null,
            List.of(),
            EpochLinks.NONE,
            CutoffLog.EMPTY,
            Lineage.UNKNOWN);
    // It cannot be decoded, so a rebuild that takes it fails.
    simulation.await(
        blobs().put(former.epoch(foreign, 0, 1, 1), ByteBuffer.allocate(1), Priority.BACKGROUND),
        LIMIT);
    takeBucket();
    rebuild();

    assertThat(edges()).isEqualTo(before);
  }

  private void takeCheckpointDuringRebuild(BiPredicate<String, Message> lost) {
    loseDisks(victims);
    Rebuild rebuild = newRebuild();
    Rebuild.Plan plan = await(rebuild::plan).orElseThrow();
    await(() -> Fiber.await(directory().apply(new HistoryCommand.Take("during", 600))));
    isLost = lost;
    apply(rebuild, plan);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(run("CALL keystone.checkpoints() YIELD name"))
        .contains("early")
        .doesNotContain("during");
  }

  private String runAt(String checkpoint, String statement) {
    Statements proxy = proxies.getFirst();
    TransactionOptions asOf = new TransactionOptions(true, 0, Map.of("asOf", checkpoint));
    return simulation.await(
        Fiber.submit(
            proxy.process(),
            () -> {
              try (Transaction open = proxy.database().begin(asOf)) {
                return CalmCluster.autoCommit(open, statement, Map.of());
              }
            }),
        LIMIT);
  }

  private void takeBucket() {
    Markers markers = new Markers(blobs(), observer.image().clusterId());
    Supplier<OwnerRecord> next = () -> observer.image().ownerRecord().takenOver(1, 7);
    do {
      simulation.await(markers.write(next.get()), LIMIT);
      simulation.runFor(NodeSettings.tiny().bucketLease());
    } while (!simulation.await(markers.judge(next.get()), LIMIT).permitsWrites());
    cluster.order(new AdminCommand.TakeBucket(1, 7));
    simulation.runUntil(() -> observer.image().ownerRecord().ownerEpoch() == 1, LIMIT);
    simulation.runFor(Duration.ofSeconds(10));
  }
}
