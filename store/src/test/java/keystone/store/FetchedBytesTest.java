package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import keystone.model.VertexId;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.store.read.PartitionReader;
import keystone.store.read.ReadTask;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What reads have fetched counts against a share of the heap, until they are answered. */
final class FetchedBytesTest {
  private static final int ROW_BYTES = 10 << 20;
  private static final ReadSpec ROW = new ReadSpec.Fetch(List.of(), Projection.EVERYTHING);

  /** Its reads may hold one such row, and not two. */
  private final TestStore test =
      new TestStore(StoreSettings.withMemory(1 << 20).withWorkingBytes(12L * ROW_BYTES));

  private final PartitionReader reader = test.store.newReader();

  @BeforeEach
  void load() {
    test.importSegment(writer -> {
      writer.vertex(0, 1, null);
      writer.row();
      writer.put(0, "x".repeat(ROW_BYTES));
    });
    test.store.maintain();
    test.settle();
  }

  @Test
  void aReadWhoseBytesHaveComeStillHoldsItsRoom() {
    ReadTask first = fetched();

    assertThat(refusalsOf(fetched())).containsExactly(ReadReply.Reason.OVERLOADED);
    assertThat(refusalsOf(first)).isEmpty();
    assertThat(refusalsOf(fetched())).isEmpty();
  }

  @Test
  void aCancelledReadGivesItBack() {
    fetched().cancel();

    assertThat(refusalsOf(fetched())).isEmpty();
  }

  private ReadTask fetched() {
    ReadTask task = test.newTask(ROW, Reads.of(VertexId.of(0, 1)));
    task.keepRoom();
    assertThat(reader.read(task)).isNull();
    test.settle();
    return task;
  }

  private List<ReadReply.Reason> refusalsOf(ReadTask task) {
    return Objects.requireNonNull(reader.read(task)).refused().stream()
        .map(ReadReply.Refusal::reason)
        .toList();
  }
}
