package keystone.store;

import static keystone.store.testing.Reads.count;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.blob.BlobException;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Urgency;
import keystone.model.Direction;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.read.PartitionReader;
import keystone.store.read.ReadLimits;
import keystone.store.read.ReadTask;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.VertexKey;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One read of cold data asks neither for more than a queue holds, nor for too little. */
final class ColdRoundsTest {
  private static final int VERTICES = 20_000;
  private static final int OPENED = 0;
  private static final int OPEN = 1;
  private static final int NOTE = 2;
  private static final int QUEUE_LENGTH = 512;

  private final TestStore test = new TestStore(StoreSettings.withMemory(300_000));
  private final List<VertexId> all =
      LongStream.range(0, VERTICES)
          .mapToObj(key -> VertexId.of(0, key))
          .sorted(VertexKey.ORDER)
          .toList();

  @BeforeEach
  void load() {
    test.importSegment(writer -> {
      for (VertexId vertex : all) {
        writer.vertex(0, vertex.key(), null);
        writer.row();
        writer.putLong(OPENED, vertex.key());
        writer.putBoolean(OPEN, vertex.key() == VERTICES - 1);
        writer.put(NOTE, "x".repeat(300));
        writer.edge(Direction.OUT, 0, 0, 0, null, vertex.key());
        writer.putLong(OPENED, vertex.key());
        writer.putBoolean(OPEN, vertex.key() == VERTICES - 1);
      }
    });
  }

  @Test
  void aWideHopAndItsHedgesFitInTheShortestQueue() {
    test.restart(
        new ForwardingBlobStore(test.blobs) {
          private int waiting;

          @Override
          public CompletableFuture<byte[]> get(String name, long at, int length, Urgency urgency) {
            if (waiting == QUEUE_LENGTH) {
              return CompletableFuture.failedFuture(
                  new BlobException(BlobException.Kind.THROTTLED, "the queue is full"));
            }
            waiting++;
            return super.get(name, at, length, urgency).whenComplete((_, _) -> waiting--);
          }
        },
        _ -> {});
    test.settle();

    ReadSpec hop = Reads.expand(Reads.IDS, Limit.NONE);
    ReadInput everyBlock = Reads.of(all.toArray(VertexId[]::new));
    PartitionReader reader = test.store.newReader();
    List<ReadTask> others = Stream.generate(() -> test.newTask(hop, everyBlock)).limit(5).toList();
    others.forEach(task -> assertThat(reader.read(task)).isNull());

    assertThat(count(test.read(hop, everyBlock))).isEqualTo(VERTICES);
  }

  @Test
  void aHopOverShortAndLongListsAsksForEachLevelOnce() {
    TestStore tiny =
        new TestStore(
            new StoreSettings(1, new SegmentLimits(128, 4, 6, 256, 2), ReadLimits.DEFAULT));
    List<VertexId> starts = all.subList(0, 40);
    tiny.importSegment(writer -> {
      long id = 0;
      for (int i = 0; i < starts.size(); i++) {
        writer.vertex(0, starts.get(i).key(), null);
        for (int edge = 0; edge < (i % 2 == 0 ? 2 : 20); edge++) {
          writer.edge(Direction.OUT, 0, 0, edge, null, id++);
        }
      }
    });
    tiny.restart();

    ReadSpec hop = Reads.expand(Reads.IDS, Limit.NONE);
    assertThat(count(tiny.read(hop, Reads.of(starts.toArray(VertexId[]::new))))).isEqualTo(440);
    assertThat(tiny.fetchRounds).isLessThanOrEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void entriesThatFailAnotherFilterTakeFewRounds(boolean edges, boolean ordered) {
    test.catalog =
        TestStore.catalogWith(
            List.of(), List.of(new Index(1, "opened", edges, 0, List.of(OPENED), 100)));
    test.mergeWhileDue();
    test.restart();
    test.store.maintain();
    test.settle();
    Filter open = new Filter(OPEN, Comparison.EQUAL, true);
    List<Filter> filters =
        ordered ? List.of(open) : List.of(new Filter(OPENED, Comparison.LESS, 2000L), open);
    Limit one = new Limit(1, ordered ? OPENED : Limit.ANY_ORDER, false);
    Projection opened = new Projection(false, false, new int[] {OPENED}, false, false);
    ReadSpec scan =
        edges
            ? new ReadSpec.EdgeScan(0, false, filters, one, opened)
            : new ReadSpec.Scan(0, filters, one, opened);

    assertThat(count(test.read(scan, ReadInput.NONE))).isEqualTo(ordered ? 1 : 0);
    assertThat(test.fetchRounds).isLessThan(40);
  }
}
