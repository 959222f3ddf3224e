package keystone.store.column;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Objects;

/** A reusable permutation of row numbers. */
public final class RowOrder {
  private int[] rows = IntArrays.EMPTY_ARRAY;
  private long[] packed = LongArrays.EMPTY_ARRAY;

  /** The rows as they stand. */
  public int[] identity(int count) {
    if (rows.length < count) {
      rows = new int[Math.max(count, rows.length * 2)];
    }
    for (int row = 0; row < count; row++) {
      rows[row] = row;
    }
    return rows;
  }

  /** A range of a buffer's rows, in ascending order of a token under which each has an integer. */
  public int[] sortedBy(RowBuffer buffer, int token, int from, int to) {
    sortedBy(Objects.requireNonNull(buffer.longs(token, from, to)), to - from);
    for (int i = 0; from > 0 && i < to - from; i++) {
      rows[i] += from;
    }
    return rows;
  }

  /** The rows in ascending order of their keys. */
  public int[] sortedBy(long[] keys, int count) {
    identity(count);
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    boolean sorted = true;
    for (int row = 0; row < count; row++) {
      sorted &= keys[row] >= max;
      min = Math.min(min, keys[row]);
      max = Math.max(max, keys[row]);
    }
    if (sorted) {
      return rows;
    }
    if (Long.compareUnsigned(max - min, count) < 0) {
      return counted(keys, count, min, (int) (max - min));
    }
    int rowBits = Bits.width(count);
    if (Bits.width(max - min) + rowBits >= Long.SIZE) {
      LongArrays.quickSortIndirect(rows, keys, 0, count);
      return rows;
    }
    // Key and row number fit in one long, and the JDK sorts those with vector instructions.
    packed = LongArrays.grow(packed, count, 0);
    for (int row = 0; row < count; row++) {
      packed[row] = (keys[row] - min) << rowBits | row;
    }
    Arrays.sort(packed, 0, count);
    for (int i = 0; i < count; i++) {
      rows[i] = (int) (packed[i] & Bits.mask(rowBits));
    }
    return rows;
  }

  /** A counting sort, for keys that span less than their number. Equal ones stay in order. */
  private int[] counted(long[] keys, int count, long min, int span) {
    int[] next = new int[span + 2];
    for (int row = 0; row < count; row++) {
      next[(int) (keys[row] - min) + 1]++;
    }
    for (int key = 0; key < span; key++) {
      next[key + 1] += next[key];
    }
    for (int row = 0; row < count; row++) {
      rows[next[(int) (keys[row] - min)]++] = row;
    }
    return rows;
  }
}
