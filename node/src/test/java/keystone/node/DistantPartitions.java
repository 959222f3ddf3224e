package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.blob.MemoryBlobStore;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.node.replica.NodeSettings;
import keystone.wire.directory.Placement;

/** A cluster with two partitions that share no node, either of which a test can have flushed. */
final class DistantPartitions {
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

  final SimCluster cluster = new SimCluster(1, 8, PARTITIONS, SETTINGS);
  private final TestClient client = cluster.newClient();
  final Placement first = cluster.image().placement(1);
  final Placement other =
      cluster.image().placements().stream()
          .filter(at -> at.targets().stream().noneMatch(first::involves))
          .findFirst()
          .orElseThrow();

  /** The machines of the first, its primary's foremost. */
  final List<SimCluster.Machine> holders = first.inSync().stream().map(cluster::machineOf).toList();

  private long nextKey;

  /** Returns the bucket as it was before, once the first has logged a flush. */
  MemoryBlobStore copyThenFlush() {
    cluster.runFor(1_000);
    MemoryBlobStore copy = Buckets.copyOf(cluster.blobs);
    fillLog(first);
    cluster.simulation.runUntil(() -> !neededObjects().isEmpty(), SimCluster.PATIENCE);
    return copy;
  }

  /** One transaction, which is enough for a flush. */
  void fillLog(Placement placement) {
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

  List<String> neededObjects() {
    return IntStream.range(0, PARTITIONS)
        .mapToObj(partition -> cluster.primaryOf(partition).node.replicas().get(partition))
        .flatMap(replica -> replica.heldCopy().latestManifest().objectNames().stream())
        .toList();
  }

  /** Returns what the endpoint held. */
  MemoryBlobStore swapTo(MemoryBlobStore contents) {
    return Buckets.swap(cluster.blobs, contents);
  }

  /** Returns what the endpoint held. */
  MemoryBlobStore cutPowerAndSwapTo(MemoryBlobStore contents) {
    cluster.machines.forEach(SimCluster.Machine::losePower);
    MemoryBlobStore before = swapTo(contents);
    cluster.runFor(1_000);
    return before;
  }

  void restartAllBut(List<SimCluster.Machine> down) {
    cluster.machines.stream().filter(at -> !down.contains(at)).forEach(SimCluster.Machine::restart);
  }

  void assertTheBucketIsWholeAndInUse() {
    assertThat(cluster.objects()).containsAll(neededObjects());
    Set<String> before = Set.copyOf(neededObjects());
    cluster.runFor(10_000);
    assertThat(neededObjects()).as("flushes go on").anyMatch(name -> !before.contains(name));
  }
}
