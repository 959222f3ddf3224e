package keystone.store.scan;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.Rows;
import keystone.model.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * Carries an ordered limit from one partition of a scan to the next. Once a reply holds enough
 * rows, later partitions need give none that is worse than the last of those.
 */
public final class BestSoFar {
  private final Limit limit;
  private final Rows rows;
  private final int column;
  // The worst is at the head.
  private final PriorityQueue<Object> best;
  private int rowsSeen;

  /** Follows a reply's rows. It learns nothing unless they hold the property to order by. */
  public BestSoFar(Limit limit, Projection projection, Rows rows) {
    this.limit = limit;
    this.rows = rows;
    int[] tokens = projection.countOnly() ? new int[0] : projection.properties();
    column =
        IntStream.range(0, tokens.length)
            .filter(at -> tokens[at] == limit.orderBy())
            .findFirst()
            .orElse(-1);
    Comparator<Object> ascending = Values::order;
    best = new PriorityQueue<>(limit.descending() ? ascending : ascending.reversed());
  }

  /**
   * The better of a known bound and the one that the reply gives. Call it between steps, when the
   * reply holds only rows that are known to be right.
   */
  public @Nullable Object bound(@Nullable Object known) {
    for (; column >= 0 && rowsSeen < rows.size(); rowsSeen++) {
      Object value = rows.property(column).get(rowsSeen);
      if (value != null && best.add(value) && best.size() > limit.rows()) {
        best.remove();
      }
    }
    Object own = best.size() == limit.rows() ? best.peek() : null;
    return own == null || (known != null && Values.order(known, own) < 0 != limit.descending())
        ? known
        : own;
  }
}
