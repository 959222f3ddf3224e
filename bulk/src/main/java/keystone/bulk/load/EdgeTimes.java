package keystone.bulk.load;

import java.util.concurrent.atomic.LongAdder;
import keystone.bulk.BulkException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.TimeProperty;

/**
 * Holds imported edges to their types' retentions and cutoffs, as statements are, and counts those
 * that expire at once. An edge whose time passes during the import was not late. Any worker may
 * call.
 */
final class EdgeTimes {
  private final Catalog catalog;
  private final LongAdder late = new LongAdder();

  EdgeTimes(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Whether edges of the type need a {@link #check}. */
  boolean matterTo(int type) {
    TimeProperty time = catalog.time(type);
    return time != null && time.expires();
  }

  /** Rejects the row if its type objects to its time. */
  void check(RowContext rows, int row, int type) {
    TimeProperty time = catalog.time(type);
    Object value = time == null ? null : rows.value(time.property(), row);
    if (time == null || value == null) {
      return;
    }
    String objection = time.objectionTo(value);
    if (objection != null) {
      rows.reject(row, rows.columnOf(time.property(), row), "the time " + objection);
    } else if (time.hasExpired(value)) {
      late.increment();
    }
  }

  /** Call it behind the fence, since the rows were checked against the retentions of the start. */
  void requireCurrent(int[] types, Catalog fenced) {
    for (int type : types) {
      TimeProperty now = fenced.time(type);
      if (now != null
          && (now.isStricterThan(catalog.time(type)) || now.hasLeaptFrom(catalog.time(type)))) {
        throw new BulkException(
            "the retention or cutoff of '%s' was set during the import. Run the import again."
                .formatted(fenced.types().name(type)));
      }
    }
  }

  long lateEdges() {
    return late.sum();
  }

  /** Forgets all rows, since they are about to come again. */
  void restart() {
    late.reset();
  }
}
