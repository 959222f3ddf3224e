package keystone.model.value;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;

/** A list of evenly spaced integers, which takes no memory for its elements. */
public final class IntegerRange extends AbstractList<Long> implements RandomAccess {
  private final long first;
  private final long step;
  private final int size;

  public IntegerRange(long first, long step, int size) {
    this.first = first;
    this.step = step;
    this.size = size;
  }

  @Override
  public Long get(int index) {
    return first + step * Objects.checkIndex(index, size);
  }

  @Override
  public int size() {
    return size;
  }
}
