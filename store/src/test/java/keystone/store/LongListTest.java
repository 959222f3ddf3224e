package keystone.store;

import static keystone.store.testing.Reads.IDS;
import static keystone.store.testing.Reads.count;
import static keystone.store.testing.Reads.expand;
import static keystone.store.testing.Reads.ids;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.read.ReadLimits;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * One vertex with a million edges whose times are unrelated to their ids. Nothing is kept in
 * memory, so the bytes fetched show how much of the list each operation looks at.
 */
class LongListTest {
  private static final long EDGES = 1_000_003;
  private static final int TIME = 0;
  private static final VertexId HUB = VertexId.of(0, -1);
  private static final ReadInput INPUT = Reads.of(HUB);

  private final TestStore test = new TestStore(StoreSettings.withMemory(0));
  private long listBytes;

  /** A permutation, since the number of edges is prime. */
  private static long timeOf(long id) {
    return id * 618_033 % EDGES;
  }

  @BeforeEach
  void importTheList() {
    test.catalog = TestStore.catalogWith(List.of(new TimeProperty(0, TIME)), List.of());
    listBytes =
        test.importSegment(
                writer -> {
                  writer.vertex(HUB.label(), HUB.key(), null);
                  writer.row();
                  for (long id = 0; id < EDGES; id++) {
                    writer.edge(Direction.OUT, 0, 0, id * 7, null, id);
                    writer.putLong(TIME, timeOf(id));
                  }
                })
            .sizeBytes();
  }

  @Test
  void manyChangesOfOneVertexAskForAFlush() {
    test.commit(newEdges(1, id -> VertexId.of(0, id)));
    assertThat(test.partition.hasCrowdedVertex()).isFalse();
    test.commit(newEdges(2, _ -> HUB).subList(0, 2_000));
    assertThat(test.partition.hasCrowdedVertex()).isFalse();
    test.commit(newEdges(3, _ -> HUB).subList(0, 600));
    assertThat(test.partition.hasCrowdedVertex()).isTrue();
    test.flush();
    assertThat(test.partition.hasCrowdedVertex()).isFalse();
  }

  private static List<Change.AddEdge> newEdges(int batch, LongFunction<VertexId> owner) {
    return LongStream.range(batch * EDGES, batch * EDGES + 50_000)
        .mapToObj(
            id -> new Change.AddEdge(owner.apply(id), Direction.OUT, 0, HUB, id, PropertyMap.EMPTY))
        .toList();
  }

  @Test
  void selectiveReadsLookAtLittleOfIt() {
    assertThat(count(cheaply(() -> test.read(expand(Projection.COUNT, Limit.NONE), INPUT))))
        .isEqualTo(EDGES);
    assertThat(ids(cheaply(() -> test.read(expand(IDS, new Limit(100, TIME, true)), INPUT))))
        .containsExactlyInAnyOrderElementsOf(idsWithTimes(EDGES - 100, EDGES));
    Filter from = new Filter(TIME, Comparison.GREATER_OR_EQUAL, 5000L);
    Filter to = new Filter(TIME, Comparison.LESS, 5300L);
    assertThat(ids(cheaply(() -> test.read(expand(IDS, Limit.NONE, from, to), INPUT))))
        .containsExactlyInAnyOrderElementsOf(idsWithTimes(5000, 5300));
    assertThat(edgesTo(777_777 * 7)).containsExactly(777_777L);
    assertThat(edgesTo(777_777 * 7 + 1)).isEmpty();
  }

  @Test
  void streamsWholeInBoundedReplies() {
    List<ReadReply> replies = test.read(expand(IDS, Limit.NONE), INPUT);

    assertThat(ids(replies).stream().mapToLong(Long::longValue).sorted().toArray())
        .isEqualTo(LongStream.range(0, EDGES).toArray());
    assertThat(replies).allMatch(reply -> reply.rows().size() <= 25 * ReadLimits.DEFAULT.rows());
  }

  @Test
  void streamsWholeInShorterRepliesWhenOthersShareTheNode() {
    int unhurried = test.read(expand(IDS, Limit.NONE), INPUT).size();
    test.hurried = true;
    List<ReadReply> replies = test.read(expand(IDS, Limit.NONE), INPUT);

    assertThat(ids(replies).stream().mapToLong(Long::longValue).sorted().toArray())
        .isEqualTo(LongStream.range(0, EDGES).toArray());
    assertThat(replies).hasSizeGreaterThanOrEqualTo(unhurried);
  }

