package keystone.store.filter;

import java.util.List;
import keystone.model.catalog.Expiry;
import keystone.store.column.Chunk;
import keystone.store.column.Shape;
import org.jspecify.annotations.Nullable;

/**
 * Hides one type's expired edges. {@link Expiry#hasExpired} defines the outcome, and a column of
 * integers, or of datetimes' seconds, is judged by its bounds where that is enough.
 */
public final class ExpiryFilter {
  private final Expiry expiry;
  private final int secondsToken;

  private ExpiryFilter(Expiry expiry) {
    this.expiry = expiry;
    secondsToken = Shape.secondsOf(expiry.property());
  }

  /** The filter for a type, or null if none of these is of that type. */
  public static @Nullable ExpiryFilter of(List<Expiry> expiries, int type) {
    Expiry found = null;
    for (int i = 0; i < expiries.size(); i++) {
      Expiry expiry = expiries.get(i);
      if (expiry.type() == type) {
        found = found == null ? expiry : found.orLater(expiry);
      }
    }
    return found == null ? null : new ExpiryFilter(found);
  }

  /**
   * Whether every row of a long list's group has expired. A footer's bounds would not do, since
   * they also stand for rows that have no time.
   */
  public boolean excludes(Shape summary) {
    int column = timeColumn(summary);
    return column >= 0 && summary.max(column) < cutoff(summary, column);
  }

  /** Whether no row of a group has. */
  public boolean includes(Shape summary) {
    int column = timeColumn(summary);
    return column >= 0 && summary.min(column) >= cutoff(summary, column);
  }

  /** Narrows a selection to the rows that have not expired, and returns its new size. */
  public int narrow(Chunk chunk, int[] selection, int count) {
    Shape shape = chunk.shape();
    int column = timeColumn(shape);
    if (column >= 0) {
      long cutoff = cutoff(shape, column);
      if (shape.min(column) >= cutoff) {
        return count;
      }
      return shape.max(column) < cutoff
          ? 0
          : chunk.keepBetween(column, cutoff, Long.MAX_VALUE, selection, count);
    }
    column = shape.find(expiry.property());
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (column < 0 || !expiry.hasExpired(chunk.value(column, selection[i]))) {
        selection[kept++] = selection[i];
      }
    }
    return kept;
  }

  /** The column that has every row's time as an integer, or -1. */
  private int timeColumn(Shape shape) {
    int column = shape.findLongs(expiry.property());
    return column >= 0 ? column : shape.findLongs(secondsToken);
  }

  private long cutoff(Shape shape, int column) {
    return shape.token(column) == secondsToken ? expiry.secondsBefore() : expiry.integersBefore();
  }
}
