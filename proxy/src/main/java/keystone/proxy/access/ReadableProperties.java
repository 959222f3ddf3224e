package keystone.proxy.access;

import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import keystone.model.read.Filter;
import org.jspecify.annotations.Nullable;

/**
 * The properties of an element that a user may read.
 *
 * @param others whether it may read those that are not exceptions
 * @param key whether it may read the vertex's key
 */
record ReadableProperties(boolean others, BitSet exceptions, boolean key) implements IntPredicate {
  static final ReadableProperties ALL = all(true);

  static ReadableProperties all(boolean key) {
    return new ReadableProperties(true, new BitSet(), key);
  }

  @Override
  public boolean test(int property) {
    return property < 0 ? key || property != Filter.KEY : others != exceptions.get(property);
  }

  /** Null stands for a hidden element. */
  static @Nullable ReadableProperties inBoth(
      @Nullable ReadableProperties one, @Nullable ReadableProperties other) {
    if (one == null || other == null) {
      return null;
    }
    if (other.equals(ALL) || other.equals(one)) {
      return one;
    }
    boolean others = one.others && other.others;
    BitSet exceptions = new BitSet();
    IntStream.concat(one.exceptions.stream(), other.exceptions.stream())
        .filter(property -> others != (one.test(property) && other.test(property)))
        .forEach(exceptions::set);
    return new ReadableProperties(others, exceptions, one.key && other.key);
  }

  /** These and some more. */
  ReadableProperties with(int[] properties) {
    if (properties.length == 0) {
      return this;
    }
    BitSet changed = (BitSet) exceptions.clone();
    for (int property : properties) {
      changed.set(property, !others);
    }
    return new ReadableProperties(others, changed, key);
  }

  boolean isWholeRow() {
    return others && exceptions.isEmpty();
  }
}
