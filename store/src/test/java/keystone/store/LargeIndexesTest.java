package keystone.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.catalog.IndexKind;
import keystone.model.catalog.IndexType;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Tokens;
import keystone.model.change.Change;
import keystone.model.read.Comparison;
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
import keystone.store.segment.CopyLimits;
import keystone.store.segment.SegmentLimits;
import keystone.store.testing.ExpectedRows;
import keystone.store.testing.ModelGraph;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Compares every kind of index, on properties, keys, second labels and edges, with a model, along
 * each path that only large data takes. docs/testing.md lists those.
 */
final class LargeIndexesTest {
  private static final int VERTICES = 1200;
  private static final int CUSTOMER = 1;

  /** Its vertices have nothing but their keys. */
  private static final int TAG = 2;

  /** Its vertices have more properties between them than column copies list. */
  private static final int FORM = 3;

  private static final int KEY = 0;
  private static final int NUMBER = 1;
  private static final int NAME = 2;
  private static final int PLACE = 3;
  private static final int RARE = 4;
  private static final int ESSAY = 5;
  private static final int MARK = 6;
  private static final int FIRST_FIELD = 7;
  private static final IndexType TEXT = IndexKind.TEXT.configured(Map.of());
  private static final IndexType WORDS = IndexKind.FULLTEXT.configured(Map.of());
  private static final IndexType POINTS = IndexKind.POINT.configured(Map.of());
  private static final Filter MARKED = new Filter(MARK, Comparison.EQUAL, true);

  /** Files have many runs, and a hub's list many groups. */
  private static final SegmentLimits LIMITS = new SegmentLimits(512, 8, 16, 2000, 8);

  private final List<Index> indexes = new ArrayList<>();
  private final List<List<ReadSpec>> questions = new ArrayList<>();
  private final ModelGraph model = new ModelGraph();

  /** How much of a segment has column copies. */
  enum Copied {
    NOTHING(new CopyLimits(Long.MAX_VALUE, 1 << 20, 1)),
    NARROWEST_COLUMNS(new CopyLimits(0, 1 << 20, 0.04)),
    LATER_STRETCHES(new CopyLimits(10_000, 20_000, 1)),
    ONE_STRETCH(new CopyLimits(0, 1 << 30, 1));

    @SuppressWarnings("ImmutableEnumChecker") // A record of numbers.
    final CopyLimits limits;

    Copied(CopyLimits limits) {
      this.limits = limits;
    }
  }

  LargeIndexesTest() {
    for (int label : List.of(CUSTOMER, TAG, FORM)) {
      onTerms(TEXT, false, label, KEY);
      onTerms(WORDS, false, label, KEY, RARE);
    }
    onTerms(TEXT, false, CUSTOMER, MARK, KEY);
    onTerms(WORDS, false, CUSTOMER, MARK, KEY, RARE);
    onRange(false, CUSTOMER, RARE);
    onRange(false, FORM, FIRST_FIELD + 299);
    for (int subject = 0; subject < 3; subject++) {
      boolean edges = subject == 0;
      int of = edges ? 0 : CUSTOMER;
      int[] lead = subject == 2 ? new int[] {MARK} : new int[0];
      onRange(edges, of, with(lead, NUMBER));
      onRange(edges, of, with(lead, NAME, NUMBER));
      onRange(edges, of, with(lead, ESSAY));
      onTerms(TEXT, edges, of, with(lead, NAME));
      onTerms(WORDS, edges, of, with(lead, NAME, ESSAY));
      onTerms(POINTS, edges, of, with(lead, PLACE));
    }
  }

  @ParameterizedTest
  @EnumSource
  void eachIsBackfilledByItself(Copied copied) {
    TestStore test = loaded(LIMITS.withCopies(copied.limits), List.of());
    for (Index index : indexes) {
      test.catalog = catalogWith(List.of(index));
      test.mergeWhileDue();
      check(test, List.of(index));
    }
  }

  @ParameterizedTest
  @EnumSource
  void thoseOnVerticesShareTheirPasses(Copied copied) {
    TestStore test = loaded(LIMITS.withCopies(copied.limits), List.of());
    List<Index> onVertices = indexes.stream().filter(index -> !index.onEdges()).toList();
    test.catalog = catalogWith(onVertices);
    test.mergeWhileDue();
    check(test, onVertices);
  }

  @ParameterizedTest
  @EnumSource(names = {"NOTHING", "ONE_STRETCH"})
  void theyAnswerAlikeAtEveryStepOfAMerge(Copied copied) {
    TestStore test = loaded(LIMITS.withCopies(copied.limits).withJobBytes(60_000), indexes);
    List<Change> changes = new ArrayList<>();
    for (int n = 0; n < VERTICES; n += 33) {
      changes.add(new Change.PutVertex(vertex(n), properties(n + 1)));
    }
    write(test, changes);
    test.store.hurryPurges(test.version);
    int steps = 0;
    for (; test.store.wantsMerge(test.partition, test.catalog); steps++) {
      check(test, indexes);
      test.store.hurryPurges(test.version);
      test.install(test.startMerge());
    }
    assertThat(steps).isGreaterThan(2);
    check(test, indexes);
  }

  private void check(TestStore test, List<Index> built) {
    test.restart();
    for (Index index : built) {
      assertThat(test.partition.manifest().segments()).allMatch(ref -> ref.isIndexedBy(index));
      long found = 0;
      for (ReadSpec spec : questions.get(index.id() - 1)) {
        List<ReadReply> replies = test.read(spec, ReadInput.NONE);
        ExpectedRows.check(model, spec, ReadInput.NONE, replies);
        found += Reads.count(replies);
      }
      assertThat(found).as("rows by %s", index).isPositive();
    }
  }

