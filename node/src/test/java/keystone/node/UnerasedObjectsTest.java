package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Objects that nothing will ever name, and that outlast a round of erasure (C6, F4). */
@Tag("known-issue")
final class UnerasedObjectsTest {
  private final SimCluster cluster = new SimCluster(1, 3, 2);
  private final TestClient client = cluster.newClient();
  private final BucketLayout layout = new BucketLayout(cluster.image().clusterId(), 0);

  @Test
  void anUnansweredUploadIsDeletedAgainThoughItsNodeHasRestarted() {
    String name = put(layout.jobPrefix(0, 1, 1, 7) + "0.seg");
    restartWithGuards().forEach(guard -> guard.unanswered(name));
    cluster.runFor(1_000);
    cluster.machines.forEach(SimCluster.Machine::restart);
    cluster.settle();
    erase();
    assertThat(cluster.objects()).isEmpty();

    // No sweep is still under way by then.
    cluster.runFor(10_000);
    put(name);
    cluster.runFor(10_000);

    List<String> left = cluster.objects();
    assertThat(left).isSubsetOf(name);
    erase();
    assertThat(cluster.objects()).as("after the next round").isEmpty();
    assumeTrue(left.isEmpty(), "Known issue: a restart forgets an upload that may still arrive");
  }

  @Test
  void aFormerHoldersImportGoesThoughItsSessionsNumberIsLiveHere() {
    TestClient namesake = cluster.newClient();
    long session = namesake.await(namesake.version()).session();
    String name = put(layout.uploadPrefix(session, 1, 7) + "0.seg");
    new Markers(cluster.blobs, layout.clusterId()).write(cluster.image().claim().takenOver(1, 9));
    cluster.admin(new AdminCommand.TakeBucket(1, 9));

    erase();

    List<String> left = cluster.objects();
    assertThat(left).isSubsetOf(name);
    namesake.process.kill();
    cluster.runFor(10_000);
    erase();
    assertThat(cluster.objects()).as("once the session has ended").isEmpty();
    assumeTrue(left.isEmpty(), "Known issue: a live session shields a former holder's import");
  }

  /** Returns what the nodes' stores would tell of an upload that got no answer. */
  private List<WriteGuard> restartWithGuards() {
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
    assertThat(guards).isNotEmpty();
    return List.copyOf(guards);
  }

  private String put(String name) {
    cluster.blobs.put(name, ByteBuffer.allocate(1), Priority.BACKGROUND);
    return name;
  }

  private void erase() {
    ErasurePoll poll =
        new ErasurePoll(
            client.process, cluster::image, client.await(client.version()).version(), Set.of());
    client.await(
        Fiber.submit(
            client.process,
            () -> {
              poll.run(_ -> {});
              return true;
            }));
  }
}
