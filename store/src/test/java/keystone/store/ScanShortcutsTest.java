package keystone.store;

import static keystone.store.testing.ColdGraph.DEGREE;
import static keystone.store.testing.ColdGraph.VERTICES;
import static keystone.store.testing.Reads.count;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.read.PartitionReader;
import keystone.store.read.ReadTask;
import keystone.store.segment.VertexKey;
import keystone.store.testing.ColdGraph;
import keystone.store.testing.TestStore;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts, small labels and ranges of keys leave a cold segment's thousand blocks unread. */
class ScanShortcutsTest {
  private final TestStore test = ColdGraph.loaded(0);

  @AfterEach
  void fewPiecesWereFetched() {
    assertThat(test.store.status().coldReads()).isLessThan(150);
  }

  @Test
  void countsTakeInEveryLayer() {
    ReadSpec edges = new ReadSpec.EdgeScan(0, false, List.of(), Limit.NONE, Projection.COUNT);
    ReadSpec vertices = new ReadSpec.Scan(0, List.of(), Limit.NONE, Projection.COUNT);
    test.commit(
        List.of(
            put(VertexId.of(0, 5)),
            put(VertexId.of(0, -1)),
            put(VertexId.of(0, -2)),
            deleteEdge(0)));
    test.flush();
    test.commit(
        List.of(
            new Change.DeleteVertex(VertexId.of(0, -1)), put(VertexId.of(0, "a")), deleteEdge(1)));

    assertThat(rows(edges)).isEqualTo(VERTICES * DEGREE - 2);
    assertThat(rows(vertices)).isEqualTo(VERTICES + 2);
  }

  @Test
  void aRangeOfKeysIsLookedUp() {
    List<Filter> range =
        List.of(
            new Filter(Filter.KEY, Comparison.GREATER, 9_000.5),
            new Filter(Filter.KEY, Comparison.LESS, 9_021L));
    assertThat(rows(new ReadSpec.Scan(0, range, Limit.NONE, Projection.EVERYTHING))).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstKeysAreLookedUp(boolean descending) {
    Limit page = new Limit(20, Filter.KEY, descending);
    assertThat(rows(new ReadSpec.Scan(0, List.of(), page, Projection.EVERYTHING))).isEqualTo(20);
  }

  @Test
  void aSmallLabelAndAPrefixAreLookedUpAmongOtherRecords() {
    List<VertexId> sorted =
        IntStream.range(0, VERTICES)
            .mapToObj(n -> VertexId.of(n < 10 ? 1 : 2, "user-" + n))
            .sorted(VertexKey.ORDER)
            .toList();
    test.importSegment(writer -> {
      for (VertexId vertex : sorted) {
        writer.vertex(vertex.label(), vertex.key(), vertex.text());
        writer.row();
        writer.put(0, "a wide row ".repeat(20));
      }
    });
    List<Filter> prefix = List.of(new Filter(Filter.KEY, Comparison.STARTS_WITH, "user-777"));

    assertThat(rows(new ReadSpec.Scan(1, List.of(), Limit.NONE, Projection.EVERYTHING)))
        .isEqualTo(10);
    assertThat(rows(new ReadSpec.Scan(2, prefix, Limit.NONE, Projection.EVERYTHING))).isEqualTo(11);
  }

  @Test
  void aStableScanStartsWithASmallReply() {
    ReadTask task =
        test.newTask(
            new ReadSpec.Scan(0, List.of(), Limit.NONE.withStable(true), Projection.VERTICES),
            ReadInput.NONE);
    PartitionReader reader = test.store.newReader();
    ReadReply reply;
    while ((reply = reader.read(task)) == null) {
      test.await(task.loaded().thenApply(_ -> true));
    }
    assertThat(reply.rows().size()).isBetween(1, 2_000);
  }

  private long rows(ReadSpec scan) {
    return count(test.read(scan, ReadInput.NONE));
  }

  private static Change put(VertexId vertex) {
    return new Change.PutVertex(vertex, PropertyMap.EMPTY);
  }

  private static Change deleteEdge(long id) {
    return new Change.DeleteEdge(
        VertexId.of(0, 0), Direction.OUT, 0, VertexId.of(0, VertexId.of(0, id).hash()), id);
  }
}
