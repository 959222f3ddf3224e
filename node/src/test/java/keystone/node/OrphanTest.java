package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.blob.WriteGuard;
import keystone.blob.claim.Markers;
import keystone.node.upkeep.ErasurePoll;
import keystone.runtime.Fiber;
import keystone.store.manifest.BucketLayout;
import keystone.wire.directory.AdminCommand;
import org.junit.jupiter.api.Test;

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
    new Markers(cluster.blobs, layout.clusterId()).write(cluster.image().claim().takenOver(1, 9));
    cluster.admin(new AdminCommand.TakeBucket(1, 9));
    String successors =
        put(new BucketLayout(layout.clusterId(), 1).jobPrefix(0, 99, 1, 7) + "0.seg");

    erase();

    assertThat(cluster.objects()).containsExactly(successors);
  }

  @Test
  void anObjectThatAnUnansweredUploadBringsBackIsDeletedAgain() {
    List<WriteGuard> guards = new ArrayList<>();
    for (SimCluster.Machine machine : cluster.machines) {
      machine.blobLayers =
          (store, _) ->
              new ForwardingBlobStore(store) {
                @Override
                public BlobStore origin() {
                  return this;
                }

                @Override
                public void guardWrites(WriteGuard guard) {
                  guards.add(guard);
                }
              };
      machine.restart();
    }
    String name = put(layout.jobPrefix(0, 1, 1, 7) + "0.seg");
    List.copyOf(guards).forEach(guard -> guard.unanswered(name));
    assertThat(erase()).isEqualTo(1);
    assertThat(cluster.objects()).isEmpty();

    // No sweep is still under way by then.
    cluster.runFor(10_000);
    put(name);
    cluster.runFor(3_000);

    assertThat(cluster.objects()).isEmpty();
  }

  private String put(String name) {
    cluster.blobs.put(name, ByteBuffer.allocate(1), Priority.BACKGROUND);
    return name;
  }

  private int erase() {
    ErasurePoll poll =
        new ErasurePoll(
            client.process, cluster::image, client.await(client.version()).version(), Set.of());
    return client.await(
        Fiber.submit(
            client.process,
            () -> {
              poll.run(_ -> {});
              return poll.mayReturn();
            }));
  }
}
