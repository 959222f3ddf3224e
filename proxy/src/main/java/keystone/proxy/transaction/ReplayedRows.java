package keystone.proxy.transaction;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import keystone.proxy.retry.Replays;
import keystone.query.result.RowSink;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a replayed statement could have given the rows that its client saw, in that order.
 * Rows that tie may change places, as they do after a flush or when another node answers first.
 */
final class ReplayedRows implements RowSink {
  private final Iterator<@Nullable Object[]> seen;
  private final boolean isCutShort;

  /** By row, how many more times it was seen than replayed, in the places so far. */
  private final Object2IntOpenHashMap<@Nullable Object> balances = new Object2IntOpenHashMap<>();

  /** The sum of the positive balances. */
  private int owed;

  ReplayedRows(List<@Nullable Object[]> seen, boolean isCutShort) {
    this.seen = seen.iterator();
    this.isCutShort = isCutShort;
  }

  @Override
  public void row(@Nullable Object[] values) {
    Replays.requireSame(owed == 0);
    tiedRow(values);
  }

  @Override
  public void tiedRow(@Nullable Object[] values) {
    Replays.requireSame(seen.hasNext() || isCutShort);
    if (seen.hasNext() && add(seen.next(), 1) >= 0) {
      owed++;
    }
    if (add(values, -1) > 0) {
      owed--;
    }
    if (isCutShort && areAllGiven()) {
      throw new Transaction.NoMoreRowsWanted();
    }
  }

  boolean areAllGiven() {
    return !seen.hasNext() && owed == 0;
  }

  /** Returns the balance before. A row that can match no later one is not kept. */
  private int add(@Nullable Object[] row, int count) {
    Object key = ReturnedValues.key(Arrays.asList(row));
    int before = balances.addTo(key, count);
    if (before + count == 0 || (before + count < 0 && !seen.hasNext())) {
      balances.removeInt(key);
    }
    return before;
  }
}
