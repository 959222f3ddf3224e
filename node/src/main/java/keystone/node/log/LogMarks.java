package keystone.node.log;

import java.util.ArrayList;
import java.util.List;

/**
 * Summaries of a log at every so many records, so that a search of its recent transactions need not
 * start at its beginning. A pass over a long log would hold the node's loop for a tenth of a
 * second.
 */
public final class LogMarks {
  private static final int RECORDS_APART = 32;

  private final List<Mark> marks = new ArrayList<>(0);

  /**
   * The state after one record.
   *
   * @param commitVersion no commit up to there has a higher one
   * @param pendingFromIndex no transaction that is pending there has an earlier record
   */
  public record Mark(long index, long commitVersion, long pendingFromIndex) {
    private static final Mark START = new Mark(0, 0, 0);
  }

  public static boolean isDue(long index) {
    return index % RECORDS_APART == 0;
  }

  public boolean isEmpty() {
    return marks.isEmpty();
  }

  public void add(Mark mark) {
    marks.add(mark);
  }

  /** The last that is at or before an index and has no commit above a version. */
  public Mark latest(long index, long version) {
    for (Mark mark : marks.reversed()) {
      if (mark.index <= index && mark.commitVersion <= version) {
        return mark;
      }
    }
    return Mark.START;
  }

  /** Drops those outside a range of indexes, both of whose ends it keeps. */
  public void keepBetween(long firstIndex, long lastIndex) {
    marks.removeIf(mark -> mark.index < firstIndex || mark.index > lastIndex);
  }
}
