package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.node.SimCluster.Machine;
import keystone.simkit.SimProcess;
import keystone.store.StoreSettings;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.Manifest;
import keystone.store.page.BlobSink;
import keystone.store.read.ReadLimits;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.SegmentWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three cold imports of 23 MB each, whose merge is due, in a bucket that is slow to read. */
final class LargeMergeTest {
  private static final VertexId HUB = VertexId.of(1, -1);
  private static final long READ_NANOS = 500_000_000;

  private final SimCluster cluster = new SimCluster(1, 3, 1);
  private final TestClient client = cluster.newClient();
  private SegmentLimits limits = SegmentLimits.DEFAULT;
  private int uploadsBegun;
  private int uploadsEnded;

  @BeforeEach
  void slowTheBucket() {
    cluster.storeSettings = StoreSettings.withMemory(1 << 20);
    for (Machine machine : cluster.machines) {
      machine.blobLayers = (store, process) -> new Watched(store, process);
      machine.restart();
    }
    cluster.settle();
    cluster.runFor(10_000);
  }

  @Test
  void aStandInLeavesItUntilItHasLedForFiveMinutes() {
    cluster.primaryOf(0).process.kill();
    cluster.runFor(5_000);
    List<String> imported = importThree();

    cluster.runFor(240_000);
    assertThat(uploadsBegun).isZero();

    cluster.runFor(120_000);
    assertThat(manifest().objectNames()).doesNotContainAnyElementsOf(imported);
  }

  @Test
  void itStopsWhenItsTermEnds() {
    importThree();
    cluster.simulation.runUntil(() -> uploadsBegun == 1, SimCluster.PATIENCE);
    Machine former = cluster.primaryOf(0);

    former.process.pause();
    cluster.runFor(5_000);
    former.process.resume();
    cluster.runFor(120_000);

    assertThat(uploadsBegun).isEqualTo(2);
    assertThat(uploadsEnded).isOne();
  }

  @Test
  void flushesAreMergedAboveIt() {
    List<String> imported = importThree();
    cluster.simulation.runUntil(() -> uploadsBegun == 1, SimCluster.PATIENCE);
    long before = merges();
    // Too large for a flush to absorb the one before.
    PropertyMap row = PropertyMap.EMPTY.with(0, "x".repeat(600));

    for (long first = 0; first < 1_000; first += 100) {
      write(
          LongStream.range(first, first + 100)
              .<Change>mapToObj(key -> new Change.PutVertex(VertexId.of(1, key), row))
              .toList());
      cluster.runFor(1_000);
    }

    assertThat(merges()).isGreaterThan(before);
    assertThat(manifest().objectNames()).containsAll(imported);
  }

  /** Reading the segment takes twice as long as any term lasts. */
  @Test
  void aPurgeEndsWhileItsPrimaryKeepsChanging() {
    limits = new SegmentLimits(4096, 8, 64, 128 << 10, 4).withJobBytes(2 << 20);
    cluster.storeSettings =
        new StoreSettings(1 << 20, limits, ReadLimits.DEFAULT)
            .withEraseWithin(Duration.ofSeconds(4));
    cluster.machines.forEach(Machine::restart);
    cluster.settle();
    List<String> imported = importSome(1);
    cluster.simulation.runUntil(() -> !manifest().segments().isEmpty(), SimCluster.PATIENCE);
    write(List.of(new Change.DeleteEdge(HUB, Direction.OUT, 0, VertexId.of(1, 0), 0)));

    int terms = 0;
    for (; terms < 20 && manifest().objectNames().containsAll(imported); terms++) {
      cluster.primaryOf(0).restart();
      cluster.runFor(4_000);
    }

    assertThat(terms).isBetween(3, 19);
  }

  private List<String> importThree() {
    return importSome(3);
  }

  private List<String> importSome(int count) {
    long session = client.await(client.version()).session();
    String prefix = new BucketLayout(cluster.image().clusterId(), 0).importPrefix(session, 0);
    List<String> names = IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
    write(names.stream().map(name -> segment(name, names.indexOf(name) * 100_000L)).toList());
    return names;
  }

  private Change segment(String name, long firstId) {
    SegmentWriter writer =
        new SegmentWriter(
            new BlobSink(cluster.blobs, name, Priority.BACKGROUND, CompletableFuture::join),
            Catalog.EMPTY,
            limits);
    writer.vertex(HUB.label(), HUB.key(), null);
    String padding = "x".repeat(10_000);
    for (long id = firstId; id < firstId + 2_300; id++) {
      writer.edge(Direction.OUT, 0, 1, id, null, id);
      writer.put(0, padding);
    }
    return writer.finish().attachment(HUB);
  }

  private void write(List<Change> changes) {
    assertThat(client.await(client.write(Map.of(0, changes)))).isPositive();
  }

  private long merges() {
    return client.await(cluster.primaryOf(0).node.status()).work().merges();
  }

  private Manifest manifest() {
    return cluster.primaryOf(0).node.replicas().get(0).heldCopy().data().manifest();
  }

  /** Only the large merge uploads in parts. */
  private final class Watched extends Origin {
    private final SimProcess process;

    Watched(BlobStore store, SimProcess process) {
      super(store);
      this.process = process;
    }

    @Override
    public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
      CompletableFuture<Void> due = new CompletableFuture<>();
      process.schedule(length > 400_000 ? READ_NANOS : 0, () -> due.complete(null));
      return due.thenCompose(_ -> super.get(name, offset, length, urgency));
    }

    @Override
    public BlobUpload upload(String name, Priority priority) {
      uploadsBegun++;
      BlobUpload upload = super.upload(name, priority);
      return new BlobUpload() {
        @Override
        public CompletableFuture<Void> write(ByteBuffer part) {
          return upload.write(part);
        }

        @Override
        public CompletableFuture<Void> finish() {
          uploadsEnded++;
          return upload.finish();
        }

        @Override
        public CompletableFuture<Void> abort() {
          return upload.abort();
        }
      };
    }
  }
}
