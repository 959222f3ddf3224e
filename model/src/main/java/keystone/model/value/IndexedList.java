package keystone.model.value;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A list that answers {@code value IN list} by hashing. It makes its table, of at most 16 bytes an
 * element, when it is first asked. Any thread may call: those that race only repeat the work.
 */
public final class IndexedList extends AbstractList<@Nullable Object> implements RandomAccess {
  /** A shorter list is as quick to walk. */
  private static final int MIN_INDEXED = 8;

  private static final int ELEMENTS_BETWEEN_CHECKPOINTS = 16_384;

  private final List<?> elements;
  private volatile @Nullable Table table;

  /**
   * The elements, by their hashes.
   *
   * @param positions open addressing; each is an element's position plus one, or 0
   * @param partlyNull the lists and maps that hold a null, and so may be neither equal nor unequal
   */
  private record Table(
      List<?> elements, int[] positions, boolean hasNull, List<Object> partlyNull) {
    static Table of(List<?> list, Runnable checkpoint) {
      List<?> elements = list instanceof RandomAccess ? list : new ArrayList<>(list);
      int[] positions = new int[4 * Integer.highestOneBit(elements.size())];
      List<Object> partlyNull = new ArrayList<>();
      boolean hasNull = false;
      for (int at = 0; at < elements.size(); at++) {
        if (at % ELEMENTS_BETWEEN_CHECKPOINTS == ELEMENTS_BETWEEN_CHECKPOINTS - 1) {
          checkpoint.run();
        }
        Object element = elements.get(at);
        if (element == null) {
          hasNull = true;
        } else if (holdsNull(element)) {
          partlyNull.add(element);
        } else {
          positions[slotOf(element, elements, positions)] = at + 1;
        }
      }
      return new Table(elements, positions, hasNull, partlyNull);
    }

    /** Where an equivalent element is, or else where it would go. */
    static int slotOf(Object value, List<?> elements, int[] positions) {
      int slot = Equivalence.hash(value) & (positions.length - 1);
      while (positions[slot] != 0 && Values.order(elements.get(positions[slot] - 1), value) != 0) {
        slot = (slot + 1) & (positions.length - 1);
      }
      return slot;
    }
  }

  private IndexedList(List<?> elements) {
    this.elements = elements;
  }

  /** An equal value that is quick to search many times, if it is a list worth that. */
  public static @Nullable Object of(@Nullable Object value) {
    return value instanceof List<?> list
            && list.size() >= MIN_INDEXED
            && !(list instanceof IndexedList)
        ? new IndexedList(list)
        : value;
  }

  /** Makes the table now, unless it has been made. It is charged first, and can be stopped. */
  public void prepare(LongConsumer charge, Runnable checkpoint) {
    if (table == null) {
      charge.accept(4L * Integer.BYTES * Integer.highestOneBit(elements.size()));
      table = Table.of(elements, checkpoint);
    }
  }

  /** {@code value IN list}, for any list. */
  public static @Nullable Boolean isIn(@Nullable Object value, List<?> list) {
    if (value == null) {
      return list.isEmpty() ? false : null;
    }
    return list instanceof IndexedList indexed && !holdsNull(value)
        ? indexed.lookUp(value)
        : walk(value, list);
  }

  private @Nullable Boolean lookUp(Object value) {
    Table made = table;
    if (made == null) {
      made = Table.of(elements, () -> {});
      table = made;
    }
    int position = made.positions[Table.slotOf(value, made.elements, made.positions)];
    // NaN is equivalent to itself, but not equal.
    if (position != 0 && Boolean.TRUE.equals(Values.equal(value, value))) {
      return true;
    }
    if (made.hasNull) {
      return null;
    }
    return ByteLists.isListOrBytes(value) || value instanceof Map<?, ?>
        ? walk(value, made.partlyNull)
        : (Boolean) false;
  }

  private static @Nullable Boolean walk(Object value, List<?> list) {
    Boolean found = false;
    for (Object element : list) {
      Boolean same = Values.equal(value, element);
      if (same == null) {
        found = null;
      } else if (same) {
        return true;
      }
    }
    return found;
  }

  private static boolean holdsNull(@Nullable Object value) {
    return switch (value) {
      case null -> true;
      case List<?> list -> list.stream().anyMatch(IndexedList::holdsNull);
      case Map<?, ?> map -> map.values().stream().anyMatch(IndexedList::holdsNull);
      default -> false;
    };
  }

  @Override
  public @Nullable Object get(int index) {
    return elements.get(index);
  }

  @Override
  public Iterator<@Nullable Object> iterator() {
    return Collections.<@Nullable Object>unmodifiableList(elements).iterator();
  }

  @Override
  public int size() {
    return elements.size();
  }
}
