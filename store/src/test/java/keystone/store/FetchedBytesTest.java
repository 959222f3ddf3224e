package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import keystone.model.VertexId;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.runtime.MemoryLedger;
import keystone.store.read.PartitionReader;
import keystone.store.read.ReadTask;
import keystone.store.testing.ColdGraph;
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
  void aLargePageWaitsForTheMemoryThatAJobHolds() {
    MemoryLedger.Claim job = test.store.workingMemory().background().claim(4L * ROW_BYTES);
    ReadTask task = fetched();
    assertThat(task.loaded()).isNotDone();

    job.close();

    assertThat(task.loaded()).isDone();
    assertThat(reader.read(task)).isNull();
    MemoryLedger.Claim flush = test.store.workingMemory().flushes().claim(4L * ROW_BYTES);
    test.settle();
    assertThat(flush.isWaiting()).isTrue();
    assertThat(refusalsOf(task)).isEmpty();
    assertThat(flush.isWaiting()).isFalse();
  }

  @Test
  void aCancelledReadGivesItBack() {
    fetched().cancel();

    assertThat(refusalsOf(fetched())).isEmpty();
  }

  @Test
  void readsThatNeedTheSameFooterTakeRoomForItOnce() {
    int roomBytes = 256 << 10;
    TestStore cold = new TestStore(StoreSettings.withMemory(0).withWorkingBytes(8L * roomBytes));
    ColdGraph.importVertices(cold, 0, ColdGraph.VERTICES);
    ColdGraph.maintain(cold);
    PartitionReader coldReader = cold.store.newReader();
    List<ReadTask> tasks =
        IntStream.range(0, 20)
            .mapToObj(key -> cold.newTask(ColdGraph.ALL_EDGES, ColdGraph.vertices(key, key + 1)))
            .toList();
    assertThat(cold.partition.manifest().segments().getFirst().footerBytes() * tasks.size())
        .isGreaterThan(2 * roomBytes);
    tasks.forEach(ReadTask::keepRoom);

    // The footer, which memory cannot keep, and then each one's block.
    for (int round = 0; round < 2; round++) {
      assertThat(tasks).allSatisfy(task -> assertThat(coldReader.read(task)).isNull());
      cold.settle();
    }

    assertThat(tasks)
        .map(task -> Objects.requireNonNull(coldReader.read(task)))
        .allSatisfy(reply -> assertThat(reply.rows().size()).isEqualTo(ColdGraph.DEGREE));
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
