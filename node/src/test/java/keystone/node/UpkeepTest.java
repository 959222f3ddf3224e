package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keystone.blob.Priority;
import keystone.directory.client.ReadVersion;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.node.SimCluster.Machine;
import keystone.node.replica.NodeSettings;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.Manifest;
import keystone.store.page.BlobSink;
import keystone.store.segment.SegmentWriter;
import keystone.wire.storage.Prepare;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flushes, merges, log cutting and garbage collection keep every resource bounded. */
final class UpkeepTest {
  @Test
  void mergesBoundTheSegmentsAndOnlyTheirObjectsRemain() {
    SimCluster cluster = new SimCluster(4, 3, 2);
    Ledger ledger = new Ledger(cluster);
    ledger.keepWriting(4);
    cluster.runFor(15_000);
    ledger.stopWriting();
    cluster.runFor(10_000);
    assertThat(manifests(cluster)).allMatch(manifest -> manifest.segments().size() < 16);
    assertThat(cluster.objects()).containsExactlyInAnyOrderElementsOf(needed(cluster));
    ledger.checkAll();
  }

  /** SlateDB RFC 26: a stalled writer's object. Here it is never named, and is swept. */
  @Test
  void whatEarlierPrimariesLeftBehindIsSwept() {
    SimCluster cluster = new SimCluster(5, 3, 1);
    Ledger ledger = new Ledger(cluster);
    ledger.keepWriting(4);
    for (int round = 0; round < 4; round++) {
      cluster.runFor(3_000);
      List<String> before = cluster.objects();
      cluster.simulation.runUntil(
          () -> !before.containsAll(cluster.objects()), SimCluster.PATIENCE);
      cluster.primaryOf(0).restart();
    }
    cluster.runFor(15_000);
    ledger.stopWriting();
    cluster.runFor(10_000);
    assertThat(cluster.objects()).containsExactlyInAnyOrderElementsOf(needed(cluster));
    ledger.checkAll();
  }

  @Test
  void idlePartitionsDoNotPinTheLog() {
    SimCluster cluster = new SimCluster(6, 3, 32);
    Ledger ledger = new Ledger(cluster);
    ledger.write(20);
    for (long number = 1_000, written = 0; written < 600; number++) {
      var changes = Ledger.changes(number, 32);
      if (changes.keySet().stream().allMatch(partition -> partition < 4)) {
        assertThat(ledger.client.await(ledger.client.write(changes))).isPositive();
        written++;
      }
    }
    cluster.runFor(2_000);
    for (Machine machine : cluster.machines) {
      assertThat(machine.disk.list()).hasSizeLessThan(12).doesNotContain("wal-000000000001");
      machine.losePower();
    }
    cluster.machines.forEach(Machine::restart);
    ledger.checkAll();
  }

  @Test
  void throughABlobOutageWritesGoOnToABoundAndAreThenRefused() {
    SimCluster cluster = new SimCluster(7, 3, 1);
    Ledger ledger = new Ledger(cluster);
    cluster.machines.forEach(machine -> machine.blobsReachable = false);
    ledger.keepWriting(2);
    cluster.runFor(5_000);
    long accepted = ledger.committed();
    cluster.runFor(2_000);
    assertThat(ledger.committed()).isPositive().isEqualTo(accepted);
    assertThat(ledger.client.overloadedReplies).isPositive();
    assertThat(ledger.check()).isZero();

    cluster.machines.forEach(machine -> machine.blobsReachable = true);
    cluster.runFor(3_000);
    assertThat(ledger.committed()).isGreaterThan(accepted);
    ledger.stopWriting();
    ledger.checkAll();
  }

