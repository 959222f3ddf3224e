package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.cache.DiskCache;
import keystone.blob.cache.Rank;
import keystone.blob.lease.Markers;
import keystone.blob.schedule.BlobScheduler;
import keystone.node.replica.NodeSettings;
import keystone.simkit.SimProcess;
import keystone.wire.Address;
import keystone.wire.directory.OwnerRecord;
import org.junit.jupiter.api.Test;

/** One of the bucket's endpoints stops answering, and holds up only its own objects. */
final class SilentEndpointTest {
  private final BitSet paused = new BitSet();
  private final SimCluster cluster =
      new SimCluster(
          1,
          3,
          6,
          new NodeSettings(
              256 << 10,
              1 << 10,
              64 << 10,
              1 << 10,
              Duration.ofMillis(500),
              Duration.ofSeconds(30),
              Duration.ofSeconds(30)),
          machines ->
              machines.forEach(machine -> {
                machine.blobLayers = this::layers;
                machine.restart();
              }));

  @Test
  void flushesGoOnElsewhereForLongerThanAProofLasts() {
    Ledger ledger = writing();
    paused.set(1);
    cluster.runFor(20_000);
    long committed = ledger.committed();
    List<String> before = cluster.objects();
    cluster.runFor(5_000);

    assertThat(ledger.committed() - committed).isGreaterThan(100);
    assertThat(madeSince(before)).hasSizeGreaterThan(12).noneMatch(name -> endpointOf(name) == 1);
    paused.clear();
    cluster.runFor(2_000);
    before = cluster.objects();
    cluster.runFor(5_000);
    assertThat(madeSince(before)).anyMatch(name -> endpointOf(name) == 1);
    ledger.stopWriting();
    ledger.checkAll();
  }

  @Test
  void aProofNeedsMostEndpoints() {
    writing();
    paused.set(0, 2);
    cluster.runFor(11_000);
    assertThat(cluster.machines).noneMatch(machine -> cluster.bucketOf(machine.node).proven());
  }

  @Test
  void aNewProcessNeedsEveryEndpoint() {
    writing();
    paused.set(1);
    SimCluster.Machine restarted = cluster.machines.getFirst();
    restarted.restart();
    cluster.runFor(11_000);
    assertThat(cluster.bucketOf(restarted.node).proven()).isFalse();
  }

  @Test
  void aHandOverIsSeenWhileAnEndpointIsSilent() {
    writing();
    paused.set(1);
    cluster.runFor(6_000);
    OwnerRecord ownerRecord = cluster.image().ownerRecord();
    List<Address> other = List.of(new Address("other", 1));
    SimProcess operator = cluster.simulation.newProcess("operator");
    new Markers(
            new SpreadBucket(cluster.blobs, operator, new BitSet()), cluster.image().clusterId())
        .write(
            new OwnerRecord(
                ownerRecord.ownerEpoch() + 1, ownerRecord.serial() + 1, 7, other, other));
    cluster.runFor(10_000);
    assertThat(cluster.machines).allMatch(machine -> machine.failure != null);
  }

  @Test
  void readsOfOtherEndpointsDoNotQueueBehindItsOwn() {
    SimProcess reader = cluster.simulation.newProcess("reader");
    BlobStore blobs = layers(cluster.blobs, reader);
    List<String> names = IntStream.range(0, 200).mapToObj(at -> "o" + at).toList();
    names.forEach(
        name -> cluster.blobs.put(name, ByteBuffer.allocate(64 << 10), Priority.BACKGROUND));
    paused.set(1);
    List<CompletableFuture<byte[]>> reads =
        names.stream().map(name -> blobs.get(name, 0, 64 << 10, Urgency.query(5_000))).toList();
    cluster.runFor(50);
    for (int at = 0; at < names.size(); at++) {
      assertThat(reads.get(at).isDone()).isEqualTo(endpointOf(names.get(at)) != 1);
    }
  }

  @Test
  void essentialCopiesFromOtherEndpointsReachTheDisk() {
    SimProcess node = cluster.simulation.newProcess("node");
    DiskCache cache =
        new DiskCache(
            layers(cluster.blobs, node), cluster.simulation.newDisk(), 64 << 20, node, node);
    List<String> names = IntStream.range(0, 60).mapToObj(at -> "o" + at).toList();
    paused.set(1);
    for (String name : names) {
      cluster.blobs.put(name, ByteBuffer.allocate(1000), Priority.BACKGROUND);
      cache.keep(name, 1000, Rank.ESSENTIAL);
    }
    cluster.runFor(100);
    assertThat(names)
        .allMatch(name -> cache.cachedBytes(name) == (endpointOf(name) == 1 ? 0 : 1000));
  }

  private Ledger writing() {
    cluster.settle();
    Ledger ledger = new Ledger(cluster);
    ledger.keepWriting(2);
    cluster.runFor(3_000);
    return ledger;
  }

  private BlobStore layers(BlobStore bucket, SimProcess process) {
    return new BlobScheduler(new SpreadBucket(bucket, process, paused), process);
  }

  private List<String> madeSince(List<String> before) {
    return cluster.objects().stream().filter(name -> !before.contains(name)).toList();
  }

  private static int endpointOf(String name) {
    return Endpoint.indexOf(name, SpreadBucket.ENDPOINTS);
  }
}
