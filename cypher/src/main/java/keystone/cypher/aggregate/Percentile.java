package keystone.cypher.aggregate;

import java.util.ArrayList;
import java.util.List;
import keystone.cypher.function.Errors;
import keystone.model.GqlStatus;
import keystone.model.value.Values;
import org.jspecify.annotations.Nullable;

/** {@code percentileCont}, which interpolates, and {@code percentileDisc}, which picks a value. */
final class Percentile implements Aggregator {
  private record Weighted(Number value, long weight) {}

  private final boolean continuous;
  private final List<Weighted> values = new ArrayList<>();
  private long count;
  private double fraction;

  Percentile(boolean continuous) {
    this.continuous = continuous;
  }

  @Override
  public void parameter(@Nullable Object value) {
    if (!(value instanceof Number number)) {
      throw Errors.argumentType("a percentile", "a number", value);
    }
    fraction = number.doubleValue();
    if (!(fraction >= 0 && fraction <= 1)) {
      throw Errors.argument(
          GqlStatus.OUT_OF_RANGE, "A percentile must be between 0.0 and 1.0, but was " + value);
    }
  }

  @Override
  public void add(Object value, long weight) {
    if (!(value instanceof Number number)) {
      throw Errors.argumentType("a percentile", "a number", value);
    }
    values.add(new Weighted(number, weight));
    count += weight;
  }

  @Override
  public @Nullable Object result() {
    if (count == 0) {
      return null;
    }
    values.sort((a, b) -> Values.order(a.value(), b.value()));
    if (!continuous) {
      return at(Math.max(0, (long) Math.ceil(fraction * (double) count) - 1));
    }
    double rank = fraction * (double) (count - 1);
    double below = Math.floor(rank);
    Number lower = at((long) below);
    if (rank == below) {
      return lower;
    }
    return lower.doubleValue() * (below + 1 - rank)
        + at((long) below + 1).doubleValue() * (rank - below);
  }

  private Number at(long rank) {
    long seen = 0;
    for (Weighted entry : values) {
      seen += entry.weight();
      if (seen > rank) {
        return entry.value();
      }
    }
    return values.getLast().value();
  }

  @Override
  public boolean retainsValues() {
    return true;
  }
}
