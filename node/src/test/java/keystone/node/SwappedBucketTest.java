package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.blob.MemoryBlobStore;
import keystone.blob.lease.Markers;
import keystone.store.manifest.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The endpoint comes back with another bucket while the nodes run, and later with the real one. */
final class SwappedBucketTest {
  private final SimCluster cluster = new SimCluster(1, 3, 4);
  private final Ledger ledger = new Ledger(cluster);
  private final MemoryBlobStore bucket = cluster.blobs;

  @ParameterizedTest
  @ValueSource(ints = {20, 100, 3_000})
  void nothingThatWentToAnEmptyBucketIsCutFromTheLogs(int millis) {
    ledger.keepWriting(16);
    cluster.runFor(1_000);
    for (int round = 0; round < 10; round++) {
      MemoryBlobStore real = swapTo(Buckets.empty());
      cluster.runFor(millis);
      swapTo(real);
      assertEveryManifestIsWhole();
      cluster.runFor(500);
    }
    ledger.stopWriting();
    ledger.checkAll();

    assertEveryManifestIsWhole();
  }

  @Test
  void anOldCopyIsNeitherMendedNorFlushedTo() {
    cluster.runFor(1_000);
    MemoryBlobStore old = Buckets.copyOf(bucket);
    cluster.runFor(5_000);

    swapTo(old);
    cluster.runFor(2_000);
    ledger.write(40);

    assertThat(bucket.names()).containsExactlyElementsOf(old.names());
    assertThat(troubleOf(cluster.machines.getFirst())).contains("old copy");
  }

  @Test
  void aCopyWithAGoodMarkerShowsByTheUploadsThatItLacks() {
    cluster.runFor(1_000);
    ledger.keepWriting(16);
    cluster.runFor(1_000);
    MemoryBlobStore young = markersOnly();

    MemoryBlobStore real = swapTo(young);
    cluster.runFor(3_000);
    assertThat(troubleOf(cluster.primaryOf(0))).contains("may be an old copy");
    swapTo(real);
    ledger.stopWriting();
    ledger.checkAll();

    assertEveryManifestIsWhole();
  }

  @Test
  void nodesThatStartBesideSuchACopyRefuseItUntilItIsHandedOver() {
    ledger.write(200);
    cluster.runFor(5_000);
    cluster.machines.forEach(SimCluster.Machine::losePower);
    MemoryBlobStore young = markersOnly();
    swapTo(young);

    cluster.machines.forEach(SimCluster.Machine::restart);
    cluster.runFor(5_000);
    for (SimCluster.Machine machine : cluster.machines) {
      assertThat(cluster.bucketOf(machine.node).proven()).isFalse();
      assertThat(troubleOf(machine)).contains("may be an old copy");
    }

    cluster.takeBucket();
    cluster.runFor(2_000);
    assertThat(cluster.bucketOf(cluster.primaryOf(0).node).proven()).isTrue();
  }

  private String troubleOf(SimCluster.Machine machine) {
    return cluster.bucketOf(machine.node).trouble().orElse("");
  }

  private void assertEveryManifestIsWhole() {
    for (int partition = 0; partition < 4; partition++) {
      Manifest manifest =
          cluster.primaryOf(partition).node.replicas().get(partition).heldCopy().latestManifest();
      assertThat(cluster.objects()).containsAll(manifest.objectNames()).isNotEmpty();
    }
  }

  /** A copy with the markers and upload barriers, and no data. */
  private MemoryBlobStore markersOnly() {
    return Buckets.copy(bucket, Buckets.empty(), Markers::isMarkerOrVote);
  }

  /** Returns what the bucket held. */
  private MemoryBlobStore swapTo(MemoryBlobStore next) {
    return Buckets.swap(bucket, next);
  }
}