  private TestStore loaded(SegmentLimits limits, List<Index> first) {
    TestStore test = new TestStore(new StoreSettings(0, limits, new ReadLimits(50, 6000, 40_000)));
    test.catalog = catalogWith(first);
    List<Change> changes = new ArrayList<>();
    for (int n = 0; n < VERTICES; n++) {
      VertexId vertex = vertex(n);
      PropertyMap row =
          switch (vertex.label()) {
            case CUSTOMER -> n % 2 == 0 ? properties(n).with(MARK, true) : properties(n);
            case FORM -> PropertyMap.EMPTY.with(FIRST_FIELD + n / 3 % 300, 1L);
            default -> PropertyMap.EMPTY;
          };
      changes.add(new Change.PutVertex(vertex, row));
      VertexId start = n % 2 == 0 ? vertex(0) : vertex;
      changes.add(new Change.AddEdge(start, Direction.OUT, 0, vertex, n + 1, properties(n)));
    }
    write(test, changes);
    // A flush makes no column copies, and a purge does.
    write(test, changes.subList(0, 1));
    test.store.hurryPurges(test.version);
    test.mergeWhileDue();
    return test;
  }

  private void write(TestStore test, List<Change> changes) {
    changes.forEach(model::apply);
    test.commit(changes);
    test.flush();
  }

  private static VertexId vertex(int n) {
    return VertexId.of(CUSTOMER + n % 3, (String) value(KEY, n));
  }

  private static PropertyMap properties(int n) {
    PropertyMap row = PropertyMap.EMPTY;
    for (int property : List.of(NUMBER, NAME, PLACE, ESSAY)) {
      row = row.with(property, value(property, n));
    }
    return n % 600 == 0 ? row.with(RARE, value(RARE, n)) : row;
  }

  private static Object value(int property, int n) {
    return switch (property) {
      case KEY -> "key" + n;
      case NUMBER -> (long) n % 100;
      case NAME -> "name" + n % 50;
      case PLACE -> Point.of(Crs.CARTESIAN, n % 70, 1);
      case RARE -> "rare";
      // Some are too long for the pages of a range index.
      case ESSAY -> "essay ".repeat(n % 53 == 0 ? 800 : 1) + n;
      case MARK -> true;
      default -> 1L;
    };
  }

  private void onRange(boolean edges, int of, int... properties) {
    Index index = declare(IndexType.RANGE, edges, of, properties);
    questions.add(
        samples()
            .map(n ->
                scan(
                    index,
                    index.properties().stream()
                        .map(token -> new Filter(token, Comparison.EQUAL, value(token, n)))
                        .toList()))
            .toList());
  }

  /** Asks for values of the first property. */
  private void onTerms(IndexType type, boolean edges, int of, int... properties) {
    Index index = declare(type, edges, of, properties);
    int asked = properties[properties[0] == MARK ? 1 : 0];
    questions.add(
        samples()
            .map(n -> {
              Object value = value(asked, n);
              Search search = Search.of(index, of, catalogWith(List.of()), queryFor(type, value));
              Filter exact = new Filter(search.properties().getFirst(), Comparison.EQUAL, value);
              return scan(
                  index,
                  properties[0] == MARK
                      ? List.of(MARKED, search.asFilter(), exact)
                      : List.of(search.asFilter(), exact));
            })
            .toList());
  }

  private static TermQuery queryFor(IndexType type, Object value) {
    return switch (type.kind()) {
      case POINT -> Places.near((Point) value, 0.5);
      case TEXT -> Trigrams.equalTo((String) value);
      default -> new TermQuery.Has(0, new TermSet.Exact(((String) value).getBytes(UTF_8)));
    };
  }

  private static Stream<Integer> samples() {
    return Stream.iterate(0, n -> n < VERTICES, n -> n + 212);
  }

  private Index declare(IndexType type, boolean edges, int of, int... properties) {
    int id = indexes.size() + 1;
    indexes.add(
        Index.unbuilt(id, "i" + id, type, edges, of, IntStream.of(properties).boxed().toList()));
    return indexes.getLast();
  }

  private static int[] with(int[] lead, int... properties) {
    return IntStream.concat(IntStream.of(lead), IntStream.of(properties)).toArray();
  }

  private static ReadSpec scan(Index index, List<Filter> filters) {
    Projection identity = new Projection(true, index.onEdges(), new int[0], false, false);
    return index.onEdges()
        ? new ReadSpec.EdgeScan(0, true, filters, Limit.NONE, identity)
        : new ReadSpec.Scan(index.labelOrType(), filters, Limit.NONE, identity);
  }

  private static Catalog catalogWith(List<Index> indexes) {
    return Catalog.ofSchema(
        0,
        new Tokens(List.of("", "Customer", "Tag", "Form")),
        new Tokens(List.of("PAID")),
        new Tokens(
            List.of(
                "id",
                "number",
                "name",
                "place",
                "rare",
                "essay",
                LabelMarks.name("Customer", "Vip"))),
        Stream.of(CUSTOMER, TAG, FORM)
            .map(label -> new Catalog.Key("k" + label, label, KEY))
            .toList(),
        List.of(),
        indexes,
        List.of());
  }
}
