package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import keystone.blob.Priority;
import keystone.node.replica.NodeSettings;
import keystone.sim.cluster.Machine;
import keystone.store.manifest.BucketLayout;
import keystone.wire.directory.ClusterImage;
import org.junit.jupiter.api.Test;

final class StagedObjectsTest {
  private final CalmCluster cluster = new CalmCluster(1);

  @Test
  void whatARestoreHasStagedStaysUntilNoRestoreCanUseIt() {
    ClusterImage image =
        cluster.administer(administration -> {
          administration.catalog();
          return administration.image();
        });
    String name =
        new BucketLayout(image.clusterId(), image.ownerRecord().ownerEpoch())
            .stagingPrefix(0, "source");
    cluster
        .cluster
        .bucket()
        .through(Runnable::run)
        .put(name, ByteBuffer.allocate(1), Priority.DURABILITY)
        .join();

    sweep();
    assertThat(cluster.cluster.bucket().names()).contains(name);

    cluster.run(0, "CREATE (:A)");
    sweep();
    assertThat(cluster.cluster.bucket().names()).doesNotContain(name);
  }

  /** A new primary sweeps. */
  private void sweep() {
    cluster.cluster.storage().forEach(Machine::losePower);
    cluster.cluster.storage().forEach(Machine::start);
    cluster.simulation.runFor(NodeSettings.tiny().deletionGrace().multipliedBy(40));
  }
}
