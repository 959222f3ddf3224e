package keystone.query.procedure;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import keystone.cypher.function.Growth;
import keystone.model.Direction;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.column.VertexColumn;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.execution.Execution;
import keystone.query.graph.Read;
import keystone.query.read.EdgeTotal;
import keystone.query.read.Sweep;

/** Exact counts by label and by type. None is kept, so storage nodes count each time. */
final class GraphCounts {
  private static final Projection ROWS = new Projection(true, false, new int[0], true, false);

  /** Takes how many edges of a type one of some vertices has. */
  interface Degrees {
    void accept(int vertex, int type, long degree);
  }

  /** The starts, or the ends, of a type's edges that have a label. */
  record End(String label, int type, boolean isStart) {}

  private final Execution execution;
  private final Catalog catalog;

  GraphCounts(Execution execution) {
    this.execution = execution;
    this.catalog = execution.catalog();
  }

  /** Reads until the consumer of a chunk returns false. */
  void read(ReadSpec spec, ReadInput input, Predicate<Rows> each) {
    try (Read read = execution.open(spec, input)) {
      for (Rows rows = read.next(); rows != null && each.test(rows); rows = read.next()) {
        execution.checkpoint();
      }
    }
  }

  static List<Filter> having(LabelMarks.Mark mark) {
    return List.of(new Filter(mark.property(), Comparison.EQUAL, true));
  }

  static ReadSpec rowsOf(int label, List<Filter> filters, Limit limit) {
    return new ReadSpec.Scan(label, filters, limit, ROWS);
  }

  long vertices(int label, List<Filter> filters) {
    return count(new ReadSpec.Scan(label, filters, Limit.NONE, Projection.COUNT));
  }

  /** Labels that no vertex has are left out. */
  Map<String, Long> byLabel() {
    Map<String, Long> counts = new LinkedHashMap<>();
    for (String label : catalog.labels().names()) {
      counts.put(label, label.isEmpty() ? 0 : vertices(catalog.labels().token(label), List.of()));
    }
    for (LabelMarks.Mark mark : LabelMarks.all(catalog.labels(), catalog.properties())) {
      long marked = vertices(mark.carrier(), having(mark));
      counts.merge(
          mark.label(),
          catalog.labels().token(mark.label()) == mark.carrier() ? -marked : marked,
          Long::sum);
    }
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  /** Types that no edge has are left out. */
  Map<String, Long> byType() {
    Map<String, Long> counts = new LinkedHashMap<>();
    for (String type : catalog.types().names()) {
      counts.put(
          type,
          count(
              new ReadSpec.EdgeScan(
                  catalog.types().token(type), false, List.of(), Limit.NONE, Projection.COUNT)));
    }
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  /** The edges of each type that start, or end, at each label, as in {@code (:A)-[:T]->()}. */
  Map<String, Long> byPattern() {
    Map<String, Long> counts = new TreeMap<>();
    byEnd()
        .forEach((end, count) ->
            counts.merge(
                (end.isStart ? "(:%1$s)-[:%2$s]->()" : "()-[:%2$s]->(:%1$s)")
                    .formatted(end.label, catalog.types().name(end.type)),
                count,
                Long::sum));
    return counts;
  }

  /** The same, without zeros. Only labels whose vertices may differ, or be hidden, are read. */
  Map<End, Long> byEnd() {
    Map<End, Long> counts = new HashMap<>();
    BitSet carriers = LabelMarks.carriers(catalog);
    int[] used = byType().keySet().stream().mapToInt(catalog.types()::token).toArray();
    for (int label = 0; label < catalog.labels().names().size(); label++) {
      if (carriers.get(label) || execution.graph().visibility().hidesAnything()) {
        addByVertex(label, counts);
      } else if (label != Catalog.UNLABELLED) {
        addTotals(label, Direction.OUT, used, counts);
        addTotals(label, Direction.IN, used, counts);
      }
    }
    return counts;
  }

  private void addTotals(int label, Direction side, int[] types, Map<End, Long> counts) {
    long left = new EdgeTotal(label, side, new int[0]).count(execution);
    for (int i = 0; left > 0 && i < types.length; i++) {
      long edges = new EdgeTotal(label, side, new int[] {types[i]}).count(execution);
      add(counts, new End(catalog.labels().name(label), types[i], side == Direction.OUT), edges);
      left -= edges;
    }
  }

  private void addByVertex(int label, Map<End, Long> counts) {
    read(
        rowsOf(label, List.of(), Limit.NONE),
        ReadInput.NONE,
        rows -> {
          List<List<String>> labels = labelsOf(rows);
          for (boolean isStart : List.of(true, false)) {
            degrees(
                rows.vertices(),
                isStart,
                (at, type, degree) ->
                    labels
                        .get(at)
                        .forEach(name -> add(counts, new End(name, type, isStart), degree)));
          }
          return true;
        });
  }

  /** Leaves out the degrees that are zero. */
  void degrees(VertexColumn vertices, boolean outgoing, Degrees each) {
    for (int type = 0; vertices.size() > 0 && type < catalog.types().names().size(); type++) {
      int[] types = {type};
      ReadSpec count =
          new ReadSpec.Expand(
              outgoing,
              !outgoing,
              types,
              ReadSpec.ANY_LABEL,
              List.of(),
              null,
              null,
              Limit.NONE,
              Projection.COUNT);
      try (Read read = execution.open(count, ReadInput.of(vertices))) {
        long[] degrees = Sweep.countByInput(read, vertices.size());
        for (int at = 0; at < degrees.length; at++) {
          if (degrees[at] > 0) {
            each.accept(at, type, degrees[at]);
          }
        }
      }
    }
  }

  private List<List<String>> labelsOf(Rows rows) {
    return IntStream.range(0, rows.size())
        .mapToObj(row ->
            LabelMarks.labelsOf(rows.vertices().label(row), rows.wholeRows().get(row), catalog))
        .toList();
  }

  private void add(Map<End, Long> counts, End end, long edges) {
    if (edges > 0 && counts.merge(end, edges, Long::sum) == edges) {
      execution.charge(Growth.ENTRY_BYTES);
    }
  }

  private long count(ReadSpec scan) {
    long[] count = {0};
    read(
        scan,
        ReadInput.NONE,
        rows -> {
          count[0] +=
              IntStream.range(0, rows.groupCount()).mapToLong(group -> sizeOf(rows, group)).sum();
          return true;
        });
    return count[0];
  }

  private static int sizeOf(Rows rows, int group) {
    return rows.end(group) - rows.start(group);
  }
}
