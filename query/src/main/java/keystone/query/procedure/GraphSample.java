package keystone.query.procedure;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.column.VertexColumn;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.ValueType;
import keystone.query.batch.Columns;
import keystone.query.execution.Execution;
import org.jspecify.annotations.Nullable;

/**
 * What some vertices of each label, and their edges, show of the graph's shape. It also takes in
 * the starts of a few edges of each type, so that no type is missed for being rare.
 */
final class GraphSample {
  private static final long LEAST_VERTICES = 1000;
  private static final long DEFAULT_EDGES = 100;
  private static final int ENTRY_BYTES = 128;

  /** A label: the type of each of its properties, and its outgoing edges by their type. */
  record Label(Map<String, ValueType> properties, Map<String, Edges> edges) {}

  /** The sampled vertices of one label that have edges of one type. */
  static final class Edges {
    final Set<String> farLabels = new TreeSet<>();
    final LongSummaryStatistics degrees = new LongSummaryStatistics();
    long incoming;
  }

  final Map<String, Label> labels = new TreeMap<>();
  final Map<String, Map<String, ValueType>> types = new TreeMap<>();

  private final Execution execution;
  private final Catalog catalog;
  private final GraphCounts counts;
  private final Map<?, ?> options;
  private final Limit edgeLimit;
  private final BitSet carriers;
  private final Map<List<String>, Boolean> wantedByName = new HashMap<>();
  private final Set<VertexId> seen = new HashSet<>();

  /**
   * Takes the sample. The options are APOC's, in which a {@code sample} of n means one vertex in n.
   */
  GraphSample(Execution execution, Map<?, ?> options) {
    this.execution = execution;
    this.catalog = execution.catalog();
    this.counts = new GraphCounts(execution);
    this.options = options;
    long maxEdges = number("maxRels", DEFAULT_EDGES);
    this.edgeLimit = first(maxEdges < 1 ? Long.MAX_VALUE : maxEdges);
    List<LabelMarks.Mark> marks = LabelMarks.all(catalog.labels(), catalog.properties());
    this.carriers = LabelMarks.carriers(catalog);
    IntStream.range(0, catalog.labels().names().size()).forEach(label -> sample(label, List.of()));
    marks.forEach(mark -> sample(mark.carrier(), GraphCounts.having(mark)));
    Projection ends = new Projection(true, false, new int[0], false, false);
    for (int type = 0; type < catalog.types().names().size(); type++) {
      take(
          new ReadSpec.EdgeScan(type, true, List.of(), first(DEFAULT_EDGES), ends),
          DEFAULT_EDGES,
          Rows::starts);
    }
  }

  /** In the stable order, so that the same graph gives the same sample. */
  private static Limit first(long rows) {
    return new Limit(rows, Limit.ANY_ORDER, false, true);
  }

  private long number(String option, long otherwise) {
    return switch (options.get(option)) {
      case null -> otherwise;
      case Number given -> given.longValue();
      case Object other -> throw Columns.mismatch("a number as " + option, other);
    };
  }

  private boolean isWanted(String kind, String name) {
    Boolean known = wantedByName.get(List.of(kind, name));
    if (known == null) {
      execution.checkpoint();
      known = passesOptions(kind, name);
      wantedByName.put(List.of(kind, name), known);
    }
    return known;
  }

  private boolean passesOptions(String kind, String name) {
    return !(options.get("exclude" + kind) instanceof List<?> excluded && excluded.contains(name))
        && (!(options.get("include" + kind) instanceof List<?> included)
            || included.isEmpty()
            || included.contains(name));
  }

  private void sample(int label, List<Filter> filters) {
    long share =
        options.get("sample") == null
            ? 0
            : counts.vertices(label, filters) / Math.max(1, number("sample", 1));
    long wanted = Math.max(LEAST_VERTICES, share);
    take(GraphCounts.rowsOf(label, filters, first(wanted)), wanted, Rows::vertices);
  }