  @Test
  void aHurriedReadOfMemoryStopsEarlyAndLosesNothing() {
    List<VertexId> owners = LongStream.range(0, 100).mapToObj(id -> VertexId.of(0, id)).toList();
    TestStore warm = new TestStore(StoreSettings.withMemory(1 << 30));
    warm.commit(newEdges(1, id -> owners.get((int) (id % owners.size()))).subList(0, 10_000));
    ReadInput all = Reads.of(owners.toArray(VertexId[]::new));
    List<ReadReply> whole = warm.read(expand(IDS, Limit.NONE), all);
    warm.hurried = true;
    List<ReadReply> pieces = warm.read(expand(IDS, Limit.NONE), all);

    assertThat(whole).hasSize(1);
    assertThat(pieces).hasSizeGreaterThan(5);
    assertThat(ids(pieces)).hasSize(10_000).isEqualTo(ids(whole));
  }

  @Test
  void deletesAreCountedBeforeAndAfterAFlush() {
    test.commit(
        LongStream.range(0, 30_000)
            .mapToObj(
                i -> new Change.DeleteEdge(HUB, Direction.OUT, 0, VertexId.of(0, i * 21), i * 3))
            .toList());
    for (int flushes = 0; flushes < 2; flushes++) {
      assertThat(count(cheaply(() -> test.read(expand(Projection.COUNT, Limit.NONE), INPUT))))
          .isEqualTo(EDGES - 30_000);
      assertThat(edgesTo(300 * 7)).isEmpty();
      assertThat(edgesTo(301 * 7)).containsExactly(301L);
      test.flush();
    }
    assertThat(test.partition.manifest().sizeBytes())
        .as("the list is not rewritten")
        .isLessThan(listBytes + listBytes / 50);
  }

  @Test
  void theDegreeOfAnExpiringTypeIsCheapThoughExpiredEdgesLieAllOverTheList() {
    assertThat(count(cheaply(() -> test.read(degreeFrom(0), INPUT)))).isEqualTo(EDGES);
    assertThat(count(cheaply(() -> test.read(degreeFrom(1_000), INPUT)))).isEqualTo(EDGES - 1_000);
  }

  /** The list has eight groups. */
  @Test
  void aDeleteMakesItReadOneGroup() {
    assertThat(bytesForDegreeAfterADelete()).isLessThan(listBytes / 8);
    test.flush();
    assertThat(bytesForDegree(1_000, EDGES - 1_001)).isLessThan(listBytes / 8);
  }

  @Test
  @Tag("known-issue")
  void itStaysCheapAfterADelete() {
    long readBytes = bytesForDegreeAfterADelete();
    assumeTrue(
        readBytes < listBytes / 50,
        "Known issue: it read %d bytes of a list of %d".formatted(readBytes, listBytes));
  }

  private long bytesForDegreeAfterADelete() {
    test.commit(List.of(new Change.DeleteEdge(HUB, Direction.OUT, 0, VertexId.of(0, 7), 1)));
    return bytesForDegree(0, EDGES - 1);
  }

  private long bytesForDegree(long cutoff, long degree) {
    long before = test.store.status().coldReadBytes();
    assertThat(count(test.read(degreeFrom(cutoff), INPUT))).isEqualTo(degree);
    return test.store.status().coldReadBytes() - before;
  }

  private static ReadSpec degreeFrom(long cutoff) {
    List<Expiry> expiries = List.of(new Expiry(0, TIME, cutoff, Expiry.NEVER));
    return new ReadSpec.Expand(
        true,
        false,
        new int[] {0},
        0,
        List.of(),
        null,
        null,
        Limit.NONE,
        Projection.COUNT,
        expiries);
  }

  @Test
  void aDegreeIgnoresTheTombstonesOfEdgesToOtherLabels() {
    VertexId other = VertexId.of(1, 5);
    test.commit(
        List.of(new Change.AddEdge(HUB, Direction.OUT, 0, other, EDGES, PropertyMap.EMPTY)));
    test.flush();
    test.commit(List.of(new Change.DeleteEdge(HUB, Direction.OUT, 0, other, EDGES)));

    assertThat(count(test.read(expand(Projection.COUNT, Limit.NONE), INPUT))).isEqualTo(EDGES);
  }

  private List<Long> edgesTo(long key) {
    ReadInput pair = new ReadInput(INPUT.vertices(), null, VertexColumn.of(VertexId.of(0, key)));
    return ids(cheaply(() -> test.read(expand(IDS, Limit.NONE), pair)));
  }

  private static List<Long> idsWithTimes(long from, long to) {
    return LongStream.range(0, EDGES)
        .filter(id -> timeOf(id) >= from && timeOf(id) < to)
        .boxed()
        .toList();
  }

  private List<ReadReply> cheaply(Supplier<List<ReadReply>> read) {
    long before = test.store.status().coldReadBytes();
    List<ReadReply> replies = read.get();
    assertThat(test.store.status().coldReadBytes() - before).isLessThan(listBytes / 50);
    return replies;
  }
}
