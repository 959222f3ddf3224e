package keystone.proxy.access;

import java.util.BitSet;
import java.util.function.IntPredicate;
import keystone.model.read.Filter;

/**
 * The properties of an element that a user may read.
 *
 * @param others whether it may read those that are not exceptions
 * @param key whether it may read the vertex's key
 */
record ReadableProperties(boolean others, BitSet exceptions, boolean key) implements IntPredicate {
  static final ReadableProperties ALL = new ReadableProperties(true, new BitSet(), true);

  @Override
  public boolean test(int property) {
    return property < 0 ? key || property != Filter.KEY : others != exceptions.get(property);
  }

  boolean isWholeRow() {
    return others && exceptions.isEmpty();
  }
}
