package keystone.store.segment;

import keystone.store.column.RowBuffer;
import keystone.store.column.Shape;

/** Chooses the column that a list's chunks are sorted by. */
final class TimeOrder {
  private TimeOrder() {}

  /**
   * The time property if all of some rows have an integer there, or all a datetime; else the id.
   */
  static int tokenOf(RowBuffer rows, int from, int to, int timeToken) {
    if (timeToken < 0) {
      return Shape.EDGE_ID;
    }
    if (rows.longs(timeToken, from, to) != null) {
      return timeToken;
    }
    return rows.longs(Shape.secondsOf(timeToken), from, to) != null
        ? Shape.secondsOf(timeToken)
        : Shape.EDGE_ID;
  }
}
