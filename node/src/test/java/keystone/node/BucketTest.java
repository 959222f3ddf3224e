package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.lease.Markers;
import keystone.node.SimCluster.Machine;
import keystone.node.replica.NodeSettings;
import keystone.wire.Address;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.OwnerRecord;
import keystone.wire.storage.NodeStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node writes and deletes only in a bucket that it has lately found to be its cluster's. */
final class BucketTest {
  private final MemoryBlobStore mistyped = new MemoryBlobStore(Runnable::run);

  @Test
  void aNodeWithTheWrongBucketStopsAndWritesNothingThere() {
    SimCluster cluster = new SimCluster(1, 3, 4);
    Ledger ledger = new Ledger(cluster);
    ledger.keepWriting(4);
    cluster.runFor(2_000);
    Machine wrong = cluster.primaryOf(0);
    wrong.bucket = mistyped;
    wrong.restart();
    cluster.runFor(3_000);

    assertThat(wrong.failure).hasMessageContaining("lacks this cluster's marker");
    assertThat(mistyped.names()).isEmpty();
    wrong.bucket = cluster.blobs;
    wrong.restart();
    ledger.stopWriting();
    ledger.checkAll();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aNewClusterTakesTheBucketThatMostOfItsStewardsHave(int odd) {
    SimCluster cluster =
        new SimCluster(
            2,
            3,
            4,
            NodeSettings.tiny(),
            machines -> {
              machines.get(odd).bucket = mistyped;
              machines.get(odd).restart();
            });
    Ledger ledger = new Ledger(cluster);
    ledger.keepWriting(4);
    cluster.runFor(4_000);
    ledger.stopWriting();

    Machine wrong = cluster.machines.get(odd);
    assertThat(wrong.failure).hasMessageContaining("lacks this cluster's marker");
    assertThat(mistyped.names()).allMatch(Markers::isMarkerOrVote);
    assertThat(cluster.objects()).isNotEmpty();
    wrong.bucket = cluster.blobs;
    wrong.restart();
    ledger.checkAll();
  }

  @Test
  void nodesThatStartDuringAnOutageServeAndFlushOnceItEnds() {
    SimCluster cluster = new SimCluster(3, 3, 2);
    Ledger ledger = new Ledger(cluster);
    ledger.write(3);
    for (Machine machine : cluster.machines) {
      machine.blobsReachable = false;
      machine.losePower();
    }
    cluster.machines.forEach(Machine::restart);
    cluster.runFor(10_000);
    ledger.write(3);
    assertThat(obstacle(cluster)).get(STRING).contains("yet to read the bucket's marker");

    cluster.machines.forEach(machine -> machine.blobsReachable = true);
    ledger.write(100);
    assertThat(cluster.objects()).isNotEmpty();
    assertThat(obstacle(cluster)).isEmpty();
    ledger.checkAll();
  }

  @Test
  void aClusterWhoseBucketALaterCopyHasUsedChangesNothingUntilItIsHandedOver() {
    SimCluster cluster = new SimCluster(4, 3, 2);
    Ledger ledger = new Ledger(cluster);
    ledger.write(200);
    cluster.machines.forEach(Machine::losePower);
    cluster.runFor(1_000);
    OwnerRecord ownerRecord = cluster.image().ownerRecord();
    markers(cluster).write(ownerRecord.renewed(ownerRecord.serial(), 77));
    // What the later copy has flushed looks like garbage of an earlier term.
    String theirs = cluster.objects().getFirst() + "-later";
    cluster.blobs.put(theirs, ByteBuffer.allocate(1), Priority.BACKGROUND);
    List<String> before = cluster.objects();

    cluster.machines.forEach(Machine::restart);
    ledger.keepWriting(2);
    cluster.runFor(15_000);
    assertThat(cluster.objects()).isEqualTo(before);
    assertThat(obstacle(cluster)).get(STRING).contains("later copy", "take-bucket");

    markers(cluster).write(ownerRecord.takenOver(1, 78));
    cluster.runFor(1_000);
    cluster.admin(new AdminCommand.TakeBucket(1, 78));
    cluster.runFor(15_000);
    assertThat(cluster.objects()).doesNotContain(theirs);
    assertThat(obstacle(cluster)).isEmpty();
    ledger.stopWriting();
    ledger.checkAll();
  }

  @Test
  void aNodeThatHasMissedRenewalsBlamesNoOtherCopy() {
    SimCluster cluster = new SimCluster(4, 4, 2);
    new Ledger(cluster).write(3);
    Machine node = cluster.machines.getLast();
    long serial = cluster.image().ownerRecord().serial();
    cluster.simulation.network().setTap((_, to, _) -> !to.equals(node.process.name()));
    long leaseMillis = NodeSettings.tiny().bucketLease().toMillis();
    for (long millis = 0; millis < 6 * leaseMillis; millis += 20) {
      if (millis >= 4 * leaseMillis) {
        cluster.simulation.network().setTap((_, _, _) -> true);
      }
      cluster.runFor(20);
      assertThat(cluster.bucketOf(node.node).trouble()).isEmpty();
    }
    assertThat(cluster.image().ownerRecord().serial()).isGreaterThan(serial + 2);
  }

  @Test
  void aClusterWhoseBucketIsHandedOverStopsAndStaysStopped() {
    SimCluster cluster = new SimCluster(5, 3, 2);
    new Ledger(cluster).keepWriting(4);
    cluster.runFor(5_000);
    OwnerRecord theirs =
        cluster.image().ownerRecord().locatedAt(List.of(new Address("copy", 1))).takenOver(1, 9);
    for (int attempt = 0; attempt < 2; attempt++) {
      markers(cluster).write(theirs);
      cluster.runFor(NodeSettings.tiny().bucketLease().toMillis());
    }
    List<String> before = cluster.objects();
    assertThat(cluster.machines).noneMatch(machine -> machine.process.isAlive());

    cluster.machines.forEach(Machine::restart);
    cluster.runFor(10_000);
    for (Machine machine : cluster.machines) {
      assertThat(machine.failure).hasMessageContainingAll("handed", "[copy:1]");
    }
    assertThat(cluster.objects()).isEqualTo(before);
  }

  @Test
  void aMarkerThatALateWriteHasSetBackIsMended() {
    SimCluster cluster = new SimCluster(6, 3, 2);
    cluster.runFor(1_000);
    OwnerRecord old = cluster.image().ownerRecord();
    cluster.runFor(5_000);
    assertThat(cluster.image().ownerRecord().serial()).isGreaterThan(old.serial() + 2);
    markers(cluster).write(old);
    cluster.runFor(2_000);

    assertThat(obstacle(cluster)).isEmpty();
    assertThat(markers(cluster).read().join().getFirst().orElseThrow().ownerRecord().serial())
        .isGreaterThanOrEqualTo(cluster.image().ownerRecord().serial() - 1);
    assertThat(cluster.objects()).isEmpty();
  }

  @Test
  void aMissingObjectIsReportedThoughNoReadNeedsItUntilItIsBack() {
    SimCluster cluster = new SimCluster(7, 3, 1);
    new Ledger(cluster).write(100);
    cluster.runFor(10_000);
    StorageNode primary = cluster.primaryOf(0).node;
    assertThat(cluster.bucketOf(primary).missingObjects()).isZero();
    String name = cluster.objects().getFirst();
    int size = (int) cluster.blobs.list(name).join().getFirst().sizeBytes();
    byte[] content = cluster.blobs.get(name, 0, size, Urgency.BACKGROUND).join();

    cluster.blobs.delete(name);
    cluster.runFor(10_000);
    assertThat(cluster.bucketOf(primary)).isEqualTo(new NodeStatus.Bucket(true, "", 1, name));
    assertThat(cluster.simulation.await(primary.obstacle(), SimCluster.PATIENCE))
        .contains("the bucket lacks " + name);

    cluster.blobs.put(name, ByteBuffer.wrap(content), Priority.BACKGROUND);
    cluster.runFor(5_000);
    assertThat(cluster.bucketOf(primary).trouble()).isEmpty();
  }

  private static Optional<String> obstacle(SimCluster cluster) {
    return cluster.simulation.await(
        cluster.machines.getFirst().node.obstacle(), SimCluster.PATIENCE);
  }

  private static Markers markers(SimCluster cluster) {
    return new Markers(cluster.blobs, cluster.image().clusterId());
  }
}
