package keystone.model.value;

import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * In Cypher a byte array is a list of integers, so such a value has two forms. Stored indexes and
 * unique entries tell the forms apart, and so must be searched for both.
 */
public final class ByteLists {
  private ByteLists() {}

  /** A byte array as a list. Any other value stays as it is. */
  public static @Nullable Object listed(@Nullable Object value) {
    return value instanceof byte[] bytes ? listOf(bytes) : value;
  }

  /** A view, which takes no memory. */
  public static List<Long> listOf(byte[] bytes) {
    return new AbstractList<>() {
      @Override
      public Long get(int index) {
        return (long) bytes[index];
      }

      @Override
      public int size() {
        return bytes.length;
      }
    };
  }

  public static boolean isListOrBytes(@Nullable Object value) {
    return value instanceof List<?> || value instanceof byte[];
  }

  /** The list that equals a byte array, or the byte array that equals a list. Otherwise null. */
  public static @Nullable Object otherForm(@Nullable Object value) {
    if (value instanceof byte[] bytes) {
      return listOf(bytes);
    }
    if (!(value instanceof List<?> list) || !list.stream().allMatch(ByteLists::isByte)) {
      return null;
    }
    byte[] bytes = new byte[list.size()];
    int at = 0;
    for (Object element : list) {
      bytes[at++] = element instanceof Number number ? number.byteValue() : 0;
    }
    return bytes;
  }

  /** The order of a stored index: that of ORDER BY, but with every list before every byte array. */
  public static int storedOrder(@Nullable Object left, @Nullable Object right) {
    int byForm = Boolean.compare(left instanceof byte[], right instanceof byte[]);
    return byForm != 0 && isListOrBytes(left) && isListOrBytes(right)
        ? byForm
        : Ordering.compare(left, right);
  }

  private static boolean isByte(@Nullable Object value) {
    return value instanceof Number number && number.doubleValue() == number.byteValue();
  }
}
