package keystone.query.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.EdgeIds;
import keystone.query.execution.Execution;
import keystone.query.graph.Footprint;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * Reads edges by their numbers. It expands the starts that are known, and leaves the other numbers
 * to a scan of each type on the storage nodes.
 */
final class EdgeLookup {
  private final Execution execution;
  private final int[] types;
  private final Projection projection;
  private final Map<Integer, OfType> placed = new TreeMap<>();
  private final SortedSet<Long> unplaced = new TreeSet<>();
  private final Map<Long, Found> found = new HashMap<>();

  private record OfType(Set<VertexId> starts, SortedSet<Long> numbers) {}

  /** An edge, at a row of a chunk. */
  record Found(int type, VertexId start, Rows rows, int row) {
    long number() {
      return rows.edgeIds().getLong(row);
    }

    @Nullable Object property(int position) {
      return rows.property(position).get(row);
    }
  }

  /** Takes the types to look in, or none for all, and a projection with ends and ids. */
  EdgeLookup(Execution execution, int[] types, Projection projection) {
    this.execution = execution;
    this.types = types;
    this.projection = projection;
  }

  void add(EdgeIds.Named edge) {
    EdgeIds.Place place =
        edge.place() != null ? edge.place() : execution.graph().seenEdges().placeOf(edge.number());
    if (place == null) {
      unplaced.add(edge.number());
    } else if (mayHoldAMatch(place)) {
      OfType same =
          placed.computeIfAbsent(
              place.type(), _ -> new OfType(new LinkedHashSet<>(), new TreeSet<>()));
      same.starts.add(place.start());
      same.numbers.add(edge.number());
    }
  }

  private boolean mayHoldAMatch(EdgeIds.Place place) {
    return execution.names().isType(place.type())
        && execution.names().isLabel(place.start().label())
        && (types.length == 0 || Arrays.stream(types).anyMatch(type -> type == place.type()));
  }

  /** Those that exist and that the user may see, by their numbers. */
  Map<Long, Found> read() {
    List<Runnable> expands = new ArrayList<>();
    placed.forEach((type, wanted) -> expands.add(() -> expand(type, wanted)));
    execution.sideBySide(1, expands);
    if (!unplaced.isEmpty()) {
      IntStream all = types.length == 0 ? execution.names().allTypes() : Arrays.stream(types);
      List<Filter> filters = Filter.ofEdgeIds(List.copyOf(unplaced));
      execution.sideBySide(1, all.<Runnable>mapToObj(type -> () -> scan(type, filters)).toList());
    }
    return found;
  }

  private void expand(int type, OfType wanted) {
    VertexColumn starts = VertexColumn.of(wanted.starts.toArray(VertexId[]::new));
    ReadSpec spec =
        new ReadSpec.Expand(
            true,
            false,
            new int[] {type},
            ReadSpec.ANY_LABEL,
            Filter.ofEdgeIds(List.copyOf(wanted.numbers)),
            null,
            null,
            Limit.NONE,
            projection);
    take(execution.open(spec, ReadInput.of(starts)), type, starts);
  }

  private void scan(int type, List<Filter> filters) {
    ReadSpec spec = new ReadSpec.EdgeScan(type, true, filters, Limit.NONE, projection);
    take(execution.openUnsorted(spec), type, null);
  }

  private void take(Read opened, int type, @Nullable VertexColumn inputs) {
    try (Read read = opened) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        execution.charge(Footprint.ofChunk(rows));
        for (int group = 0; group < rows.groupCount(); group++) {
          for (int row = rows.start(group); row < rows.end(group); row++) {
            VertexId start =
                inputs == null ? rows.starts().get(row) : inputs.get(rows.input(group));
            Found edge = new Found(type, start, rows, row);
            found.put(edge.number(), edge);
          }
        }
        execution.checkpoint();
      }
    }
  }
}
