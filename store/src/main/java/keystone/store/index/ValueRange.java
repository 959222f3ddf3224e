package keystone.store.index;

import java.util.List;
import keystone.model.value.ByteLists;
import keystone.model.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of an index's order, ends included. Each end gives only as many leading values as are
 * known.
 *
 * @param endsWithPrefix the last of the high values stands for every string that starts with it
 * @param isHashed every entry in the range was added to the run's filter under {@code hash}
 */
record ValueRange(
    List<@Nullable Object> low,
    List<@Nullable Object> high,
    boolean endsWithPrefix,
    boolean isHashed,
    long hash) {
  /** Whether the whole range sorts after an entry. */
  boolean isAfter(@Nullable Object[] entry) {
    return compare(entry, low, false) < 0;
  }

  /** Whether the whole range sorts before an entry. */
  boolean isBefore(@Nullable Object[] entry) {
    return compare(entry, high, endsWithPrefix) > 0;
  }

  private static int compare(@Nullable Object[] entry, List<@Nullable Object> end, boolean prefix) {
    for (int column = 0; column < end.size(); column++) {
      if (prefix
          && column == end.size() - 1
          && entry[column] instanceof String text
          && end.get(column) instanceof String start
          && text.startsWith(start)) {
        return 0;
      }
      if (Values.mayDifferOnlyInZone(entry[column], end.get(column))) {
        return 0;
      }
      int sign = ByteLists.storedOrder(entry[column], end.get(column));
      if (sign != 0) {
        return sign;
      }
    }
    return 0;
  }
}
