package keystone.store.filter;

import java.util.List;
import java.util.OptionalLong;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.TimeKind;
import keystone.model.catalog.TimePoint;
import keystone.model.read.Filter;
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
  private final long integersBefore;
  private final TimePoint datetimesBefore;

  /** Whether the read's own filters pass no integer that has expired, as those of a window do. */
  private final boolean integersAreLive;

  private ExpiryFilter(Expiry expiry, List<Filter> passed) {
    this.expiry = expiry;
    secondsToken = Shape.secondsOf(expiry.property());
    integersBefore = expiry.integersBefore();
    datetimesBefore = expiry.cutoff(TimeKind.DATETIME);
    long low = Long.MIN_VALUE;
    for (int i = 0; i < passed.size(); i++) {
      Filter filter = passed.get(i);
      if (filter.property() == expiry.property() && filter.operand() instanceof Long time) {
        low =
            Math.max(
                low, new Condition(filter.property()).setLong(filter.comparison(), time).low());
      }
    }
    integersAreLive = low >= integersBefore;
  }

  /** The filter for a type, or null if none of these is of that type. */
  public static @Nullable ExpiryFilter of(List<Expiry> expiries, int type) {
    return of(expiries, type, List.of());
  }

  /** The same, for narrowing only rows that have passed some filters. */
  public static @Nullable ExpiryFilter of(List<Expiry> expiries, int type, List<Filter> passed) {
    Expiry found = null;
    for (int i = 0; i < expiries.size(); i++) {
      Expiry expiry = expiries.get(i);
      if (expiry.type() == type) {
        found = found == null ? expiry : found.orLater(expiry);
      }
    }
    return found == null ? null : new ExpiryFilter(found, passed);
  }

  /**
   * Whether every row of a long list's group has expired. A footer's bounds would not do, since
   * they also stand for rows that have no time.
   */
  public boolean excludes(Shape summary) {
    int column = timeColumn(summary);
    return column >= 0 && summary.max(column) < firstNotAllExpired(summary, column);
  }

  /** Whether no row of a group has. */
  public boolean includes(Shape summary) {
    int column = timeColumn(summary);
    return column >= 0 && summary.min(column) >= firstLive(summary, column);
  }

  /** From which value of a group's column no row has. Empty unless that is every row's time. */
  public OptionalLong firstLiveIn(Shape summary, int token) {
    int column = timeColumn(summary);
    return column >= 0 && summary.token(column) == token
        ? OptionalLong.of(firstLive(summary, column))
        : OptionalLong.empty();
  }

  /** Narrows a selection to the rows that have not expired, and returns its new size. */
  public int narrow(Chunk chunk, int[] selection, int count) {
    Shape shape = chunk.shape();
    int column = timeColumn(shape);
    int left = count;
    if (column >= 0) {
      if ((integersAreLive && shape.token(column) != secondsToken)
          || shape.min(column) >= firstLive(shape, column)) {
        return count;
      }
      long cutoff = firstNotAllExpired(shape, column);
      if (shape.max(column) < cutoff) {
        return 0;
      }
      left = chunk.keepBetween(column, cutoff, Long.MAX_VALUE, selection, count);
      if (cutoff == firstLive(shape, column)) {
        return left;
      }
    }
    int values = shape.find(expiry.property());
    int kept = 0;
    for (int i = 0; i < left; i++) {
      int row = selection[i];
      if (values < 0
          || (column >= 0 && chunk.bits(column, row) >= datetimesBefore.ceiling())
          || !expiry.hasExpired(chunk.value(values, row))) {
        selection[kept++] = row;
      }
    }
    return kept;
  }

  /** The column that has every row's time as an integer, or -1. */
  private int timeColumn(Shape shape) {
    int column = shape.findLongs(expiry.property());
    return column >= 0 ? column : shape.findLongs(secondsToken);
  }

  /** Every row below this has expired. */
  private long firstNotAllExpired(Shape shape, int column) {
    return shape.token(column) == secondsToken ? datetimesBefore.whole() : integersBefore;
  }

  /** No row from this on has. A second that a cutoff divides lies between the two. */
  private long firstLive(Shape shape, int column) {
    return shape.token(column) == secondsToken ? datetimesBefore.ceiling() : integersBefore;
  }
}
