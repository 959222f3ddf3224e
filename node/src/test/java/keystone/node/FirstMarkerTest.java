package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import keystone.node.replica.NodeSettings;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.PartitionRequest;
import org.junit.jupiter.api.Test;

/**
 * A lease renewer's reading of several endpoints straddles the recording of the first marker (B3).
 */
final class FirstMarkerTest {
  private final BitSet pausedForReader = new BitSet();
  private final BitSet pausedForOthers = new BitSet();

  @Test
  void theOwnerRecordIsNotRenewedPastItsMarkers() {
    pausedForReader.set(SpreadBucket.ENDPOINTS - 1);
    SimCluster cluster =
        new SimCluster(
            1,
            3,
            1,
            NodeSettings.withMemory(16 << 20),
            machines ->
                machines.forEach(machine -> {
                  BitSet paused =
                      machine.equals(machines.getLast()) ? pausedForReader : pausedForOthers;
                  machine.blobLayers = (store, loop) -> new SpreadBucket(store, loop, paused);
                  machine.restart();
                }));
    cluster
        .simulation
        .network()
        .setTap((_, _, sent) ->
            !(sent instanceof Heartbeat heartbeat
                && heartbeat.requests().stream()
                    .anyMatch(PartitionRequest.RenewOwnerRecord.class::isInstance)));
    // The reader's first reading times out, and its second finds the marker.
    cluster.runFor(6_000);
    cluster.simulation.network().setTap((_, _, _) -> true);
    cluster.simulation.runUntil(
        () -> cluster.image().ownerRecord().serial() == 1, SimCluster.PATIENCE);
    pausedForOthers.set(0, SpreadBucket.ENDPOINTS);
    cluster.runFor(200);
    // That reading ends, and no later one does.
    pausedForReader.flip(0, SpreadBucket.ENDPOINTS);
    cluster.runFor(5_000);
    pausedForReader.clear();
    pausedForOthers.clear();
    cluster.runFor(10_000);

    assertThat(cluster.machines).allMatch(machine -> cluster.bucketOf(machine.node).proven());
  }
}
