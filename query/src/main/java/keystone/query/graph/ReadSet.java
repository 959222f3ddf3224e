package keystone.query.graph;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.model.read.ReadSpec;

/**
 * What a transaction has read, as far as is needed to tell whether it is blind: that is, whether it
 * asked only if certain vertices exist, and went on to hold each of them.
 */
final class ReadSet {
  /** Bounds the memory. A transaction that looks for more vertices takes exclusive holds. */
  private static final int MAX_SOUGHT = 1 << 16;

  private final List<VertexColumn> sought = new ArrayList<>();
  private int soughtCount;
  private boolean readMore;

  void add(ReadSpec spec, VertexColumn vertices) {
    if (readMore) {
      return;
    }
    soughtCount += vertices.size();
    if (!spec.testsOnlyExistence() || soughtCount > MAX_SOUGHT) {
      addOther();
    } else {
      sought.add(vertices);
    }
  }

  /** Records that it has learned more than whether vertices exist. */
  void addOther() {
    readMore = true;
    sought.clear();
  }

  /** Whether every read only tested the existence of vertices that pass. */
  boolean onlySought(Predicate<VertexId> test) {
    for (VertexColumn vertices : sought) {
      for (int row = 0; row < vertices.size(); row++) {
        if (!test.test(vertices.get(row))) {
          return false;
        }
      }
    }
    return !readMore;
  }
}
