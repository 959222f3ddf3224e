package keystone.query.execution;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.value.EdgeValue;
import keystone.query.execution.CreationStamps.Stamped;
import keystone.query.graph.Footprint;

/**
 * Where the merges of committed batches have moved vertices and their edges. It does between a
 * statement's transactions what {@link Replacements} does within one. Its vertices are {@linkplain
 * CreationStamps#pack packed}.
 */
public final class Moves {
  private static final int ENTRY_BYTES = 80;

  private final Map<VertexId, VertexId> vertices = new HashMap<>();
  private final Map<EdgeValue, EdgeValue> edges = new HashMap<>();
  private long sizeBytes;

  /** The end of a chain of moves, to which each of its links then leads at once. */
  static <T> T follow(Map<T, T> moves, T start) {
    T end = start;
    for (T next = moves.get(end); next != null; next = moves.get(end)) {
      end = next;
    }
    for (T link = start; link != null && !link.equals(end); ) {
      link = moves.put(link, end);
    }
    return end;
  }

  void add(VertexId from, VertexId to) {
    vertices.put(from, to);
    sizeBytes += ENTRY_BYTES + Footprint.of(from) + Footprint.of(to);
  }

  void add(EdgeValue from, EdgeValue to) {
    edges.put(bare(from), bare(to));
    sizeBytes += 2L * ENTRY_BYTES + Footprint.of(from.start()) + Footprint.of(to.start());
  }

  private static EdgeValue bare(EdgeValue edge) {
    return new EdgeValue(edge.id(), edge.type(), edge.start(), edge.start(), PropertyMap.EMPTY);
  }

  public void addAll(Moves later) {
    vertices.putAll(later.vertices);
    edges.putAll(later.edges);
    sizeBytes += later.sizeBytes;
  }

  public long sizeBytes() {
    return sizeBytes;
  }

  /** Packed values, with each vertex and edge where it now is. */
  public Column[] appliedTo(Column... packed) {
    return sizeBytes == 0
        ? packed
        : Arrays.stream(packed)
            .map(column -> Vertices.replaced(column, this::vertex, this::edge))
            .toArray(Column[]::new);
  }

  private VertexId vertex(VertexId vertex) {
    return follow(vertices, vertex);
  }

  private EdgeValue edge(EdgeValue edge) {
    EdgeValue last = follow(edges, edge);
    VertexId start = vertex(edge.start());
    return new EdgeValue(
            last.id(),
            edge.type(),
            start,
            vertex(edge.end()),
            edge.properties(),
            last.formerStart())
        .keepingId(Stamped.unpacked(last.start()).vertex(), Stamped.unpacked(start).vertex());
  }
}
