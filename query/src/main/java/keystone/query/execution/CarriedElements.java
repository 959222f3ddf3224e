package keystone.query.execution;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.column.VertexColumn;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.EdgeValue;
import keystone.query.batch.Columns;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * Brings vertices and edges that one transaction read up to date in another. Any of them may have
 * been changed or deleted in between, and a write to a deleted one would leave half an edge.
 */
public final class CarriedElements {
  private final Execution execution;
  private final Set<VertexId> vertices = new LinkedHashSet<>();
  private final Map<Long, EdgeValue> edges = new LinkedHashMap<>();

  private CarriedElements(Execution execution) {
    this.execution = execution;
  }

  /**
   * Reads every element in the columns again, at any depth, and returns the columns as they are to
   * be used here. They have been {@linkplain CreationStamps#pack packed}.
   */
  public static Column[] refresh(Execution execution, Column... packed) {
    Column[] columns = CreationStamps.unpack(execution, packed);
    CarriedElements found = new CarriedElements(execution);
    Vertices.forEach(
        execution, columns, found.vertices::add, edge -> found.edges.put(edge.id(), edge));
    execution.entities().loadOrMarkDeleted(List.copyOf(found.vertices));
    if (!found.edges.isEmpty()) {
      found.readEdges();
    }
    return columns;
  }

  /** Whether there is a vertex or an edge in a value, at any depth. */
  public static boolean areIn(Execution execution, @Nullable Object value) {
    boolean[] found = {false};
    Vertices.forEach(
        execution, new Column[] {Columns.filled(value, 1)}, _ -> found[0] = true, _ -> {});
    return found[0];
  }

  private void readEdges() {
    VertexColumn starts = new VertexColumn(edges.size());
    VertexColumn ends = new VertexColumn(edges.size());
    edges.values().stream()
        .map(edge -> List.of(edge.start(), edge.end()))
        .distinct()
        .forEach(pair -> {
          starts.add(pair.getFirst());
          ends.add(pair.getLast());
        });
    int[] types = edges.values().stream().mapToInt(EdgeValue::type).distinct().sorted().toArray();
    ReadSpec spec =
        new ReadSpec.Expand(
            true,
            false,
            types,
            ReadSpec.ANY_LABEL,
            List.of(),
            null,
            null,
            Limit.NONE,
            Projection.EVERYTHING);
    Entities entities = execution.entities();
    try (Read read = execution.open(spec, new ReadInput(starts, null, ends))) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int row = 0; row < rows.size(); row++) {
          EdgeValue edge = edges.remove(rows.edgeIds().getLong(row));
          if (edge != null) {
            entities.changed(edge, rows.wholeRows().get(row));
          }
        }
      }
    }
    edges.values().forEach(entities::markGone);
  }
}
