package keystone.directory.state;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The highest position known of each process's log, or 0. The leader of a wide cluster raises
 * millions a second, so this is an array, although that takes eight bytes for each time that a
 * storage process has ever started.
 */
public final class EndsByIncarnation {
  private long[] ends = new long[0];

  public long get(int incarnation) {
    return incarnation >= 0 && incarnation < ends.length ? ends[incarnation] : 0;
  }

  /** Takes only an incarnation that has been handed out. */
  public void raise(int incarnation, long end) {
    if (incarnation >= ends.length) {
      ends = Arrays.copyOf(ends, 2 * incarnation + 1);
    }
    ends[incarnation] = Math.max(ends[incarnation], end);
  }

  void forget(int incarnation) {
    ends[incarnation] = 0;
  }

  /** Those that have a position, in rising order. */
  IntStream incarnations() {
    return IntStream.range(0, ends.length).filter(incarnation -> ends[incarnation] > 0);
  }
}