  @Test
  void anOldSnapshotHoldsBackFlushesButNotWrites() {
    SimCluster cluster = new SimCluster(8, 3, 1);
    Ledger ledger = new Ledger(cluster);
    TestClient idler = cluster.newClient();
    idler.holdSnapshot(idler.await(idler.version()).version());
    ledger.write(30);
    cluster.runFor(10_000);
    assertThat(cluster.objects()).isEmpty();

    long startNanos = cluster.simulation.nowNanos();
    ledger.write(100);
    assertThat(Duration.ofNanos(cluster.simulation.nowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(10));
    ledger.checkAll();
  }

  /** The importer died between its uploads and its commit. */
  @Test
  void anExpiredSessionsUnattachedImportIsSwept() {
    SimCluster cluster = new SimCluster(9, 3, 2);
    TestClient importer = cluster.newClient();
    TestClient other = cluster.newClient();
    String doomed = prefixOf(importer, cluster, 1) + "0";
    String ofOldRelease = doomed.substring(doomed.indexOf('/') + 1);
    String live = prefixOf(other, cluster, 1) + "0";
    List.of(doomed, ofOldRelease, live)
        .forEach(name -> cluster.blobs.put(name, ByteBuffer.allocate(1), Priority.BACKGROUND));
    cluster.runFor(10_000);
    assertThat(cluster.objects()).containsExactlyInAnyOrder(doomed, ofOldRelease, live);
    importer.process.kill();
    cluster.runFor(10_000);
    assertThat(cluster.objects()).containsExactly(live);
  }

  @Test
  void aSweepThatACrashCutsShortIsFinishedLater() {
    SimCluster cluster = new SimCluster(11, 3, 1);
    TestClient importer = cluster.newClient();
    String doomed = prefixOf(importer, cluster, 0) + "0";
    cluster.blobs.put(doomed, ByteBuffer.allocate(1), Priority.BACKGROUND);
    importer.process.kill();
    cluster.simulation.runUntil(
        () -> !cluster.image().expiredSessions().isEmpty(), SimCluster.PATIENCE);
    cluster.runFor(1_000);
    assertThat(cluster.objects()).containsExactly(doomed);
    cluster.primaryOf(0).restart();
    cluster.runFor(15_000);
    assertThat(cluster.objects()).isEmpty();
    assertThat(cluster.image().expiredSessions()).isEmpty();
  }

  /** The uploader dies while the partition does not know whether the import has committed. */
  @Test
  void whatAnotherSessionAttachesIsNotSweptWithItsUploader() {
    SimCluster cluster = new SimCluster(10, 3, 1);
    TestClient uploader = cluster.newClient();
    TestClient leader = cluster.newClient();
    String prefix = prefixOf(uploader, cluster, 0);
    cluster.blobs.put(prefix + "unused", ByteBuffer.allocate(1), Priority.BACKGROUND);
    SegmentWriter writer =
        new SegmentWriter(
            new BlobSink(cluster.blobs, prefix + "0", Priority.BACKGROUND, uploader::await),
            Catalog.EMPTY);
    writer.vertex(1, 1, null);
    writer.row();
    Change attach = writer.finish().attachment(VertexId.of(1, 1));

    ReadVersion at = leader.await(leader.version());
    TransactionId id = leader.newId(at);
    leader.holdSnapshot(at.version());
    leader.await(leader.prepare(new Prepare(0, id, at.version(), List.of(attach))));
    uploader.process.kill();
    cluster.runFor(2_500);
    assertThat(leader.await(leader.commit(id))).isPositive();
    cluster.runFor(10_000);
    leader.holdSnapshot(Long.MAX_VALUE);
    cluster.runFor(20_000);
    assertThat(cluster.objects()).containsExactly(prefix + "0").isEqualTo(needed(cluster));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneWriteReachesTheBucketWithinFiveMinutesAndAnIdlePartitionIsLeftAlone(
      boolean aNodeIsDown) {
    SimCluster cluster = new SimCluster(11, 3, 2, NodeSettings.withMemory(64 << 20));
    TestClient client = cluster.newClient();
    VertexId vertex = VertexId.of(1, 1);
    Change put = new Change.PutVertex(vertex, PropertyMap.EMPTY);
    long version = client.await(client.write(Map.of(vertex.partition(2), List.of(put))));
    if (aNodeIsDown) {
      cluster.machines.stream()
          .filter(each -> !each.equals(cluster.primaryOf(0)) && !each.equals(cluster.primaryOf(1)))
          .findFirst()
          .orElseThrow()
          .process
          .kill();
    }

    cluster.runFor(302_000);

    assertThat(manifests(cluster))
        .filteredOn(each -> each.version() > 0)
        .singleElement()
        .matches(each -> each.version() >= version);
    assertThat(cluster.objects()).hasSize(1);
  }

  private static String prefixOf(TestClient client, SimCluster cluster, int partition) {
    ReadVersion at = client.await(client.version());
    return new BucketLayout(cluster.image().clusterId(), 0).importPrefix(at.session(), partition);
  }

  private static List<Manifest> manifests(SimCluster cluster) {
    return IntStream.range(0, cluster.image().partitionCount())
        .mapToObj(at -> cluster.primaryOf(at).node.replicas().get(at).heldCopy().data().manifest())
        .toList();
  }

  private static List<String> needed(SimCluster cluster) {
    return manifests(cluster).stream()
        .flatMap(manifest -> manifest.objectNames().stream())
        .toList();
  }
}
