package keystone.wire.health;

import java.util.Arrays;

/** The delays of a group's peers, kept in order as they change, so that the median is at hand. */
final class Delays {
  /** Stands for a peer that has no delay here. */
  static final long NONE = -1;

  private long[] sortedNanos = new long[8];
  private int size;

  /** Either may be {@link #NONE}. Only the delays between the two are moved. */
  void replace(long oldNanos, long newNanos) {
    if (oldNanos == newNanos) {
      return;
    }
    if (oldNanos == NONE && size == sortedNanos.length) {
      sortedNanos = Arrays.copyOf(sortedNanos, 2 * size);
    }
    int from = oldNanos == NONE ? size : placeOf(oldNanos);
    int to = newNanos == NONE ? size : placeOf(newNanos);
    if (to > from) {
      to--;
      System.arraycopy(sortedNanos, from + 1, sortedNanos, from, to - from);
    } else {
      System.arraycopy(sortedNanos, to, sortedNanos, to + 1, from - to);
    }
    sortedNanos[to] = newNanos;
    size += oldNanos == NONE ? 1 : newNanos == NONE ? -1 : 0;
  }

  /** The median, or 0 if there is none. Of two, it is the shorter. */
  long medianNanos() {
    return size == 0 ? 0 : sortedNanos[(size - 1) / 2];
  }

  private int placeOf(long nanos) {
    int found = Arrays.binarySearch(sortedNanos, 0, size, nanos);
    return found < 0 ? -found - 1 : found;
  }
}
