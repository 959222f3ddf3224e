package keystone.store.index;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;
import keystone.model.value.ByteLists;
import keystone.store.column.RowOrder;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a run's entries by their values, keeping equal ones in order. Comparing two strings costs
 * several cache misses, so those are first sorted by a few characters at a time, as numbers.
 */
final class EntryOrder {
  private static final int CHAR_BITS = 7;
  private static final int LAST_CHAR = (1 << CHAR_BITS) - 1;

  /** With the number of a row of any run, they fit in a long. */
  private static final int KEY_CHARS = 6;

  private static final int FEW_ROWS = 16;
  private static final int MOST_KEYS = 8;

  private final @Nullable Object[][] columns;
  private final int[] order;
  private final RowOrder sorter = new RowOrder();

  private EntryOrder(@Nullable Object[][] columns) {
    this.columns = columns;
    order = IntStream.range(0, columns[0].length).toArray();
  }

  static int[] of(@Nullable Object[][] columns) {
    EntryOrder entries = new EntryOrder(columns);
    boolean allStrings = Arrays.stream(columns[0]).allMatch(String.class::isInstance);
    entries.sort(0, entries.order.length, allStrings ? MOST_KEYS : 0);
    return entries.order;
  }

  private void sort(int from, int to, int keysLeft) {
    int[] rows = Arrays.copyOfRange(order, from, to);
    if (rows.length <= FEW_ROWS || keysLeft == 0) {
      IntArrays.mergeSort(rows, this::compare);
      System.arraycopy(rows, 0, order, from, rows.length);
      return;
    }

    int shared = sharedPrefix(from, to);
    long[] keys = new long[rows.length];
    Arrays.setAll(keys, i -> keyOf(textOf(rows[i]), shared));
    int[] byKey = Arrays.copyOf(sorter.sortedBy(keys, keys.length), keys.length);
    for (int i = 0; i < rows.length; i++) {
      order[from + i] = rows[byKey[i]];
    }
    for (int start = 0, end = 1; start < rows.length; end++) {
      if (end == rows.length || keys[byKey[end]] != keys[byKey[start]]) {
        sort(from + start, from + end, end - start == rows.length ? 0 : keysLeft - 1);
        start = end;
      }
    }
  }

  private int sharedPrefix(int from, int to) {
    String first = textOf(order[from]);
    int shared = first.length();
    for (int i = from + 1; i < to && shared > 0; i++) {
      while (!textOf(order[i]).regionMatches(0, first, 0, shared)) {
        shared--;
      }
    }
    return shared;
  }

  /** A later string never has a lesser one. It ends at the first character that is not ASCII. */
  private static long keyOf(String text, int start) {
    long key = 0;
    int code = 0;
    for (int i = 0; i < Math.min(KEY_CHARS, text.length() - start) && code < LAST_CHAR; i++) {
      code = Math.min(text.charAt(start + i), LAST_CHAR);
      key |= (long) code << (CHAR_BITS * (KEY_CHARS - 1 - i));
    }
    return key;
  }

  private String textOf(int row) {
    return (String) requireNonNull(columns[0][row]);
  }

  private int compare(int a, int b) {
    int sign = 0;
    for (int column = 0; sign == 0 && column < columns.length; column++) {
      sign = ByteLists.storedOrder(columns[column][a], columns[column][b]);
    }
    return sign;
  }
}
