package keystone.query.procedure;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.EdgeValue;
import keystone.query.execution.Execution;
import keystone.query.graph.Footprint;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;

/**
 * All the edges of some vertices, read in one round, and kept up to date with the writes made here.
 */
final class Adjacency {
  private static final ReadSpec ALL_EDGES = ReadSpec.Expand.ofAll(Projection.EVERYTHING);

  private final Execution execution;
  private final Map<VertexId, NavigableMap<Long, EdgeValue>> byVertex = new HashMap<>();
  private final Set<VertexId> withHiddenEdges = new HashSet<>();

  Adjacency(Execution execution, List<VertexId> vertices) {
    this.execution = execution;
    if (vertices.isEmpty()) {
      return;
    }
    VertexColumn input = VertexColumn.of(vertices.toArray(VertexId[]::new));
    read(execution.open(ALL_EDGES, ReadInput.of(input)), input, (_, edge) -> add(edge));
    if (execution.graph().visibility().hidesAnything()) {
      read(
          execution.openUnfiltered(ALL_EDGES, ReadInput.of(input), Guess.NONE),
          input,
          (vertex, edge) -> {
            if (!edgesAt(vertex).containsKey(edge.id())) {
              withHiddenEdges.add(vertex);
            }
          });
    }
  }

  /** Only a user who may delete the vertex may learn this. */
  boolean hasHidden(VertexId vertex) {
    return withHiddenEdges.contains(vertex);
  }

  /** In the order of their ids. */
  List<EdgeValue> of(VertexId vertex) {
    return List.copyOf(edgesAt(vertex).values());
  }

  EdgeValue create(int type, VertexId start, VertexId end, PropertyMap properties) {
    EdgeValue edge = new EdgeValue(execution.graph().newId(), type, start, end, properties);
    execution.mutations().createEdge(edge);
    add(edge);
    execution.checkpoint();
    return edge;
  }

  void delete(EdgeValue edge) {
    execution.mutations().delete(edge);
    edgesAt(edge.start()).remove(edge.id());
    edgesAt(edge.end()).remove(edge.id());
    execution.checkpoint();
  }

  private void read(Read read, VertexColumn input, BiConsumer<VertexId, EdgeValue> visitor) {
    try (read) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int group = 0; group < rows.groupCount(); group++) {
          for (int row = rows.start(group); row < rows.end(group); row++) {
            VertexId vertex = input.get(rows.input(group));
            visitor.accept(vertex, rows.edge(vertex, group, row));
          }
        }
        execution.checkpoint();
      }
    }
  }

  private void add(EdgeValue edge) {
    execution.charge(2 * Footprint.of(edge));
    edgesAt(edge.start()).put(edge.id(), edge);
    edgesAt(edge.end()).put(edge.id(), edge);
  }

  private NavigableMap<Long, EdgeValue> edgesAt(VertexId vertex) {
    return byVertex.computeIfAbsent(vertex, _ -> new TreeMap<>());
  }
}
