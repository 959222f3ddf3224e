package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Urgency;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.change.Change;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.SegmentRef.IndexFile;
import keystone.store.read.ReadLimits;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.VertexKey;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What index builds read of a cold segment whose vertices have wide rows and many edges. */
final class IndexBuildReadsTest {
  private static final int VERTICES = 6_000;
  private static final int NUMBER = 0;
  private static final int SPARSE = 1;
  private static final int MIXED = 2;
  private static final int ESSAY = 3;
  private static final int AMOUNT = 4;
  private static final int ABSENT = 5;

  private final TestStore test =
      new TestStore(
          new StoreSettings(0, new SegmentLimits(4096, 32, 4096, 1024, 128), ReadLimits.DEFAULT));
  private final Map<String, Long> readBytes = new HashMap<>();
  private final SegmentRef loaded;

  IndexBuildReadsTest() {
    SplittableRandom random = new SplittableRandom(1);
    List<VertexId> vertices =
        IntStream.range(0, VERTICES)
            .mapToObj(key -> key % 3 == 2 ? VertexId.of(1, "key " + key) : VertexId.of(0, key))
            .sorted(VertexKey.ORDER)
            .toList();
    loaded =
        test.importSegment(writer -> {
          long id = 0;
          for (VertexId vertex : vertices) {
            writer.vertex(vertex.label(), vertex.key(), vertex.text());
            writer.row();
            writer.putLong(NUMBER, random.nextInt(1000));
            writer.put(SPARSE, random.nextInt(200) == 0 ? "rare" : null);
            writer.put(MIXED, random.nextInt(50) == 0 ? (Object) 0.5 : (Object) random.nextLong(9));
            writer.put(ESSAY, "x".repeat(400) + id);
            for (int edge = 0; edge < 20; edge++) {
              writer.edge(Direction.OUT, 0, 0, random.nextLong(), null, ++id);
              writer.putLong(AMOUNT, random.nextInt(1000));
            }
          }
        });
  }

  @BeforeEach
  void countReads() {
    test.restart(
        new ForwardingBlobStore(test.blobs) {
          @Override
          public CompletableFuture<byte[]> get(
              String name, long offset, int length, Urgency urgency) {
            readBytes.merge(name, (long) length, Long::sum);
            return super.get(name, offset, length, urgency);
          }
        },
        _ -> {});
    test.settle();
    readBytes.clear();
  }

  @Test
  void narrowPropertiesAreReadWithoutTheRestAndGiveTheFilesThatTheRecordsDo() {
    List<Index> indexes = new ArrayList<>();
    for (int label = 0; label < 2; label++) {
      for (List<Integer> properties :
          List.of(
              List.of(NUMBER),
              List.of(SPARSE),
              List.of(MIXED),
              List.of(ABSENT),
              List.of(NUMBER, SPARSE, ABSENT))) {
        indexes.add(new Index(indexes.size(), "i" + indexes.size(), false, label, properties, 100));
      }
    }
    List<byte[]> fromCopies = new ArrayList<>();
    for (Index index : indexes) {
      assertThat(shareReadFor(List.of(index))).isLessThan(0.05);
      fromCopies.add(fileOf(index));
    }

    shareReadFor(List.of());
    for (Index index : indexes) {
      Index onEdges = new Index(100 + index.id(), "e", true, 0, List.of(AMOUNT), 100);
      assertThat(shareReadFor(List.of(index, onEdges))).isGreaterThan(0.9);
      assertThat(fileOf(index)).isEqualTo(fromCopies.get(index.id()));
    }
  }

  @Test
  void allTheIndexesThatNeedTheRecordsShareOnePass() {
    List<Index> indexes =
        List.of(
            new Index(0, "a", false, 0, List.of(ESSAY), 100),
            new Index(1, "b", false, 1, List.of(ESSAY), 100),
            new Index(2, "c", true, 0, List.of(AMOUNT), 100));

    assertThat(shareReadFor(indexes)).isBetween(0.9, 1.1);
  }

  @Test
  void aMergeIndexesItsOutputWithoutReadingItBack() {
    Index onEdges = new Index(0, "e", true, 0, List.of(AMOUNT), 100);
    shareReadFor(List.of(onEdges));
    byte[] backfilled = fileOf(onEdges);
    test.commit(List.of(new Change.PutVertex(VertexId.of(0, 0), PropertyMap.EMPTY)));
    test.flush();

    test.store.hurryPurges(test.version);
    test.install(test.startMerge());

    SegmentRef merged = test.partition.manifest().segments().getFirst();
    assertThat(merged.name()).isNotEqualTo(loaded.name());
    assertThat(readBytes.getOrDefault(merged.name(), 0L)).isLessThan(merged.sizeBytes() / 20);
    assertThat(fileOf(onEdges)).isEqualTo(backfilled);
  }

  private double shareReadFor(List<Index> indexes) {
    readBytes.clear();
    test.catalog = TestStore.catalogWith(List.of(), indexes);
    test.mergeWhileDue();
    return (double) readBytes.getOrDefault(loaded.name(), 0L) / (double) loaded.sizeBytes();
  }

  private byte[] fileOf(Index index) {
    SegmentRef segment = test.partition.manifest().segments().getFirst();
    assertThat(segment.isIndexedBy(index)).isTrue();
    IndexFile file = segment.indexFile(index.id());
    if (file == null || !file.isObject()) {
      return file == null ? new byte[0] : file.inlineBytes();
    }
    return test.await(test.blobs.get(file.name(), 0, (int) file.sizeBytes(), Urgency.BACKGROUND));
  }
}
