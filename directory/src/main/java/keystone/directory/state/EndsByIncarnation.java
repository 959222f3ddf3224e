package keystone.directory.state;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The highest position known of each process's log, or 0. */
public final class EndsByIncarnation {
  private final Int2LongMap ends = new Int2LongOpenHashMap();

  public long get(int incarnation) {
    return ends.get(incarnation);
  }

  public void raise(int incarnation, long end) {
    if (end > ends.get(incarnation)) {
      ends.put(incarnation, end);
    }
  }

  void forget(int incarnation) {
    ends.remove(incarnation);
  }

  /** A copy of those that have a position, in rising order. */
  public IntStream incarnations() {
    int[] all = ends.keySet().toIntArray();
    Arrays.sort(all);
    return Arrays.stream(all);
  }

  public int size() {
    return ends.size();
  }

  public void clear() {
    ends.clear();
  }
}
