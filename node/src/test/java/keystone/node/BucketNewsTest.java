package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.blob.Endpoint;
import keystone.blob.MemoryBlobStore;
import keystone.blob.lease.Barriers;
import keystone.store.manifest.SegmentRef;
import keystone.wire.directory.BarrierRequest;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.NodeUpdate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes report only changes, and hear of few endpoints at a time, and nothing is missed (B12). */
final class BucketNewsTest {
  private static final int ENDPOINTS = 42;
  private static final int PARTITIONS = 16;

  /** Compares what the leader tells with what a walk of all manifests gives. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void theLeaderHasTheNewestOfEveryEndpointThoughMessagesAreLostAndNodesRestart(long seed) {
    SimCluster cluster = ManyEndpoints.start(seed, 6, PARTITIONS, ENDPOINTS);
    Ledger ledger = new Ledger(cluster);
    cluster
        .simulation
        .network()
        .setTap((_, _, sent) ->
            !(sent instanceof Heartbeat || sent instanceof NodeUpdate)
                || cluster.simulation.random().nextInt(5) > 0);
    ledger.keepWriting(16);
    cluster.runFor(2_000);
    cluster.backupOf(1, 0).restart();
    cluster.runFor(4_000);
    ledger.stopWriting();
    cluster.runFor(4_000);

    assertTheNewestAreTold(cluster);
    cluster.runFor(45_000);
    assertThat(namesTold(cluster)).as("once the markers show their age").isEmpty();
  }

  /** The leader drops the reports of nodes that it takes for dead, as a new leader has none. */
  @Test
  void nodesThatTheLeaderHasForgottenReportEverythingAgain() {
    SimCluster cluster = flushedEverywhere(3);
    cluster
        .simulation
        .network()
        .setTap((_, _, sent) -> !(sent instanceof Heartbeat beat && beat.node() > 0));
    cluster.simulation.runUntil(() -> !cluster.image().node(1).alive(), SimCluster.PATIENCE);
    cluster.runFor(200);
    List<Heartbeat> beats = cluster.gather(Heartbeat.class);
    cluster.runFor(3_000);

    assertThat(beats).anyMatch(beat -> beat.node() == 1 && beat.bucket().revision().isWhole());
    assertTheNewestAreTold(cluster);
  }

  /** For all that it knows, they have been replaced and swept. */
  @Test
  void aNodeThatHearsNoNewsAccusesNoEndpointOfLackingItsBarrier() {
    SimCluster cluster = flushedEverywhere(3);
    cluster.simulation.network().setTap((_, _, sent) -> !(sent instanceof NodeUpdate));
    cluster.runFor(11_000);
    cluster.blobs.names().stream()
        .filter(Barriers::isBarrier)
        .toList()
        .forEach(cluster.blobs::delete);
    cluster.runFor(15_000);

    for (SimCluster.Machine machine : cluster.machines) {
      assertThat(cluster.bucketOf(machine.node).trouble().orElse(""))
          .contains("only the directory can say")
          .doesNotContain("old copy");
    }
  }

  @Test
  void oneMissingObjectStopsEveryNodeUntilItIsBack() {
    SimCluster cluster = flushedEverywhere(12);
    MemoryBlobStore whole = Buckets.copyOf(cluster.blobs);
    String newest =
        Collections.max(segments(cluster), Comparator.comparingLong(SegmentRef::version)).name();

    cluster.blobs.delete(newest);
    cluster.runFor(12_000);
    assertThat(cluster.machines).noneMatch(machine -> cluster.bucketOf(machine.node).proven());

    Buckets.copy(whole, cluster.blobs, newest::equals);
    cluster.runFor(5_000);
    assertThat(cluster.machines).allMatch(machine -> cluster.bucketOf(machine.node).proven());
  }

  /** The copy was made object by object. It has the latest barrier, but not its segment. */
  @Test
  void aWriterWhoseNewsIsOldPutsNoBarrierInACopy() {
    DistantPartitions two = new DistantPartitions();
    SimCluster cluster = two.cluster;
    String writer = cluster.machineOf(two.other.primary()).name;
    cluster.simulation.network().setTap((_, _, sent) -> !(sent instanceof BarrierRequest));
    two.fillLog(two.other);
    cluster.simulation.runUntil(() -> !cluster.objects().isEmpty(), SimCluster.PATIENCE);
    cluster
        .simulation
        .network()
        .setTap((from, to, sent) ->
            !(to.equals(writer) && sent instanceof NodeUpdate)
                && !(from.equals(writer) && sent instanceof BarrierRequest));
    two.copyThenFlush();
    cluster.runFor(400);
    List<String> flushed = two.neededObjects();
    MemoryBlobStore real =
        two.swapTo(Buckets.copy(cluster.blobs, Buckets.empty(), name -> !flushed.contains(name)));

    cluster
        .simulation
        .network()
        .setTap((_, to, sent) -> !(to.equals(writer) && sent instanceof NodeUpdate));
    cluster.runFor(1_000);
    assertThat(two.neededObjects()).isEqualTo(flushed);

    cluster.simulation.network().setTap((_, _, _) -> true);
    two.swapTo(real);
    two.assertTheBucketIsWholeAndInUse();
  }

  private static SimCluster flushedEverywhere(int nodes) {
    SimCluster cluster = ManyEndpoints.start(1, nodes, PARTITIONS, ENDPOINTS);
    Ledger ledger = new Ledger(cluster);
    ledger.keepWriting(16);
    cluster.runFor(2_000);
    ledger.stopWriting();
    cluster.runFor(2_000);
    return cluster;
  }

  private static void assertTheNewestAreTold(SimCluster cluster) {
    List<String> told = namesTold(cluster);
    assertThat(cluster.notedNewestObjects()).containsExactlyInAnyOrderElementsOf(told);
    List<SegmentRef> segments = segments(cluster);
    assertThat(told).isSubsetOf(segments.stream().map(SegmentRef::name).toList());
    Map<Integer, List<SegmentRef>> byEndpoint =
        segments.stream()
            .collect(Collectors.groupingBy(at -> Endpoint.indexOf(at.name(), ENDPOINTS)));
    assertThat(byEndpoint).hasSizeGreaterThan(10);
    for (List<SegmentRef> there : byEndpoint.values()) {
      assertNewestIsTold(there, told, SegmentRef::version);
      assertNewestIsTold(there, told, at -> at.contents().writtenMillis());
    }
  }

  private static void assertNewestIsTold(
      List<SegmentRef> segments, List<String> told, ToLongFunction<SegmentRef> order) {
    assertThat(segments.stream().filter(at -> told.contains(at.name())).mapToLong(order).max())
        .isEqualTo(segments.stream().mapToLong(order).max());
  }

  /** The lease renewers hear of every endpoint in this time. */
  private static List<String> namesTold(SimCluster cluster) {
    List<NodeUpdate> updates = cluster.gather(NodeUpdate.class);
    cluster.runFor(500);
    return updates.stream().flatMap(update -> update.bucket().names().stream()).distinct().toList();
  }

  private static List<SegmentRef> segments(SimCluster cluster) {
    return IntStream.range(0, PARTITIONS)
        .mapToObj(partition -> cluster.primaryOf(partition).node.replicas().get(partition))
        .flatMap(replica -> replica.heldCopy().latestManifest().segments().stream())
        .toList();
  }
}
