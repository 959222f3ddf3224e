package keystone.store;

import static keystone.store.testing.ColdGraph.ALL_EDGES;
import static keystone.store.testing.ColdGraph.DEGREE;
import static keystone.store.testing.ColdGraph.PLENTY_BYTES;
import static keystone.store.testing.ColdGraph.VERTICES;
import static keystone.store.testing.ColdGraph.loaded;
import static keystone.store.testing.ColdGraph.maintain;
import static keystone.store.testing.ColdGraph.vertices;
import static keystone.store.testing.Reads.count;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.store.column.Shapes;
import keystone.store.manifest.SegmentRef;
import keystone.store.page.Page;
import keystone.store.segment.SegmentFooter;
import keystone.store.testing.TestStore;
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
