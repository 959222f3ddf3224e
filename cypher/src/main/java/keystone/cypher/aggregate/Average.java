package keystone.cypher.aggregate;

import keystone.cypher.function.Errors;
import keystone.cypher.temporal.Durations;
import keystone.model.value.CypherDuration;
import org.jspecify.annotations.Nullable;

/**
 * {@code avg}, of numbers or of durations. Numbers keep a running mean, which cannot overflow, and
 * which equal values leave exactly as it is.
 */
final class Average implements Aggregator {
  private final Sum others = new Sum();
  private double mean;
  private long numbers;
  private long count;

  @Override
  public void add(Object value, long weight) {
    count += weight;
    if (!(value instanceof Number number)) {
      others.add(value, weight);
      return;
    }
    numbers += weight;
    double next = number.doubleValue();
    double shares = (double) numbers / (double) weight;
    if (Double.isFinite(next - mean)) {
      mean += (next - mean) / shares;
    } else {
      mean += next / shares - (Double.isFinite(mean) ? mean / shares : 0);
    }
  }

  @Override
  public @Nullable Object result() {
    if (numbers == count) {
      return count == 0 ? null : (Object) mean;
    }
    if (numbers > 0) {
      throw Errors.argumentType("avg()", "only numbers or only durations", others.result());
    }
    return Durations.average((CypherDuration) others.result(), count);
  }
}
