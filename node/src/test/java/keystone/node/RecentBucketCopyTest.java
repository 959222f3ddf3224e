package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.blob.MemoryBlobStore;
import keystone.blob.lease.Barriers;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.NodeUpdate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The endpoint gets a copy of the bucket that has a good marker, and lacks only the latest flush of
 * one partition. The nodes that do not hold that partition must refuse it too (B2), even if it was
 * made object by object, and has caught that flush's upload barrier.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class RecentBucketCopyTest {
  private final DistantPartitions two = new DistantPartitions();
  private final SimCluster cluster = two.cluster;
  private final List<SimCluster.Machine> holders = two.holders;
  private final boolean copyHasTheBarrier;

  RecentBucketCopyTest(boolean copyHasTheBarrier) {
    this.copyHasTheBarrier = copyHasTheBarrier;
  }

  @Test
  void runningNodesFlushNothingIntoIt() {
    MemoryBlobStore real = two.swapTo(copyThenFlush());
    two.fillLog(two.other);
    cluster.runFor(30_000);

    two.swapTo(real);
    two.assertTheBucketIsWholeAndInUse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 15_000})
  void norDoNodesThatStartBesideItEvenLongBeforeThatPartitions(int headStartMillis) {
    MemoryBlobStore real = two.cutPowerAndSwapTo(copyThenFlush());
    two.restartAllBut(holders);
    two.fillLog(two.other);
    cluster.runFor(headStartMillis);
    holders.forEach(SimCluster.Machine::restart);
    cluster.runFor(30_000);

    two.swapTo(real);
    two.assertTheBucketIsWholeAndInUse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOnceThoseWhoKnowBetterCanNoLongerBeHeard(boolean holdersDie) {
    MemoryBlobStore real = two.swapTo(copyThenFlush());
    two.fillLog(two.other);
    cluster.runFor(5_000);
    if (holdersDie) {
      holders.forEach(SimCluster.Machine::losePower);
    } else {
      cluster.simulation.network().setTap((_, _, sent) -> !(sent instanceof NodeUpdate));
    }
    cluster.runFor(30_000);
    assertThat(real.names()).containsAll(two.neededObjects());

    cluster.simulation.network().setTap((_, _, _) -> true);
    two.swapTo(real);
    holders.forEach(SimCluster.Machine::restart);
    cluster.runFor(10_000);
    assertThat(cluster.objects()).containsAll(two.neededObjects()).hasSizeGreaterThan(1);
  }

  @Test
  void norIfOneOfThatPartitionsNodesIsBackWithAnEmptyFolder() {
    two.cutPowerAndSwapTo(copyThenFlush());
    holders.getLast().disk = cluster.simulation.newDisk();
    two.restartAllBut(holders.subList(0, 2));
    two.fillLog(two.other);
    cluster.runFor(10_000);

    assertThat(cluster.objects()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1_400})
  void norIfThatPartitionsPrimaryDiedJustBeforeItsBackups(int phaseMillis) {
    cluster.runFor(phaseMillis);
    MemoryBlobStore copy = copyThenFlush();
    holders.getFirst().losePower();
    cluster.simulation.runUntil(
        () -> !cluster.image().isAlive(two.first.primary()), SimCluster.PATIENCE);
    cluster.runFor(60);
    two.cutPowerAndSwapTo(copy);
    two.restartAllBut(holders);
    two.fillLog(two.other);
    cluster.runFor(10_000);

    assertThat(cluster.objects()).isEmpty();
  }

  /** The leader has logged nothing of that flush, as after an upgrade. */
  @Test
  void norHasAnyAProofBeforeEachLiveNodeHasNamedItsObjects() {
    cluster.simulation.network().setTap((_, _, sent) -> !namesObjects(sent));
    MemoryBlobStore copy = two.copyThenFlush();
    cluster.runFor(50);
    two.cutPowerAndSwapTo(asMade(copy));
    cluster.machines.forEach(SimCluster.Machine::restart);
    cluster.simulation.runUntil(
        () -> cluster.image().nodes().stream().allMatch(node -> node.alive()), SimCluster.PATIENCE);

    SimCluster.Machine stranger = cluster.machineOf(two.other.primary());
    int looks = 0;
    for (; cluster.image().node(two.first.primary().node()).alive(); looks++) {
      assertThat(cluster.bucketOf(stranger.node).proven()).isFalse();
      cluster.runFor(10);
    }
    assertThat(looks).isGreaterThan(10);
  }

  @Test
  void besideTheRealBucketTheyFlushThoughThatPartitionStaysDown() {
    copyThenFlush();
    cluster.machines.forEach(SimCluster.Machine::losePower);
    cluster.runFor(1_000);
    two.restartAllBut(holders);
    two.fillLog(two.other);
    cluster.runFor(5_000);

    assertThat(two.neededObjects()).hasSize(2);
  }

  /** Nothing tells such a copy from the bucket, so the cluster moves there, and only once. */
  @Test
  void aCopyThatLacksNothingBecomesTheBucket() {
    copyThenFlush();
    MemoryBlobStore former = Buckets.copyOf(cluster.blobs);
    two.fillLog(two.other);
    cluster.runFor(1_000);

    MemoryBlobStore adopted = two.swapTo(asMade(former));
    two.fillLog(two.first);
    cluster.runFor(30_000);

    two.swapTo(adopted);
    two.assertTheBucketIsWholeAndInUse();
  }

  /** Every node has heard of the flush by then. */
  private MemoryBlobStore copyThenFlush() {
    MemoryBlobStore copy = two.copyThenFlush();
    cluster.runFor(400);
    return asMade(copy);
  }

  private MemoryBlobStore asMade(MemoryBlobStore copy) {
    return Buckets.copy(cluster.blobs, copy, name -> copyHasTheBarrier && Barriers.isBarrier(name));
  }

  private static boolean namesObjects(Object sent) {
    return sent instanceof Heartbeat beat
        && beat.bucket().newest() != null
        && !beat.bucket().newest().isEmpty();
  }
}
