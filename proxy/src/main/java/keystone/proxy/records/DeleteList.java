package keystone.proxy.records;

import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.query.graph.Graph;

/**
 * The vertices whose delete in stages has been committed, and is not finished. It is one record, so
 * that looking for unfinished work costs one read and no scan. After the format's byte, each vertex
 * is followed by a number that is no longer used.
 */
final class DeleteList {
  private static final VertexId RECORD = VertexId.of(Records.STAGED_DELETES, 0);
  private static final int ENTRIES = 0;
  private static final int FORMAT_VERSION = 1;

  private final Graph graph;
  private final Set<VertexId> vertices = new TreeSet<>();

  /** Reads the list at the graph's version. Changing it holds it exclusively. */
  DeleteList(Graph graph) {
    this.graph = graph;
    PropertyMap row = Records.fetch(graph, RECORD);
    if (row != null && row.get(ENTRIES) instanceof byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      in.readFormat("the list of staged deletes", FORMAT_VERSION);
      while (in.remaining() > 0) {
        vertices.add(VertexId.read(in));
        in.readVarLong();
      }
    }
  }

  Set<VertexId> vertices() {
    return Collections.unmodifiableSet(vertices);
  }

  void add(VertexId vertex) {
    vertices.add(vertex);
    save();
  }

  void remove(VertexId vertex) {
    if (vertices.remove(vertex)) {
      save();
    }
  }

  private void save() {
    ByteWriter out = new ByteWriter();
    out.writeByte(FORMAT_VERSION);
    for (VertexId vertex : vertices) {
      vertex.write(out);
      out.writeVarLong(0);
    }
    graph.writes().putVertex(RECORD, PropertyMap.EMPTY.with(ENTRIES, out.toArray()));
  }
}
