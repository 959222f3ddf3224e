package keystone.store.read;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import keystone.model.read.Limit;
import keystone.store.column.Chunk;
import keystone.store.column.Shape;

/**
 * Finds how good an edge must be to make an ordered limit, so that the rest need not be sent, nor
 * their chunks read. It may stop early: the n-th best of some rows is never better than the n-th
 * best of all, so the cutoff is then merely generous.
 */
final class BestValues implements EdgeSink {
  /** Cold pages that are worth fetching in one round, on the chance that they raise the cutoff. */
  private static final int MAX_WANTED_PAGES = 512;

  private final ReadContext context;
  private final EdgeFilter filter;
  private final Limit limit;
  private final long stopAtExaminedRows;
  private final int wantedBefore;
  // Values are complemented for an ascending order, so that larger is always better.
  private final LongHeapPriorityQueue integers = new LongHeapPriorityQueue();
  private final LongHeapPriorityQueue seconds = new LongHeapPriorityQueue();

  BestValues(ReadContext context, EdgeFilter filter, Limit limit, long maxExaminedRows) {
    this.context = context;
    this.filter = filter;
    this.limit = limit;
    stopAtExaminedRows = context.examinedRows + maxExaminedRows;
    wantedBefore = context.fetches.wantedCount();
  }

  Cutoff cutoff() {
    return new Cutoff(worst(integers, 0), worst(seconds, 0));
  }

  @Override
  public void accept(Chunk chunk, int count) {
    int column = chunk.shape().findLongs(limit.orderBy());
    LongHeapPriorityQueue best = column >= 0 ? integers : seconds;
    if (column < 0 && limit.orderBy() >= 0) {
      column = chunk.shape().findLongs(Shape.secondsOf(limit.orderBy()));
    }
    // After a miss, a row may look alive only because its tombstone was not at hand.
    if (column < 0 || context.fetches.wantedCount() > wantedBefore) {
      return;
    }
    for (int i = 0; i < count; i++) {
      long value = oriented(chunk.bits(column, context.selection[i]));
      if (!isFull(best)) {
        best.enqueue(value);
      } else if (value > best.firstLong()) {
        best.dequeueLong();
        best.enqueue(value);
      }
    }
    if (isFull(best)) {
      filter.narrowTo(new Cutoff(worst(integers, 1), worst(seconds, 1)));
    }
  }

  @Override
  public boolean isSatisfied() {
    int wanted = context.fetches.wantedCount() - wantedBefore;
    return context.examinedRows > stopAtExaminedRows
        || wanted > (isFull(integers) || isFull(seconds) ? MAX_WANTED_PAGES : 1);
  }

  private long worst(LongHeapPriorityQueue best, int margin) {
    return oriented(
        isFull(best)
            ? Math.min(best.firstLong(), Long.MAX_VALUE - margin) + margin
            : Long.MIN_VALUE);
  }

  private boolean isFull(LongHeapPriorityQueue best) {
    return best.size() >= limit.rows();
  }

  private long oriented(long value) {
    return limit.descending() ? value : ~value;
  }
}
