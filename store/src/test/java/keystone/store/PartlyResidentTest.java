package keystone.store;

import static keystone.store.testing.ColdGraph.PLENTY_BYTES;
import static keystone.store.testing.ColdGraph.TIME;
import static keystone.store.testing.ColdGraph.maintain;
import static keystone.store.testing.ColdGraph.vertices;
import static keystone.store.testing.Reads.IDS;
import static keystone.store.testing.Reads.ids;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import keystone.model.Direction;
import keystone.model.VertexId;
import keystone.model.catalog.TimeProperty;
import keystone.model.read.Limit;
import keystone.model.read.ReadSpec;
import keystone.store.segment.VertexKey;
import keystone.store.testing.TestStore;
import keystone.store.tier.Tier;
import keystone.store.tier.TierStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A window of several slabs, in memory for three quarters of it. */
final class PartlyResidentTest {
  private static final int VERTICES = 8_000;
  private static final int DEGREE = 10;
  private static final int READS = 32;

  private final TestStore test = new TestStore(StoreSettings.withMemory(PLENTY_BYTES));

  @BeforeEach
  void loadWindow() {
    test.importSegment(writer ->
        LongStream.range(0, VERTICES)
            .mapToObj(key -> VertexId.of(0, key))
            .sorted(VertexKey.ORDER)
            .forEach(vertex -> {
              writer.vertex(0, vertex.key(), null);
              writer.row();
              for (Direction direction : Direction.values()) {
                for (int edge = 0; edge < DEGREE; edge++) {
                  long id = firstId(direction, vertex.key()) + edge;
                  writer.edge(direction, 0, 0, VertexId.of(0, id).hash(), null, id);
                  writer.putLong(TIME, edge);
                }
              }
            }));
    test.catalog = TestStore.catalogWith(List.of(new TimeProperty(0, TIME, 100)), List.of());
    test.mergeWhileDue();
    maintain(test);
  }

  @Test
  void theDirectionThatIsReadStaysInMemoryAndTheOtherIsFetched() {
    coldReadsOf(Direction.OUT);
    shrinkMemory();

    assertThat(coldReadsOf(Direction.OUT)).isZero();
    assertThat(coldReadsOf(Direction.IN)).isPositive();
    TierStatus status = test.store.status();
    assertThat(status.footerBytes() + status.residentBytes() + status.cacheBytes())
        .isLessThanOrEqualTo(status.budgetBytes());
    assertThat(test.store.newReader().holdsEverything()).isFalse();
  }

  @Test
  void givingUpListsNeedsNoBlobStore() {
    coldReadsOf(Direction.OUT);
    for (String name : test.partition.manifest().objectNames()) {
      test.await(test.blobs.delete(name).thenApply(_ -> true));
    }
    shrinkMemory();

    assertThat(coldReadsOf(Direction.OUT)).isZero();
  }

  @Test
  void aWindowThatWasEvictedReturnsInPartOnceItIsRead() {
    shrinkMemory();
    assertThat(test.store.status().residentBytes()).isZero();

    coldReadsOf(Direction.OUT);
    maintain(test);

    assertThat(test.store.status().residentBytes()).isPositive();
    assertThat(coldReadsOf(Direction.OUT)).isZero();
  }

  @Test
  void memoryFollowsAChangeOfDirection() {
    coldReadsOf(Direction.OUT);
    shrinkMemory();

    for (int second = 0; second < 10; second++) {
      coldReadsOf(Direction.IN);
      maintain(test);
    }

    assertThat(test.store.status().residentBytes()).isPositive();
    assertThat(coldReadsOf(Direction.IN)).isZero();
  }

  @Test
  void theListsReturnWhenThereIsRoom() {
    coldReadsOf(Direction.OUT);
    shrinkMemory();

    test.store.borrow(0);
    maintain(test);

    assertThat(test.store.tierOf(test.partition)).isEqualTo(Tier.RESIDENT);
    assertThat(coldReadsOf(Direction.IN)).isZero();
  }

  private void shrinkMemory() {
    TierStatus status = test.store.status();
    test.store.borrow(status.residentBytes() * 3 / 4 - status.budgetBytes());
    maintain(test);
  }

  /** Reads, and checks, every vertex's list in a direction. */
  private long coldReadsOf(Direction direction) {
    long before = test.store.status().coldReads();
    boolean out = direction == Direction.OUT;
    ReadSpec spec =
        new ReadSpec.Expand(out, !out, new int[] {0}, 0, List.of(), null, null, Limit.NONE, IDS);
    for (long from = 0, to; from < VERTICES; from = to) {
      to = from + VERTICES / READS;
      assertThat(ids(test.read(spec, vertices(from, to))).stream().sorted().toList())
          .isEqualTo(
              LongStream.range(firstId(direction, from), firstId(direction, to)).boxed().toList());
    }
    return test.store.status().coldReads() - before;
  }

  private static long firstId(Direction direction, long vertex) {
    return (direction == Direction.OUT ? vertex : VERTICES + vertex) * DEGREE;
  }
}
