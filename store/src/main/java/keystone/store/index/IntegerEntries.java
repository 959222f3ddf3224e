package keystone.store.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import keystone.model.catalog.Index;
import keystone.store.column.RowBuffer;
import keystone.store.column.Shape;
import keystone.store.segment.VertexKey;

/**
 * Index entries whose one value and whose vertex's key are integers. Taking one out in sorted order
 * then misses the processor's cache twice, where a {@link RowBuffer}'s row does so four times.
 */
final class IntegerEntries {
  private final Index index;
  private final int property;
  private final LongArrayList values = new LongArrayList();

  /** For each entry its key; and for an edge also the label and the id. */
  private final LongArrayList owners = new LongArrayList();

  IntegerEntries(Index index) {
    this.index = index;
    property = index.properties().getFirst();
  }

  int size() {
    return values.size();
  }

  /** The array may be longer than {@link #size}. */
  long[] values() {
    return values.elements();
  }

  /** With what sorting them takes. */
  long memoryBytes() {
    return Long.BYTES * (3L * values.size() + owners.size());
  }

  void add(VertexKey vertex, long edgeId, long value) {
    values.add(value);
    owners.add(vertex.key());
    if (index.onEdges()) {
      owners.add(vertex.label());
      owners.add(edgeId);
    }
  }

  void appendTo(RowBuffer rows, int entry) {
    if (index.onEdges()) {
      rows.addVertex((int) owners.getLong(3 * entry + 1), owners.getLong(3 * entry), null);
      rows.putLong(Shape.EDGE_ID, owners.getLong(3 * entry + 2));
    } else {
      rows.addVertex(index.labelOrType(), owners.getLong(entry), null);
    }
    rows.putLong(property, values.getLong(entry));
  }

  void moveTo(RowBuffer rows) {
    for (int entry = 0; entry < size(); entry++) {
      appendTo(rows, entry);
    }
    clear();
  }

  void clear() {
    values.clear();
    owners.clear();
  }
}
