package keystone.query.walk;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.cypher.function.Growth;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.LabelMarks;
import keystone.model.value.EdgeValue;
import keystone.query.batch.Batch;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/** The edges that a walk has read ahead, and the labels of the vertices that they lead to. */
final class Surroundings {
  private record Place(VertexId vertex, EdgeFilter filter) {}

  private final Execution execution;
  private final Route route;
  private final BitSet carriers;
  private final Memory.Reservation memory;
  private final Map<Place, List<EdgeValue>> edges = new HashMap<>();
  private final Map<VertexId, List<String>> labels = new HashMap<>();

  Surroundings(Execution execution, Route route) {
    this.execution = execution;
    this.route = route;
    this.carriers = LabelMarks.carriers(execution.catalog());
    this.memory = execution.reserve();
  }

  /** Null if they have not been read. */
  @Nullable List<EdgeValue> edgesOf(Branch branch) {
    return edges.get(new Place(branch.end(), route.edgesAt(branch.depth())));
  }

  /** Takes branches of one depth. */
  void read(List<Branch> branches) {
    EdgeFilter filter = route.edgesAt(branches.getFirst().depth());
    List<VertexId> missing =
        branches.stream()
            .filter(each -> edgesOf(each) == null)
            .map(Branch::end)
            .distinct()
            .toList();
    missing.forEach(vertex -> edges.put(new Place(vertex, filter), new ArrayList<>()));
    memory.grow(2L * Growth.ENTRY_BYTES * missing.size());
    List<VertexId> reached = new ArrayList<>();
    filter.read(
        execution,
        missing,
        route.withProperties(),
        (near, edge) -> {
          memory.grow(Footprint.of(edge));
          requireNonNull(edges.get(new Place(near, filter))).add(edge);
          reached.add(edge.start().equals(near) ? edge.end() : edge.start());
        });
    readLabels(reached);
  }

  /** Only vertices that may have second labels are read, and only if the route tests labels. */
  void readLabels(List<VertexId> vertices) {
    if (route.labels().isEmpty()) {
      return;
    }
    List<VertexId> unknown =
        vertices.stream()
            .filter(vertex -> carriers.get(vertex.label()) && !labels.containsKey(vertex))
            .distinct()
            .toList();
    for (int from = 0; from < unknown.size(); from += Batch.ROWS) {
      List<VertexId> some = unknown.subList(from, Math.min(unknown.size(), from + Batch.ROWS));
      execution.checkpoint();
      execution.entities().load(some);
      some.forEach(vertex -> labels.put(vertex, execution.labels(vertex)));
      memory.grow(2L * Growth.ENTRY_BYTES * some.size());
    }
  }

  List<String> labelsOf(VertexId vertex) {
    return carriers.get(vertex.label())
        ? requireNonNull(labels.get(vertex))
        : LabelMarks.labelsOf(vertex.label(), PropertyMap.EMPTY, execution.catalog());
  }

  void forget() {
    edges.clear();
    labels.clear();
    memory.release();
  }
}
