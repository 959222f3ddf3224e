package keystone.cypher.aggregate;

import keystone.cypher.function.Errors;
import org.jspecify.annotations.Nullable;

/** {@code stDev} and {@code stDevP}, in one pass by Welford's method with weights. */
final class Deviation implements Aggregator {
  private final int lostDegrees;
  private double count;
  private double mean;
  private double squares;

  /** A sample loses one degree of freedom, and a whole population none. */
  Deviation(int lostDegrees) {
    this.lostDegrees = lostDegrees;
  }

  @Override
  public void add(Object value, long weight) {
    if (!(value instanceof Number number)) {
      throw Errors.argumentType("stDev()", "a number", value);
    }
    double rows = (double) weight;
    double distance = number.doubleValue() - mean;
    count += rows;
    mean += distance * (rows / count);
    squares += rows * distance * (number.doubleValue() - mean);
  }

  @Override
  public @Nullable Object result() {
    if (count == 0) {
      return null;
    }
    return count < 2 ? 0.0 : Math.sqrt(squares / (count - lostDegrees));
  }
}
