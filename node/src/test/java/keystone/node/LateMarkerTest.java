package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.blob.lease.Markers;
import keystone.wire.Address;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.OwnerRecord;
import org.junit.jupiter.api.Test;

/** A lease renewer's write of the marker lands after a hand-over, and undoes nothing (B5). */
final class LateMarkerTest {
  private final SimCluster cluster = new SimCluster(1, 3, 2);
  private final Markers markers = new Markers(cluster.blobs, cluster.image().clusterId());

  @Test
  void theFormerHolderStopsAllTheSame() {
    cluster.runFor(1_000);
    OwnerRecord own = cluster.image().ownerRecord();
    markers.write(own.locatedAt(List.of(new Address("copy", 1))).takenOver(1, 9));
    markers.write(own);
    cluster.runFor(2_000);

    assertThat(cluster.machines)
        .allSatisfy(machine -> assertThat(machine.failure).hasMessageContaining("handed"));
  }

  @Test
  void theNewHolderMendsTheMarker() {
    cluster.runFor(1_000);
    OwnerRecord former = cluster.image().ownerRecord();
    markers.write(former.takenOver(1, 9));
    cluster.admin(new AdminCommand.TakeBucket(1, 9));
    cluster.runFor(2_000);

    markers.write(former);
    cluster.runFor(2_000);

    assertThat(markers.read().join().getFirst().orElseThrow().ownerRecord().ownerEpoch())
        .isEqualTo(1);
    assertThat(cluster.bucketOf(cluster.primaryOf(0).node).proven()).isTrue();
  }
}
