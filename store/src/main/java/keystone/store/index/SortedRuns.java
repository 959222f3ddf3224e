package keystone.store.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * A growing set of numbers, as a few {@link SortedLongs} of which each is over twice the next. One
 * thread at a time may add, and any may read.
 */
public final class SortedRuns {
  private final long max;
  private final Runnable pause;
  private volatile List<SortedLongs> runs = List.of();

  /** Takes the greatest number that it may get, and what to run now and then in a long merge. */
  public SortedRuns(long max, Runnable pause) {
    this.max = max;
    this.pause = pause;
  }

  public void add(LongArrayList values) {
    if (values.isEmpty()) {
      return;
    }
    List<SortedLongs> kept = new ArrayList<>(runs);
    SortedLongs added = SortedLongs.of(values.elements(), values.size(), max);
    while (!kept.isEmpty() && kept.getLast().size() <= 2L * added.size()) {
      added = SortedLongs.union(kept.removeLast(), added, max, pause);
    }
    kept.add(added);
    runs = List.copyOf(kept);
  }

  /** A number may be in several of them. */
  public List<SortedLongs> runs() {
    return runs;
  }

  public long memoryBytes() {
    return runs.stream().mapToLong(SortedLongs::memoryBytes).sum();
  }
}
