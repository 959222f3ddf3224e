package keystone.proxy.records;

import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.CatalogLock;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.query.graph.Graph;
import org.jspecify.annotations.Nullable;

/**
 * The vertices whose delete in stages has been committed, and is not finished. It is one record, so
 * that looking for unfinished work costs one read and no scan. After the format's byte, each vertex
 * is followed by eight bytes that tell the idempotency key of its statement. Format 1 has a varint
 * in their place, which tells nothing.
 */
final class DeleteList {
  private static final VertexId RECORD = VertexId.of(Records.STAGED_DELETES, 0);
  private static final int ENTRIES = 0;
  private static final int FORMAT_VERSION = 2;
  private static final long ANY_KEY = 0;
  private static final long NO_KEY = 1;

  private final Graph graph;
  private final Map<VertexId, Long> keys = new TreeMap<>();

  /** Reads the list at the graph's version. Changing it holds it exclusively. */
  DeleteList(Graph graph) {
    this.graph = graph;
    PropertyMap row = Records.fetch(graph, RECORD);
    if (row != null && row.get(ENTRIES) instanceof byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      int format = in.readFormat("the list of staged deletes", FORMAT_VERSION);
      while (in.remaining() > 0) {
        VertexId vertex = VertexId.read(in);
        long key = format == 1 ? in.readVarLong() : in.readLong();
        keys.put(vertex, format == 1 ? ANY_KEY : key);
      }
    }
  }

  /** Whether a delete may be unfinished that a statement with this key began. */
  static boolean mayHaveAnyOf(IdempotencyKey key, Graph graph) {
    // What is unfinished has a lock (I3).
    return !graph.catalog().locks().stream().allMatch(CatalogLock::reservation)
        && new DeleteList(graph)
            .keys.values().stream().anyMatch(each -> each == ANY_KEY || each == key.digest());
  }

  Set<VertexId> vertices() {
    return Collections.unmodifiableSet(keys.keySet());
  }

  void add(VertexId vertex, @Nullable IdempotencyKey key) {
    keys.put(vertex, key == null ? NO_KEY : key.digest());
    save();
  }

  void remove(VertexId vertex) {
    if (keys.remove(vertex) != null) {
      save();
    }
  }

  private void save() {
    boolean tellsKeys = graph.isAt(Level.THIRD);
    ByteWriter out = new ByteWriter();
    out.writeByte(tellsKeys ? FORMAT_VERSION : 1);
    keys.forEach((vertex, key) -> {
      vertex.write(out);
      if (tellsKeys) {
        out.writeLong(key);
      } else {
        out.writeVarLong(0);
      }
    });
    graph.writes().putVertex(RECORD, PropertyMap.EMPTY.with(ENTRIES, out.toArray()));
  }
}
