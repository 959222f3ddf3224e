package keystone.blob.cache;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import keystone.blob.TeamQueue;

/**
 * Reads of one priority that wait for the disk. When more wait than the disk could serve in a
 * moment, the queries that would be served last are refused. For one thread.
 */
final class WaitingReads {
  /** So few are all started within one read's time, and are not worth sorting. */
  private static final int MAX_UNSORTED = 64;

  private final ArrayDeque<PageRead> unsorted = new ArrayDeque<>();
  private final TeamQueue<PageRead> queue = new TeamQueue<>();
  private final int limit;

  WaitingReads(int limit) {
    this.limit = limit;
  }

  void add(PageRead read) {
    unsorted.add(read);
    if (!queue.isEmpty() || unsorted.size() > Math.min(limit, MAX_UNSORTED)) {
      unsorted.forEach(each -> queue.add(each, each.urgency.team(), each.deadlineNanos));
      unsorted.clear();
    }
  }

  boolean isEmpty() {
    return unsorted.isEmpty() && queue.isEmpty();
  }

  PageRead remove() {
    if (queue.isEmpty()) {
      return unsorted.remove();
    }
    PageRead read = queue.remove();
    queue.charge(read.urgency.team(), read.span.fileBytes());
    return read;
  }

  void shedIfFull(Consumer<PageRead> refuse) {
    boolean shed = true;
    while (shed && queue.size() > limit) {
      shed = queue.shedLastQuery(refuse);
    }
  }
}
