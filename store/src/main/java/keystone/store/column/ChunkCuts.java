package keystone.store.column;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Decides where one chunk ends and the next begins. A chunk has a place for every token of any of
 * its rows in each of them, so rows with many different tokens go in small chunks, as large rows
 * do.
 */
public final class ChunkCuts {
  private static final int BYTES_PER_ROW = 256;

  /** Of a chunk's places beyond the first thousand, at least a quarter are filled. */
  private static final int PLACES_PER_VALUE = 4;

  private static final int SPARE_PLACES = 1024;

  private ChunkCuts() {}

  /**
   * The end of the chunk that starts at a position in {@code order}. It has at least one row.
   *
   * @param mostRows its rows may also take 256 bytes for each of these
   */
  public static int end(RowBuffer rows, int[] order, int from, int to, int mostRows) {
    int last = Math.min(to, from + mostRows);
    IntSet tokens = null;
    long values = rows.cellCount(order[from]);
    long heapBytes = rows.heapBytes(order[from]);
    for (int next = from + 1; next < last; next++) {
      int row = order[next];
      if (!rows.haveSameTokens(row, order[next - 1])) {
        tokens =
            addTokens(
                rows,
                row,
                tokens != null ? tokens : addTokens(rows, order[from], new IntOpenHashSet()));
      }
      values += rows.cellCount(row);
      heapBytes += rows.heapBytes(row);
      long places = tokens == null ? values : (long) tokens.size() * (next + 1 - from);
      if (places > PLACES_PER_VALUE * values + SPARE_PLACES
          || places + heapBytes > (long) mostRows * BYTES_PER_ROW) {
        return next;
      }
    }
    return last;
  }

  private static IntSet addTokens(RowBuffer rows, int row, IntSet tokens) {
    for (int cell = rows.start(row); cell < rows.start(row + 1); cell++) {
      tokens.add(rows.token(cell));
    }
    return tokens;
  }
}
