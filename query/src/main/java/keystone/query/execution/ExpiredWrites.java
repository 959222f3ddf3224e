package keystone.query.execution;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Expiry;
import keystone.model.value.EdgeValue;

/**
 * The edges that a statement has written with an expired time. No read finds them, but a variable
 * may still hold one, so they must be deleted with either of their ends.
 */
final class ExpiredWrites {
  private final Execution execution;
  private final Map<VertexId, Map<Long, EdgeValue>> byEnd = new HashMap<>();

  ExpiredWrites(Execution execution) {
    this.execution = execution;
  }

  /** Notes that an edge has been given this row. */
  void note(EdgeValue edge, PropertyMap row) {
    if (hasExpired(edge, row)) {
      for (VertexId end : List.of(edge.start(), edge.end())) {
        byEnd.computeIfAbsent(end, _ -> new LinkedHashMap<>()).put(edge.id(), edge);
      }
    }
  }

  /** Returns, and forgets, those of a vertex that have been neither deleted nor brought back. */
  List<EdgeValue> takeAt(VertexId vertex) {
    Map<Long, EdgeValue> edges = byEnd.remove(vertex);
    Entities entities = execution.entities();
    return edges == null
        ? List.of()
        : edges.values().stream()
            .filter(edge -> !entities.isDeleted(edge) && hasExpired(edge, entities.row(edge)))
            .toList();
  }

  private boolean hasExpired(EdgeValue edge, PropertyMap row) {
    for (Expiry expiry : execution.catalog().expiries(edge.type())) {
      if (expiry.hasExpired(row.get(expiry.property()))) {
        return true;
      }
    }
    return false;
  }
}
