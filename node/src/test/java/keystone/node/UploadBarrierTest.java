package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import keystone.blob.Endpoint;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.lease.Barriers;
import keystone.node.replica.NodeSettings;
import keystone.wire.directory.BarrierReply;
import keystone.wire.directory.BarrierRequest;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.NodeUpdate;
import keystone.wire.directory.Placement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However a copy and the bucket take turns at the endpoint, one of them stays whole (B8). */
final class UploadBarrierTest {
  private final DistantPartitions two = new DistantPartitions();
  private final SimCluster cluster = two.cluster;

  @Test
  void nobodyFlushesIntoACopyThatTakesOverBeforeTheyHearOfAFlushThatItLacks() {
    MemoryBlobStore real = two.swapTo(two.copyThenFlush());
    List<String> holders = two.holders.stream().map(machine -> machine.name).toList();
    cluster
        .simulation
        .network()
        .setTap((from, _, sent) -> !(holders.contains(from) && sent instanceof Heartbeat));
    two.fillLog(two.other);
    cluster.runFor(300);
    cluster.simulation.network().setTap((_, _, _) -> true);
    cluster.runFor(30_000);

    two.swapTo(real);
    two.assertTheBucketIsWholeAndInUse();
  }

  static IntStream stepsMillis() {
    return IntStream.of(5, 10, 15, 20, 30, 45, 70, 110);
  }

  /** All nodes flush at once, so the copy and the swaps fall at every stage of some flush. */
  @ParameterizedTest
  @MethodSource("stepsMillis")
  void norDoTheyWhileAllFlush(int stepMillis) {
    cluster.runFor(1_000);
    for (int round = 0; round < 6; round++) {
      cluster.image().placements().forEach(two::fillLog);
      cluster.runFor((long) round * stepMillis);
      MemoryBlobStore away = Buckets.copyOf(cluster.blobs);
      for (int swap = 0; swap < 2; swap++) {
        cluster.runFor(stepMillis);
        away = two.swapTo(away);
        cluster.runFor(swap * 300L);
      }
      if (!isWholeAndAccepted()) {
        two.swapTo(away);
        assertThat(isWholeAndAccepted()).as("round %d", round).isTrue();
      }
    }
  }

  /**
   * The directory must not take both, though each writer has found the upload barrier before its
   * own.
   */
  @Test
  void norIfTwoWriteTheNextBarrierInDifferentBuckets() {
    MemoryBlobStore copy = two.copyThenFlush();
    cluster.runFor(1_000);
    Buckets.copy(cluster.blobs, copy, _ -> true);
    cluster
        .simulation
        .network()
        .setTap((_, _, sent) -> !(sent instanceof BarrierRequest ask && ask.written() != null));
    two.fillLog(two.first);
    cluster.runFor(1_000);
    MemoryBlobStore away = two.swapTo(copy);
    two.fillLog(two.other);
    cluster.runFor(1_000);
    cluster.simulation.network().setTap((_, _, _) -> true);

    if (!isWholeAndAccepted()) {
      two.swapTo(away);
      assertThat(isWholeAndAccepted()).isTrue();
    }
  }

  @Test
  void aBarrierDoesNotServeWhatWasUploadedAfterIt() {
    cluster.runFor(1_000);
    cluster
        .simulation
        .network()
        .setTap((_, _, sent) -> !(sent instanceof BarrierRequest ask && ask.written() != null));
    two.fillLog(two.first);
    cluster.simulation.runUntil(() -> !barriers().isEmpty(), SimCluster.PATIENCE);
    cluster.runFor(30);
    MemoryBlobStore copy = Buckets.copyOf(cluster.blobs);
    two.fillLog(two.other);
    cluster.simulation.runUntil(() -> cluster.objects().size() == 2, SimCluster.PATIENCE);
    cluster.runFor(10);
    cluster.simulation.network().setTap((_, _, _) -> true);
    cluster.simulation.runUntil(() -> two.neededObjects().size() == 2, SimCluster.PATIENCE);

    assertThat(copy.names()).doesNotContain(latestBarrier());
  }

  @Test
  void norIfAnUploadAndItsBarrierLieInDifferentBuckets() {
    MemoryBlobStore copy = two.copyThenFlush();
    cluster.runFor(1_000);
    Buckets.copy(cluster.blobs, copy, _ -> true);
    String uploader = cluster.machineOf(two.other.primary()).name;
    two.fillLog(two.other);
    cluster.simulation.runUntil(() -> cluster.objects().size() == 2, SimCluster.PATIENCE);
    cluster.simulation.network().setTap((_, to, sent) -> !to.equals(uploader) || !isNews(sent));
    cluster.runFor(10);
    MemoryBlobStore real = two.swapTo(copy);
    List<String> before = two.neededObjects();
    two.fillLog(two.first);
    cluster.simulation.runUntil(() -> !two.neededObjects().equals(before), SimCluster.PATIENCE);
    MemoryBlobStore adopted = two.swapTo(real);
    cluster
        .simulation
        .network()
        .setTap((_, to, sent) -> !to.equals(uploader) || !(sent instanceof NodeUpdate));
    cluster.runFor(1_000);

    assertThat(adopted.names()).containsAll(two.neededObjects());
  }

