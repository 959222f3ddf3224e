package keystone.store.read;

import java.util.List;
import keystone.store.segment.LongList;

/** The range of edge ids that one step reads from a list with long parts. */
final class IdWindow {
  /** The span of a window that takes all the ids that are left. */
  static final long ALL_IDS = 0;

  private final List<LongList> lists;
  private final long from;

  // Of the long parts, from the window's start on: the least id, the first end of a group, and the
  // greatest id. The span counts from the least.
  private long first = Long.MAX_VALUE;
  private long groupEnd = Long.MAX_VALUE;
  private long last = Long.MIN_VALUE;
  private double allIds;
  private long span;

  IdWindow(List<LongList> lists, long from, long span) {
    this.lists = lists;
    this.from = from;
    this.span = span;
    for (LongList list : lists) {
      List<LongList.Group> groups = list.groups();
      int next = list.firstGroupReaching(from);
      if (next < groups.size()) {
        first = Math.min(first, Math.max(from, groups.get(next).minId()));
        groupEnd = Math.min(groupEnd, groups.get(next).maxId());
        last = Math.max(last, groups.getLast().maxId());
        allIds = Math.max(allIds, idsBetween(groups.getFirst().minId(), groups.getLast().maxId()));
      }
    }
  }

  long from() {
    return from;
  }

  long to() {
    return isLast() ? Long.MAX_VALUE : first + span - 1;
  }

  boolean isLast() {
    return span == ALL_IDS || first > last || Long.compareUnsigned(span, last - first) > 0;
  }

  /** Whether it reaches into a second group of some list. */
  boolean spansGroups() {
    return Math.min(to(), last) > groupEnd;
  }

  boolean canNarrow() {
    return first < Math.min(to(), last);
  }

  /**
   * Narrows a window that held too much.
   *
   * @param share how much of the whole list a window should hold, or 1 if it was only too much work
   */
  void narrow(double share) {
    double quarter = idsBetween(first, Math.min(to(), last)) / 4;
    span = Math.max(1, (long) Math.min(quarter, allIds * share));
    if (share == 1 && groupEnd < last && Long.compareUnsigned(span, groupEnd - first) <= 0) {
      span = Math.min(groupEnd - first + 1, (long) (quarter * 4) - 1);
    }
  }

  long nextSpan(boolean wider) {
    return wider && span < Long.MAX_VALUE / 2 ? span * 2 : span;
  }

  /**
   * The span with which the next window reaches the first end of a group. A narrower one would read
   * the same groups.
   */
  long nextSpanOfAGroup() {
    IdWindow next = new IdWindow(lists, to() + 1, ALL_IDS);
    long difference = next.groupEnd - next.first;
    return difference < 0 || difference == Long.MAX_VALUE ? Long.MAX_VALUE : difference + 1;
  }

  private static double idsBetween(long low, long high) {
    long difference = high - low;
    return (difference < 0 ? 0x1p63 : (double) difference) + 1;
  }
}
