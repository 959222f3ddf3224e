package keystone.query.execution;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The values of one plan's constants in one run. The parameters come first. */
public final class Constants {
  private static final Object UNSET = new Object();

  private final @Nullable Object[] values;

  public Constants(int count) {
    values = new Object[count];
    Arrays.fill(values, UNSET);
  }

  /** Those of a stage's plan, which starts with some of these. */
  public Constants extended(int inherited, int count) {
    Constants extended = new Constants(count);
    System.arraycopy(values, 0, extended.values, 0, inherited);
    return extended;
  }

  boolean has(int index) {
    return values[index] != UNSET;
  }

  @Nullable Object get(int index) {
    return values[index];
  }

  void set(int index, @Nullable Object value) {
    values[index] = value;
  }
}
