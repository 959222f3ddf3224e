package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.catalog.IndexKind;
import keystone.model.catalog.IndexType;
import keystone.model.change.Change;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.search.Places;
import keystone.model.search.Search;
import keystone.model.search.TermQuery;
import keystone.model.search.TermSet;
import keystone.model.search.Trigrams;
import keystone.model.value.Crs;
import keystone.model.value.Point;
import keystone.store.read.ReadLimits;
import keystone.store.segment.SegmentLimits;
import keystone.store.testing.TestStore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A search gives few rows beside its matches, wherever they are stored. */
class TermSearchTest {
  private static final int NAME = 0;
  private static final int ROWS = 3000;
  private static final IndexType TEXT = IndexKind.TEXT.configured(Map.of());

  private final TestStore test =
      new TestStore(
          new StoreSettings(
              1 << 30, new SegmentLimits(300, 32, 200, 400, 4), new ReadLimits(50, 600, 4000)));

  enum Place {
    MEMORY,
    FLUSHED,
    BACKFILLED_AND_COLD
  }

  @ParameterizedTest
  @EnumSource
  void onlyVerticesWithTheTermsAreGiven(Place place) {
    store(
        place,
        TEXT,
        false,
        key ->
            new Change.PutVertex(
                VertexId.of(0, key),
                PropertyMap.EMPTY.with(NAME, "n" + key).with(1, "padding".repeat(30))));
    assertThat(found(TEXT, false, Trigrams.containing("123")))
        .containsExactly(
            123, 1123, 1230, 1231, 1232, 1233, 1234, 1235, 1236, 1237, 1238, 1239, 2123);
    assertThat(found(TEXT, false, Trigrams.endingWith("7")))
        .hasSize(ROWS / 10)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @EnumSource
  void onlyThoseOfAHubsEdgesAreGivenThatAreInTheBox(Place place) {
    IndexType type = IndexKind.POINT.configured(Map.of());
    store(
        place,
        type,
        true,
        key ->
            new Change.AddEdge(
                VertexId.of(0, 0),
                Direction.OUT,
                0,
                VertexId.of(0, key),
                key + 1,
                PropertyMap.EMPTY.with(
                    NAME,
                    Point.of(Crs.CARTESIAN, key % 100 - 50.0, Math.floor(key / 100.0) - 15))));
    assertThat(found(type, true, Places.near(Point.of(Crs.CARTESIAN, 0, 0), 1)))
        .containsExactly(1449, 1450, 1451, 1549, 1550, 1551, 1649, 1650, 1651);
  }

  @ParameterizedTest
  @EnumSource
  void aRowWithATermTooLongToListIsAlwaysGiven(Place place) {
    IndexType type = IndexKind.FULLTEXT.configured(Map.of("fulltext.analyzer", "keyword"));
    store(
        place,
        type,
        false,
        key ->
            new Change.PutVertex(
                VertexId.of(0, key),
                PropertyMap.EMPTY.with(NAME, key == 5 ? "x".repeat(300) : "n" + key)));
    assertThat(found(type, false, new TermQuery.Has(0, new TermSet.Prefix(new byte[] {'x'}))))
        .containsExactly(5);
  }

  private void store(Place place, IndexType type, boolean onEdges, LongFunction<Change> row) {
    Catalog indexed =
        TestStore.catalogWith(
            List.of(), List.of(Index.unbuilt(1, "terms", type, onEdges, 0, List.of(NAME))));
    test.catalog = place == Place.FLUSHED ? indexed : Catalog.EMPTY;
    test.commit(LongStream.range(0, ROWS).mapToObj(row).toList());
    if (place != Place.MEMORY) {
      test.flush();
    }
    if (place == Place.BACKFILLED_AND_COLD) {
      test.catalog = indexed;
      test.mergeWhileDue();
      test.restart();
    }
  }

  private long[] found(IndexType type, boolean onEdges, TermQuery query) {
    List<Filter> filters = List.of(new Search(type, List.of(NAME), query).asFilter());
    ReadSpec spec =
        onEdges
            ? new ReadSpec.EdgeScan(0, false, filters, Limit.NONE, Projection.EVERYTHING)
            : new ReadSpec.Scan(0, filters, Limit.NONE, Projection.EVERYTHING);
    return test.read(spec, ReadInput.NONE).stream()
        .map(reply -> reply.rows().vertices())
        .flatMapToLong(vertices -> IntStream.range(0, vertices.size()).mapToLong(vertices::key))
        .sorted()
        .toArray();
  }
}
