package keystone.store;

import static keystone.store.testing.Reads.IDS;
import static keystone.store.testing.Reads.count;
import static keystone.store.testing.Reads.expand;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.cache.DiskCache;
import keystone.blob.cache.Rank;
import keystone.model.Direction;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.read.Limit;
import keystone.store.manifest.SegmentRef;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node has copied an object while it was corrupt, and the bucket's has since been put right. */
final class CorruptCopiesTest {
  private static final int EDGES = 50_000;
  private static final int IN_A_LIST = 100;
  private static final int PAST_THE_BLOCK = 12;

  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "1000000000, true", "1000000000, false"})
  void aReadSucceedsAtOnce(long memoryBytes, boolean inList) {
    TestStore test = mendedAfterCopying(memoryBytes, inList);

    assertThat(count(test.read(expand(IDS, Limit.NONE), Reads.of(VertexId.of(0, 1)))))
        .isEqualTo(EDGES);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "1000000000, true", "1000000000, false"})
  void aJobSucceedsAtOnce(long memoryBytes, boolean inList) {
    TestStore test = mendedAfterCopying(memoryBytes, inList);
    test.catalog =
        TestStore.catalogWith(List.of(), List.of(new Index(1, "edges", true, 0, List.of(0), 100)));

    test.mergeWhileDue();

    assertThat(test.partition.manifest().segments().getFirst().indexFile(1)).isNotNull();
  }

  private static TestStore mendedAfterCopying(long memoryBytes, boolean inList) {
    TestStore test = new TestStore(StoreSettings.withMemory(memoryBytes));
    SegmentRef segment =
        test.importSegment(writer -> {
          writer.vertex(0, 1, null);
          for (int id = 0; id < EDGES; id++) {
            writer.edge(Direction.OUT, 0, 0, VertexId.of(0, id).hash(), null, id);
            writer.putLong(0, id);
          }
        });
    int size = (int) segment.sizeBytes();
    byte[] good = test.await(test.blobs.get(segment.name(), 0, size, Urgency.BACKGROUND));
    byte[] bad = good.clone();
    bad[inList ? IN_A_LIST : size - segment.footerBytes() - PAST_THE_BLOCK] ^= 1;
    put(test, segment, bad);
    DiskCache disk = test.restartWithDisk(64 << 20, _ -> {});
    test.await(disk.keep(segment.name(), size, Rank.SERVED).thenApply(_ -> true));
    test.store.maintain();
    test.simulation.runFor(Duration.ofSeconds(5));
    assertThat(disk.cachedBytes(segment.name())).isEqualTo(size);
    put(test, segment, good);
    return test;
  }

  private static void put(TestStore test, SegmentRef segment, byte[] bytes) {
    test.await(
        test.blobs
            .put(segment.name(), ByteBuffer.wrap(bytes), Priority.QUERY)
            .thenApply(_ -> true));
  }
}
