package keystone.node.history;

import java.util.LinkedHashMap;
import java.util.Map;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.io.ByteWriter;

/** The labels and keys of some vertices. A key may be as large as a row, so they are measured. */
final class FoundEnds {
  private final Map<VertexId, PropertyMap> rows = new LinkedHashMap<>();
  private final long enoughBytes;
  private long sizeBytes;

  FoundEnds(long enoughBytes) {
    this.enoughBytes = enoughBytes;
  }

  void addIfAbsent(VertexId vertex, PropertyMap row) {
    if (rows.putIfAbsent(vertex, row) == null) {
      ByteWriter out = ByteWriter.forMeasuring();
      row.write(out);
      sizeBytes += out.size();
    }
  }

  boolean isFull() {
    return sizeBytes >= enoughBytes;
  }

  Map<VertexId, PropertyMap> rows() {
    return rows;
  }
}
