package keystone.query.expression;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import keystone.cypher.function.Growth;
import keystone.cypher.function.Operators;
import keystone.model.VertexId;
import keystone.query.execution.Execution;
import org.jspecify.annotations.Nullable;

/** Turns a list of keys or ids, which may be far longer than it is large, into vertices. */
public final class NamedVertices {
  private NamedVertices() {}

  /** The distinct vertices, in order. The function gives null for an element that names none. */
  public static List<VertexId> in(
      @Nullable Object list,
      Function<@Nullable Object, @Nullable VertexId> vertexOf,
      Execution execution) {
    Set<VertexId> vertices = new LinkedHashSet<>();
    int seen = 0;
    try (Growth growth = new Growth(execution)) {
      for (Object element : Operators.asList(list)) {
        execution.checkpointAt(seen++);
        VertexId vertex = vertexOf.apply(element);
        if (vertex != null && vertices.add(vertex)) {
          growth.add(Growth.ENTRY_BYTES);
        }
      }
      return List.copyOf(vertices);
    }
  }
}
