package keystone.blob.cache;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import keystone.blob.BlobException;

/**
 * Reads of one priority that wait for the disk. The earliest deadline goes first, and when more
 * wait than the disk could serve in a moment, the latest are refused. They are the newest queries',
 * so those that have begun finish. For one thread.
 */
final class WaitingReads {
  /** Reads whose deadlines are this close are taken to be one query's. */
  private static final long SAME_QUERY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final Comparator<PageRead> ORDER =
      (a, b) -> Long.signum(a.deadlineNanos - b.deadlineNanos);

  private final PriorityQueue<PageRead> waiting = new PriorityQueue<>(ORDER);
  private final int limit;
  private final int keptWhenFull;
  private int shedAbove;

  WaitingReads(int limit) {
    this.limit = limit;
    keptWhenFull = limit * 3 / 4;
    shedAbove = limit;
  }

  void add(PageRead read) {
    waiting.add(read);
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  PageRead remove() {
    return waiting.remove();
  }

  void shedIfFull() {
    if (waiting.size() <= keptWhenFull) {
      shedAbove = limit;
    } else if (waiting.size() > shedAbove) {
      shed();
    }
  }

  private void shed() {
    List<PageRead> all = new ArrayList<>(waiting);
    all.removeIf(read -> read.result.isDone());
    all.sort(ORDER);
    // One large query that has the disk to itself is no overload.
    int kept = Math.min(all.size(), keptWhenFull);
    while (kept < all.size()
        && all.get(kept).deadlineNanos - all.getFirst().deadlineNanos < SAME_QUERY_NANOS) {
      kept++;
    }
    waiting.clear();
    waiting.addAll(all.subList(0, kept));
    shedAbove = Math.max(limit, 2 * kept - keptWhenFull);
    BlobException refusal =
        new BlobException(BlobException.Kind.THROTTLED, "too many reads are waiting for the disk");
    all.subList(kept, all.size()).forEach(read -> read.result.completeExceptionally(refusal));
  }
}
