package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import keystone.model.column.VertexColumn;

/** Paths of one length: for each, its row of the batch, its last vertex and its edges. */
record Paths(int length, IntArrayList rows, VertexColumn ends, List<Trail> trails) {
  /** None yet. */
  Paths(int length, int capacity) {
    this(length, new IntArrayList(capacity), new VertexColumn(capacity), new ArrayList<>(capacity));
  }

  void addFrom(Paths source, int path) {
    rows.add(source.rows.getInt(path));
    ends.addFrom(source.ends, path);
    trails.add(source.trails.get(path));
  }
}