  private void take(ReadSpec scan, long wanted, Function<Rows, VertexColumn> verticesOf) {
    long[] left = {wanted};
    counts.read(
        scan,
        ReadInput.NONE,
        rows -> {
          VertexColumn fresh = new VertexColumn(rows.size());
          IntStream.range(0, rows.size())
              .limit(left[0])
              .mapToObj(row -> verticesOf.apply(rows).get(row))
              .filter(seen::add)
              .forEach(fresh::add);
          execution.charge((long) ENTRY_BYTES * fresh.size());
          addAll(fresh);
          left[0] -= rows.size();
          return left[0] > 0;
        });
  }

  private void addAll(VertexColumn vertices) {
    execution.entities().load(vertices);
    List<List<Label>> own =
        IntStream.range(0, vertices.size()).mapToObj(at -> add(vertices.get(at))).toList();
    Map<Integer, BitSet> having = new TreeMap<>();
    counts.degrees(
        vertices,
        true,
        (at, type, degree) -> {
          if (isWanted("Rels", catalog.types().name(type))) {
            having.computeIfAbsent(type, _ -> new BitSet()).set(at);
            own.get(at).forEach(label -> edgesOf(label, type).degrees.accept(degree));
          }
        });
    counts.degrees(
        vertices,
        false,
        (at, type, degree) -> {
          if (having.getOrDefault(type, new BitSet()).get(at)) {
            own.get(at).forEach(label -> edgesOf(label, type).incoming += degree);
          }
        });
    having.keySet().forEach(type -> addEdges(vertices, own, type));
  }

  private List<Label> add(VertexId vertex) {
    List<Label> own =
        labelsOf(vertex).stream()
            .map(name ->
                labels.computeIfAbsent(name, _ -> new Label(new TreeMap<>(), new TreeMap<>())))
            .toList();
    execution
        .entities()
        .properties(vertex)
        .forEach((name, value) -> own.forEach(label -> note(label.properties, name, value)));
    return own;
  }

  private void addEdges(VertexColumn starts, List<List<Label>> own, int type) {
    Map<String, ValueType> properties =
        types.computeIfAbsent(catalog.types().name(type), _ -> new TreeMap<>());
    counts.read(
        new ReadSpec.Expand(
            true,
            false,
            new int[] {type},
            ReadSpec.ANY_LABEL,
            List.of(),
            null,
            null,
            edgeLimit,
            Projection.EVERYTHING),
        ReadInput.of(starts),
        rows -> {
          execution
              .entities()
              .load(
                  IntStream.range(0, rows.size())
                      .mapToObj(rows.vertices()::get)
                      .filter(end -> carriers.get(end.label()))
                      .toList());
          for (int group = 0; group < rows.groupCount(); group++) {
            for (int row = rows.start(group); row < rows.end(group); row++) {
              List<String> far = labelsOf(rows.vertices().get(row));
              own.get(rows.input(group))
                  .forEach(label -> edgesOf(label, type).farLabels.addAll(far));
              PropertyMap edge = rows.wholeRows().get(row);
              IntStream.range(0, edge.size())
                  .forEach(i ->
                      note(properties, catalog.properties().name(edge.keyAt(i)), edge.valueAt(i)));
            }
          }
          return true;
        });
  }

  private List<String> labelsOf(VertexId vertex) {
    List<String> all =
        carriers.get(vertex.label())
            ? execution.labels(vertex)
            : LabelMarks.labelsOf(vertex.label(), PropertyMap.EMPTY, catalog);
    return all.stream().filter(name -> isWanted("Labels", name)).toList();
  }

  private Edges edgesOf(Label label, int type) {
    return label.edges.computeIfAbsent(catalog.types().name(type), _ -> held(new Edges()));
  }

  private void note(Map<String, ValueType> properties, String name, @Nullable Object value) {
    properties.computeIfAbsent(name, _ -> held(ValueType.of(value)));
  }

  private <T> T held(T entry) {
    execution.charge(ENTRY_BYTES);
    return entry;
  }
}
