package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keystone.blob.Priority;
import keystone.blob.WriteGuard;
import keystone.node.upkeep.ErasurePoll;
import keystone.runtime.Fiber;
import keystone.store.manifest.BucketLayout;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasure deletes the objects that nothing will ever name, and only those (C6, F4). */
final class OrphanTest {
  private final SimCluster cluster = new SimCluster(1, 3, 2);
  private final TestClient client = cluster.newClient();
  private final BucketLayout layout = new BucketLayout(cluster.image().clusterId(), 0);

  @Test
  void anUploadThatFollowsItsSessionsSweepGoesButALiveSessionsStays() {
    TestClient importer = cluster.newClient();
    long ended = importer.await(importer.version()).session();
    importer.process.kill();
    cluster.runFor(10_000);
    put(layout.uploadPrefix(ended, 1, 7) + "0.seg");
    String live =
        put(layout.uploadPrefix(client.await(client.version()).session(), 1, 7) + "0.seg");
    String future = put(layout.uploadPrefix(1_000, 1, 7) + "0.seg");

    erase();

    assertThat(cluster.objects()).containsExactlyInAnyOrder(live, future);
  }

  @Test
  void whatTheFormerHolderOfTheBucketWroteLaterGoes() {
    put(layout.jobPrefix(0, 99, 1, 7) + "0.seg");
    put(layout.uploadPrefix(1_000, 1, 7) + "0.seg");
    cluster.takeBucket();
    String successors =
        put(new BucketLayout(layout.clusterId(), 1).jobPrefix(0, 99, 1, 7) + "0.seg");

    erase();

    assertThat(cluster.objects()).containsExactly(successors);
  }

  @Test
  void anObjectThatAnUnansweredUploadBringsBackIsDeletedAgain() {
    List<WriteGuard> guards = restartWithGuards();
    String name = put(layout.jobPrefix(0, 1, 1, 7) + "0.seg");
    guards.forEach(guard -> guard.unanswered(name));
    assertThat(erase().mayReturn()).isEqualTo(1);
    assertThat(cluster.objects()).isEmpty();

    // No sweep is still under way by then.
    cluster.runFor(10_000);
    put(name);
    cluster.runFor(3_000);

    assertThat(cluster.objects()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItIsAfterItsNodeHasRestartedOrLostTheLead(boolean restarted) {
    List<WriteGuard> guards = restartWithGuards();
    cluster.settle();
    String name = put(layout.jobPrefix(0, 1, 1, 7) + "0.seg");
    SimCluster.Machine uploader = cluster.primaryOf(0);
    guards.get(cluster.machines.indexOf(uploader)).unanswered(name);
    cluster.runFor(1_000);
    if (restarted) {
      cluster.machines.forEach(SimCluster.Machine::restart);
    } else {
      cluster.addMachine();
      cluster.runFor(1_000);
      cluster.admin(new AdminCommand.Drain(uploader.name, true));
      cluster.simulation.runUntil(
          () -> !cluster.primaryOf(0).equals(uploader), SimCluster.PATIENCE);
    }
    cluster.settle();
    assertThat(erase().youngTerms()).isPositive();
    assertThat(cluster.objects()).isEmpty();

    cluster.runFor(10_000);
    put(name);
    cluster.runFor(10_000);

    assertThat(cluster.objects()).isEmpty();
  }

  @Test
  void ifItsNodeRestartsAfterTheErasureItGoesOnceNoneCanArriveAnyMore() {
    erase();
    cluster.machines.forEach(SimCluster.Machine::restart);
    cluster.runFor(50_000);
    put(layout.jobPrefix(0, 1, 1, 7) + "0.seg");
    cluster.runFor(20_000);

    assertThat(cluster.objects()).isEmpty();
    cluster.runFor(60_000);
    assertThat(erase().youngTerms()).isZero();
  }

  @Test
  void aFormerHoldersImportGoesThoughItsSessionsNumberIsLiveHere() {
    put(layout.uploadPrefix(client.await(client.version()).session(), 1, 7) + "0.seg");
    cluster.takeBucket();

    erase();

    assertThat(cluster.objects()).isEmpty();
  }

  @Test
  void anImportThatBeganBeforeTheHandOverKeepsItsUploadsUntilItEnds() {
    TestClient importer = cluster.newClient();
    importer.submit(new SessionCommand.CloseFence(new int[0], new int[0]));
    String name =
        put(layout.uploadPrefix(importer.await(importer.version()).session(), 1, 7) + "0.seg");
    cluster.takeBucket();

    CompletableFuture<ErasurePoll> erasure = startErasure();
    cluster.runFor(20_000);
    assertThat(cluster.objects()).containsExactly(name);
    assertThat(erasure).isNotDone();

    importer.close();
    client.await(erasure);
    assertThat(cluster.objects()).isEmpty();
  }

  /** Returns, by machine, what its store would tell of an upload that got no answer. */
  private List<WriteGuard> restartWithGuards() {
    List<WriteGuard> guards = new ArrayList<>();
    for (SimCluster.Machine machine : cluster.machines) {
      machine.blobLayers =
          (store, _) ->
              new Origin(store) {
                @Override
                public void guardWrites(WriteGuard guard) {
                  guards.add(guard);
                }
              };
      machine.restart();
    }
    return List.copyOf(guards);
  }

  private String put(String name) {
    cluster.blobs.put(name, ByteBuffer.allocate(1), Priority.BACKGROUND);
    return name;
  }

  private ErasurePoll erase() {
    return client.await(startErasure());
  }

  private CompletableFuture<ErasurePoll> startErasure() {
    ErasurePoll poll =
        new ErasurePoll(
            client.process, cluster::image, client.await(client.version()).version(), Set.of());
    return Fiber.submit(
        client.process,
        () -> {
          poll.run(_ -> {});
          return poll;
        });
  }
}
