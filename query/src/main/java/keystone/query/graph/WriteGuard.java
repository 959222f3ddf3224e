package keystone.query.graph;

import java.util.List;
import java.util.function.Function;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.value.EdgeValue;

/** Is asked before each write of a statement, and throws if its user may not make it. */
public interface WriteGuard {
  WriteGuard NONE = new WriteGuard() {};

  /** The row includes the vertex's marks. */
  default void creating(VertexId vertex, PropertyMap row) {}

  default void creating(EdgeValue edge) {}

  /** The vertex's labels are asked for only if they matter, since that may take a read. */
  default void updating(
      VertexId vertex, Function<VertexId, List<String>> labels, PropertyMap patch) {}

  default void updating(EdgeValue edge, PropertyMap patch) {}

  default void relabelling(VertexId vertex, String label, boolean present) {}

  /** Comes as well before a vertex with these labels gets one that it lacks. */
  default void gaining(VertexId vertex, List<String> labels, String label) {}

  default void deleting(VertexId vertex, Function<VertexId, List<String>> labels) {}

  default void deleting(EdgeValue edge) {}

  /** Comes before a vertex's edges are deleted without being read. */
  default void deletingAnyEdge() {}
}
