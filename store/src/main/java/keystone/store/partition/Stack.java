package keystone.store.partition;

import java.util.ArrayList;
import java.util.List;
import keystone.store.segment.ListSummaries;
import keystone.store.tier.Segment;
import org.jspecify.annotations.Nullable;

/** The segments that answer for a range of the hash, newest first. Any thread may call. */
public final class Stack {
  private final List<Layer> layers;
  private final Segment[] segments;
  private final int firstOld;
  private volatile @Nullable ListSummaries oldSummaries;

  Stack(List<Layer> newestFirst) {
    layers = newestFirst;
    segments = newestFirst.stream().map(Layer::segment).toArray(Segment[]::new);
    int first = segments.length;
    while (first > 0 && segments[first - 1].isOld()) {
      first--;
    }
    firstOld = first;
  }

  /** The caller must not change the array. */
  public Segment[] segments() {
    return segments;
  }

  public List<Layer> layers() {
    return layers;
  }

  /** From this position on, all have left their recent window. */
  public int firstOld() {
    return firstOld;
  }

  /** The bounds of those together, or null until each one's footer has been read. */
  public @Nullable ListSummaries oldSummaries() {
    ListSummaries known = oldSummaries;
    return known != null ? known : summariseOld();
  }

  private @Nullable ListSummaries summariseOld() {
    List<ListSummaries> all = new ArrayList<>();
    for (int position = firstOld; position < segments.length; position++) {
      ListSummaries summaries = segments[position].oldSummaries();
      if (summaries == null) {
        return null;
      }
      all.add(summaries);
    }
    oldSummaries = new ListSummaries(all);
    return oldSummaries;
  }
}
