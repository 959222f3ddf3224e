package keystone.store;

import static keystone.store.testing.ColdGraph.VERTICES;
import static keystone.store.testing.ColdGraph.DEGREE;
import static keystone.store.testing.ColdGraph.PLENTY_BYTES;
import static keystone.store.testing.ColdGraph.ALL_EDGES;
import static keystone.store.testing.ColdGraph.loaded;
import static keystone.store.testing.ColdGraph.maintain;
import static keystone.store.testing.ColdGraph.vertices;
import static java.util.Objects.requireNonNull;
import static keystone.blob.cache.CachingBlobStore.PAGE_BYTES;
import static keystone.store.testing.Reads.IDS;
import static keystone.store.testing.Reads.count;
import static keystone.store.testing.Reads.expand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.cache.CachingBlobStore;
import keystone.blob.cache.DiskCache;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.column.Shapes;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.store.page.Page;
import keystone.store.read.PartitionReader;
import keystone.store.read.ReadLimits;
import keystone.store.read.ReadTask;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.VertexKey;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import keystone.store.tier.Tier;
import keystone.store.tier.TierStatus;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What cannot be read is refused, and never answered short. */
final class UnreadableDataTest {
  @ParameterizedTest
  @ValueSource(longs = {0, PLENTY_BYTES})
  void aDamagedObjectIsRefusedAndNeverAnsweredShort(long memoryBytes) {
    List<UnaryOperator<byte[]>> damages =
        List.of(
            bytes -> flipped(bytes, 100),
            bytes -> flipped(bytes, bytes.length - 100),
            bytes -> Arrays.copyOf(bytes, bytes.length / 2));
    for (UnaryOperator<byte[]> damage : damages) {
      TestStore test = loaded(memoryBytes);
      SegmentRef segment = test.partition.manifest().segments().getFirst();
      byte[] bytes = damage.apply(bytesOf(test, segment));
      test.await(test.blobs.delete(segment.name()).thenApply(_ -> true));
      test.await(
          test.blobs
              .put(segment.name(), ByteBuffer.wrap(bytes), Priority.QUERY)
              .thenApply(_ -> true));
      test.restart();
      maintain(test);

      List<ReadReply> replies = test.read(ALL_EDGES, vertices(0, VERTICES));

      List<ReadReply.Refusal> refused =
          replies.stream().flatMap(reply -> reply.refused().stream()).toList();
      assertThat(refused)
          .isNotEmpty()
          .allMatch(each -> each.reason() == ReadReply.Reason.UNAVAILABLE);
      assertThat(count(replies)).isEqualTo((long) (VERTICES - refused.size()) * DEGREE);
    }
  }

  @Test
  void aVersionBelowTheSnapshotIsRefused() {
    TestStore test = loaded(PLENTY_BYTES);

    List<ReadReply> replies =
        test.read(ALL_EDGES, vertices(0, 1), test.version - 1, List.of(), () -> {});

    assertThat(replies.getFirst().refused())
        .containsExactly(new ReadReply.Refusal(0, ReadReply.Reason.TOO_OLD));
  }

  @Test
  void anUnknownFormatVersionIsNamed() {
    TestStore test = loaded(0);
    SegmentRef segment = test.partition.manifest().segments().getFirst();
    byte[] bytes = bytesOf(test, segment);
    ByteWriter footer = new ByteWriter();
    footer.writeRaw(
        bytes, bytes.length - segment.footerBytes(), segment.footerBytes() - Page.TRAILER_BYTES);
    footer.setInt(Integer.BYTES, 99);
    Page.seal(footer);

    assertThatThrownBy(
            () -> new SegmentFooter(Page.open(footer.array(), 0, footer.size()), new Shapes()))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("format version 99");
  }

  private static byte[] bytesOf(TestStore test, SegmentRef segment) {
    return test.await(
        test.blobs.get(segment.name(), 0, (int) segment.sizeBytes(), Urgency.BACKGROUND));
  }

  private static byte[] flipped(byte[] bytes, int at) {
    byte[] copy = bytes.clone();
    copy[at] ^= 1;
    return copy;
  }
}
