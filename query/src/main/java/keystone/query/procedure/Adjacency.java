package keystone.query.procedure;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.model.read.Limit;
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
  private static final ReadSpec ALL_EDGES =
      new ReadSpec.Expand(
          true,
          true,
          new int[0],
          ReadSpec.ANY_LABEL,
          List.of(),
          null,
          null,
          Limit.NONE,
          Projection.EVERYTHING);

  private final Execution execution;
  private final Map<VertexId, NavigableMap<Long, EdgeValue>> byVertex = new HashMap<>();

  /**
   * Refuses vertices of which the user cannot see every edge whole, since those could not be moved.
   */
  Adjacency(Execution execution, List<VertexId> vertices) {
    this.execution = execution;
    if (vertices.isEmpty()) {
      return;
    }
    VertexColumn input = VertexColumn.of(vertices.toArray(VertexId[]::new));
    long seen = read(execution.open(ALL_EDGES, ReadInput.of(input)), input, this::add);
    if (execution.graph().visibility().hidesAnything()
        && seen
            < read(
                execution.openUnfiltered(ALL_EDGES, ReadInput.of(input), Guess.NONE),
                input,
                _ -> {})) {
      throw VertexMerge.partlyHidden();
    }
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

  /** Returns how many halves and properties it has met. */
  private long read(Read read, VertexColumn input, Consumer<EdgeValue> visitor) {
    long count = 0;
    try (read) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int group = 0; group < rows.groupCount(); group++) {
          for (int row = rows.start(group); row < rows.end(group); row++) {
            EdgeValue edge = rows.edge(input.get(rows.input(group)), group, row);
            count += 1 + edge.properties().size();
            visitor.accept(edge);
          }
        }
        execution.checkpoint();
      }
    }
    return count;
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
