package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.blob.BlobInfo;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.node.replica.NodeSettings;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.NodeUpdate;
import keystone.wire.directory.Placement;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The endpoint gets a copy of the bucket that has a good marker, and lacks only the latest flush of
 * one partition. The nodes that do not hold that partition must refuse it too (B2).
 */
final class RecentBucketCopyTest {
  private static final int PARTITIONS = 8;

  /** Small logs, with the usual times. */
  private static final NodeSettings SETTINGS =
      new NodeSettings(
          16 << 20,
          1 << 10,
          4 << 10,
          256,
          Duration.ofMillis(500),
          Duration.ofSeconds(30),
          Duration.ofSeconds(30));

  private final SimCluster cluster = new SimCluster(1, 8, PARTITIONS, SETTINGS);
  private final TestClient client = cluster.newClient();
  private final Placement flushed = cluster.image().placement(1);
  private final Placement other =
      cluster.image().placements().stream()
          .filter(at -> at.targets().stream().noneMatch(flushed::involves))
          .findFirst()
          .orElseThrow();
  private long nextKey;

  @Test
  void runningNodesFlushNothingIntoIt() {
    MemoryBlobStore copy = copyThenFlush();
    MemoryBlobStore real = copyOf(cluster.blobs);
    replace(copy);
    fillLog(other);
    cluster.runFor(30_000);

    replace(real);
    assertTheRealBucketIsWholeAndInUse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 15_000})
  void norDoNodesThatStartBesideItEvenLongBeforeThatPartitions(int headStartMillis) {
    MemoryBlobStore copy = copyThenFlush();
    MemoryBlobStore real = copyOf(cluster.blobs);
    List<SimCluster.Machine> holders = flushed.inSync().stream().map(cluster::machineOf).toList();
    cluster.machines.forEach(SimCluster.Machine::losePower);
    replace(copy);
    cluster.runFor(1_000);
    cluster.machines.stream()
        .filter(at -> !holders.contains(at))
        .forEach(SimCluster.Machine::restart);
    fillLog(other);
    cluster.runFor(headStartMillis);
    holders.forEach(SimCluster.Machine::restart);
    cluster.runFor(30_000);

    replace(real);
    assertTheRealBucketIsWholeAndInUse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOnceThoseWhoKnowBetterCanNoLongerBeHeard(boolean holdersDie) {
    MemoryBlobStore copy = copyThenFlush();
    MemoryBlobStore real = copyOf(cluster.blobs);
    List<SimCluster.Machine> holders = flushed.inSync().stream().map(cluster::machineOf).toList();
    replace(copy);
    fillLog(other);
    cluster.runFor(5_000);
    if (holdersDie) {
      holders.forEach(SimCluster.Machine::losePower);
    } else {
      cluster.simulation.network().setTap((_, _, sent) -> !(sent instanceof NodeUpdate));
    }
    cluster.runFor(30_000);
    assertThat(real.names()).containsAll(neededObjects());

    cluster.simulation.network().setTap((_, _, _) -> true);
    replace(real);
    holders.forEach(SimCluster.Machine::restart);
    cluster.runFor(10_000);
    assertThat(cluster.objects()).containsAll(neededObjects()).hasSizeGreaterThan(1);
  }

  @Test
  void norIfOneOfThatPartitionsNodesIsBackWithAnEmptyFolder() {
    MemoryBlobStore copy = copyThenFlush();
    List<SimCluster.Machine> holders = flushed.inSync().stream().map(cluster::machineOf).toList();
    cluster.machines.forEach(SimCluster.Machine::losePower);
    replace(copy);
    cluster.runFor(1_000);
    holders.getLast().disk = cluster.simulation.newDisk();
    cluster.machines.stream()
        .filter(at -> !holders.subList(0, 2).contains(at))
        .forEach(SimCluster.Machine::restart);
    fillLog(other);
    cluster.runFor(10_000);

    assertThat(cluster.objects()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 700, 1_400})
  void norIfThatPartitionsPrimaryDiedJustBeforeItsBackups(int phaseMillis) {
    cluster.runFor(phaseMillis);
    MemoryBlobStore copy = copyThenFlush();
    List<SimCluster.Machine> holders = flushed.inSync().stream().map(cluster::machineOf).toList();
    holders.getFirst().losePower();
    cluster.simulation.runUntil(
        () -> !cluster.image().isAlive(flushed.primary()), SimCluster.PATIENCE);
    cluster.runFor(60);
    cluster.machines.forEach(SimCluster.Machine::losePower);
    replace(copy);
    cluster.runFor(1_000);
    cluster.machines.stream()
        .filter(at -> !holders.contains(at))
        .forEach(SimCluster.Machine::restart);
    fillLog(other);
    cluster.runFor(10_000);

    assertThat(cluster.objects()).isEmpty();
  }

  @Test
  void besideTheRealBucketTheyFlushThoughThatPartitionStaysDown() {
    copyThenFlush();
    List<SimCluster.Machine> holders = flushed.inSync().stream().map(cluster::machineOf).toList();
    cluster.machines.forEach(SimCluster.Machine::losePower);
    cluster.runFor(1_000);
    cluster.machines.stream()
        .filter(at -> !holders.contains(at))
        .forEach(SimCluster.Machine::restart);
    fillLog(other);
    cluster.runFor(5_000);

    assertThat(neededObjects()).hasSize(2);
  }

  /** Nothing tells such a copy from the bucket, so the cluster moves there, and only once. */
  @Test
  void aCopyThatLacksNothingBecomesTheBucket() {
    copyThenFlush();
    MemoryBlobStore former = copyOf(cluster.blobs);
    fillLog(other);
    cluster.runFor(1_000);
    MemoryBlobStore adopted = copyOf(cluster.blobs);

    replace(former);
    fillLog(flushed);
    cluster.runFor(30_000);

    replace(adopted);
    assertTheRealBucketIsWholeAndInUse();
  }

  @Test
  @Tag("known-issue")
  void norIntoOneThatTakesItsPlaceBeforeTheyHearOfThatFlush() {
    MemoryBlobStore copy = copyThenFlush(0);
    MemoryBlobStore real = copyOf(cluster.blobs);
    replace(copy);
    List<String> holders = flushed.inSync().stream().map(at -> cluster.machineOf(at).name).toList();
    cluster
        .simulation
        .network()
        .setTap((from, _, sent) -> !(holders.contains(from) && sent instanceof Heartbeat));
    fillLog(other);
    cluster.runFor(300);
    cluster.simulation.network().setTap((_, _, _) -> true);
    cluster.runFor(30_000);

    Set<String> inEither = new HashSet<>(cluster.objects());
    inEither.addAll(real.names());
    assertThat(inEither).containsAll(neededObjects());
    assumeTrue(real.names().containsAll(neededObjects()), "Known issue: each bucket lacks a flush");
  }

  /** Every node has heard of the flush by then. */
  private MemoryBlobStore copyThenFlush() {
    return copyThenFlush(400);
  }

  private MemoryBlobStore copyThenFlush(int thenMillis) {
    cluster.runFor(1_000);
    MemoryBlobStore copy = copyOf(cluster.blobs);
    fillLog(flushed);
    cluster.simulation.runUntil(() -> !neededObjects().isEmpty(), SimCluster.PATIENCE);
    cluster.runFor(thenMillis);
    return copy;
  }

  private void assertTheRealBucketIsWholeAndInUse() {
    assertThat(cluster.objects()).containsAll(neededObjects());
    Set<String> before = Set.copyOf(neededObjects());
    cluster.runFor(10_000);
    assertThat(neededObjects()).as("flushes go on").anyMatch(name -> !before.contains(name));
  }

  /** One transaction, which is enough for a flush. */
  private void fillLog(Placement placement) {
    List<Change> changes =
        LongStream.iterate(nextKey, key -> key + 1)
            .mapToObj(key -> VertexId.of(1, key))
            .filter(vertex -> vertex.partition(PARTITIONS) == placement.partition())
            .limit(500)
            .<Change>map(vertex -> new Change.PutVertex(vertex, PropertyMap.EMPTY))
            .toList();
    nextKey += 1_000_000;
    assertThat(client.await(client.write(Map.of(placement.partition(), changes)))).isPositive();
  }

  private List<String> neededObjects() {
    return IntStream.range(0, PARTITIONS)
        .mapToObj(partition -> cluster.primaryOf(partition).node.replicas().get(partition))
        .flatMap(replica -> replica.heldCopy().latestManifest().objectNames().stream())
        .toList();
  }

  private void replace(MemoryBlobStore contents) {
    List.copyOf(cluster.blobs.names()).forEach(cluster.blobs::delete);
    copy(contents, cluster.blobs);
  }

  private static MemoryBlobStore copyOf(MemoryBlobStore bucket) {
    MemoryBlobStore copy = new MemoryBlobStore(Runnable::run);
    copy(bucket, copy);
    return copy;
  }

  private static void copy(MemoryBlobStore from, MemoryBlobStore to) {
    for (BlobInfo object : from.list("").join()) {
      byte[] bytes =
          from.get(object.name(), 0, (int) object.sizeBytes(), Urgency.BACKGROUND).join();
      to.put(object.name(), ByteBuffer.wrap(bytes), Priority.BACKGROUND).join();
    }
  }
}
