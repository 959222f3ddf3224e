package keystone.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.cache.DiskCache;
import keystone.model.Direction;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.node.SimCluster.Machine;
import keystone.simkit.SimProcess;
import keystone.store.StoreSettings;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.SegmentRef.Age;
import keystone.store.page.BlobSink;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.SegmentWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition of 23 MB, which takes nearly a minute to reach a disk cache (P8c). */
final class LargeMoveTest {
  /** By then the primary has all of it on disk. */
  private static final int FILL_MILLIS = 120_000;

  private final SimCluster cluster = new SimCluster(3, 4, 1);
  private final List<DiskCache> caches = new ArrayList<>();

  @BeforeEach
  void giveEachProcessAnEmptyCache() {
    cluster.storeSettings = StoreSettings.withMemory(1 << 20);
    for (Machine machine : cluster.machines) {
      machine.blobLayers = this::cacheOver;
      machine.restart();
    }
    cluster.settle();
    cluster.runFor(10_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, FILL_MILLIS})
  void aMoveDoesNotWaitForOldEdgesWhichFollowIt(int millisSinceLoad) {
    SegmentRef old = load(Age.OLD);
    cluster.runFor(millisSinceLoad);
    Machine spare = cluster.movePrimaryToASpare(0);

    cluster.runFor(10_000);
    assertThat(cluster.primaryOf(0)).isSameAs(spare);

    DiskCache cache = caches.get(cluster.machines.indexOf(spare));
    assertThat(cache.cachedBytes(old.name())).isLessThan(old.sizeBytes() / 2);
    cluster.runFor(60_000);
    assertThat(cache.cachedBytes(old.name())).isEqualTo(old.sizeBytes());
  }

  @Test
  void aMoveWaitsForEdgesThatAnyQueryMayNeed() {
    load(Age.ANY);
    cluster.runFor(FILL_MILLIS);
    Machine spare = cluster.movePrimaryToASpare(0);

    cluster.runFor(20_000);

    assertThat(cluster.primaryOf(0)).isNotSameAs(spare);
  }

  @Test
  void butNotForMoreOfThemThanThePrimaryHas() {
    load(Age.ANY);
    Machine spare = cluster.movePrimaryToASpare(0);

    cluster.runFor(10_000);

    assertThat(cluster.primaryOf(0)).isSameAs(spare);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, FILL_MILLIS})
  void aPrimaryThatRestartsWithAnEmptyCacheLeadsAgainWithinSeconds(int millisSinceLoad) {
    load(Age.OLD);
    cluster.runFor(millisSinceLoad);
    Machine first = cluster.primaryOf(0);
    first.process.kill();
    cluster.runFor(2_000);
    assertThat(cluster.primaryOf(0)).isNotSameAs(first);

    first.restart();
    cluster.runFor(10_000);

    assertThat(cluster.primaryOf(0)).isSameAs(first);
  }

  private SegmentRef load(Age age) {
    TestClient client = cluster.newClient();
    long session = client.await(client.version()).session();
    String name = new BucketLayout(cluster.image().clusterId(), 0).importPrefix(session, 0) + 0;
    BlobSink sink = new BlobSink(cluster.blobs, name, Priority.BACKGROUND, CompletableFuture::join);
    SegmentWriter writer = new SegmentWriter(sink, Catalog.EMPTY, SegmentLimits.DEFAULT, age);
    writer.vertex(1, 0, null);
    for (long id = 0; id < 2_300; id++) {
      writer.edge(Direction.OUT, 0, 1, id, null, id);
      writer.put(0, "x".repeat(10_000));
    }
    SegmentRef segment = writer.finish();
    List<Change> attach = List.of(segment.attachment(VertexId.of(1, 0)));
    assertThat(client.await(client.write(Map.of(0, attach)))).isPositive();
    cluster.runFor(2_000);
    return segment;
  }

  private BlobStore cacheOver(BlobStore store, SimProcess process) {
    BlobStore slow =
        new Origin(store) {
          @Override
          public CompletableFuture<byte[]> get(
              String name, long offset, int length, Urgency urgency) {
            CompletableFuture<Void> due = new CompletableFuture<>();
            long nanos = length == DiskCache.BLOCK_BYTES ? SECONDS.toNanos(5) : 0;
            process.schedule(nanos, () -> due.complete(null));
            return due.thenCompose(_ -> super.get(name, offset, length, urgency));
          }
        };
    caches.add(new DiskCache(slow, cluster.simulation.newDisk(), 64 << 20, process, process));
    return caches.getLast();
  }
}