  @Test
  void aWriterThatIsStuckHoldsNobodyUpForLong() {
    String stuck = two.holders.getFirst().name;
    cluster
        .simulation
        .network()
        .setTap((_, to, sent) -> !(to.equals(stuck) && sent instanceof BarrierReply));
    two.fillLog(two.first);
    cluster.runFor(1_000);
    two.fillLog(two.other);
    cluster.runFor(1_000);
    assertThat(two.neededObjects()).hasSize(1);

    cluster.simulation.network().setTap((_, _, _) -> true);
    cluster.runFor(1_000);
    assertThat(two.neededObjects()).hasSize(2);
  }

  @Test
  void anOutageOfTheDirectoryCostsNoSecondUpload() {
    cluster.simulation.network().setTap((_, _, sent) -> !(sent instanceof BarrierRequest));
    two.fillLog(two.first);
    cluster.runFor(60_000);

    assertThat(two.neededObjects()).isEmpty();
    List<String> uploaded = cluster.objects();

    cluster.simulation.network().setTap((_, _, _) -> true);
    cluster.runFor(5_000);
    assertThat(two.neededObjects()).hasSize(1).isEqualTo(uploaded).isEqualTo(cluster.objects());
  }

  @Test
  void aStoreThatTakesElevenSecondsForEachUploadIsFlushedTo() {
    slowUploadsDown(cluster);
    two.fillLog(two.first);
    two.fillLog(two.other);
    cluster.runFor(60_000);

    assertThat(two.neededObjects()).hasSize(2);
  }

  /** A flush takes its own upload and then a barrier's, in which the memory fills many times. */
  @Test
  void andNoWriteWaitsForItsFlushes() {
    SimCluster small =
        new SimCluster(1, 3, 4, NodeSettings.withMemory(256 << 10).withSwap(64 << 20));
    slowUploadsDown(small);
    Ledger ledger = new Ledger(small);

    for (int second = 0; second < 30; second++) {
      long startNanos = small.simulation.nowNanos();
      ledger.write(100);
      assertThat(small.simulation.nowNanos() - startNanos).isLessThan(TimeUnit.SECONDS.toNanos(2));
      small.runFor(1_000);
    }

    assertThat(small.objects()).isNotEmpty();
    ledger.checkAll();
  }

  /** The client here asks until there is room. A proxy would fail the write as retryable. */
  @ParameterizedTest
  @ValueSource(longs = {0, 64 << 10})
  void withSwapAbsentOrFullAWriteWaitsForOneFlush(long swapBytes) {
    SimCluster small =
        new SimCluster(1, 3, 4, NodeSettings.withMemory(256 << 10).withSwap(swapBytes));
    slowUploadsDown(small);
    Ledger ledger = new Ledger(small);

    int waits = 0;
    for (int write = 0; write < 1_000; write++) {
      long startNanos = small.simulation.nowNanos();
      ledger.write(1);
      long seconds = TimeUnit.NANOSECONDS.toSeconds(small.simulation.nowNanos() - startNanos);
      assertThat(seconds).isLessThanOrEqualTo(2 * 11);
      waits += seconds > 0 ? 1 : 0;
    }

    assertThat(waits).isGreaterThan(1);
    ledger.checkAll();
  }

  @Test
  void onlyTheLatestIsKept() {
    for (Placement placement : cluster.image().placements()) {
      two.fillLog(placement);
      cluster.runFor(500);
    }
    assertThat(barriers()).hasSize(8);
    cluster.runFor(61_000);

    assertThat(barriers()).hasSize(1);
    two.fillLog(two.first);
    two.assertTheBucketIsWholeAndInUse();
  }

  @Test
  void aLostBarrierIsReportedAndAHandOverEndsThat() {
    two.copyThenFlush();
    barriers().forEach(cluster.blobs::delete);
    cluster.runFor(3_000);
    assertThat(cluster.bucketOf(two.holders.getFirst().node).trouble().orElse(""))
        .contains("claim-seal", "take-bucket");

    cluster.takeBucket();
    two.fillLog(two.other);
    two.assertTheBucketIsWholeAndInUse();
  }

  /** Each then takes 11 s. */
  private static void slowUploadsDown(SimCluster cluster) {
    for (SimCluster.Machine machine : cluster.machines) {
      machine.blobLayers =
          (store, process) ->
              new Origin(store) {
                @Override
                public List<Endpoint> endpoints() {
                  return List.of(new Endpoint("", "the blob store", this));
                }

                @Override
                public CompletableFuture<Void> put(
                    String name, ByteBuffer content, Priority priority) {
                  CompletableFuture<Boolean> later = new CompletableFuture<>();
                  process.schedule(TimeUnit.SECONDS.toNanos(11), () -> later.complete(true));
                  return later.thenCompose(_ -> super.put(name, content, priority));
                }
              };
      machine.restart();
      cluster.settle();
    }
  }

  private boolean isWholeAndAccepted() {
    cluster.runFor(3_000);
    return cluster.objects().containsAll(two.neededObjects())
        && cluster.machines.stream().allMatch(at -> cluster.bucketOf(at.node).proven());
  }

  private static boolean isNews(Object sent) {
    return sent instanceof BarrierReply || sent instanceof NodeUpdate;
  }

  private String latestBarrier() {
    return Barriers.nameOf(cluster.image().clusterId(), cluster.barriers().getFirst());
  }

  private List<String> barriers() {
    return cluster.blobs.names().stream().filter(Barriers::isBarrier).toList();
  }
}
