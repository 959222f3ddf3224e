package keystone.cypher.aggregate;

import java.util.Comparator;
import keystone.model.VertexId;
import keystone.model.value.Values;
import org.jspecify.annotations.Nullable;

/** {@code min} and {@code max}, in the order of ORDER BY. */
final class Extreme implements Aggregator {
  private final int sign;
  private final Comparator<VertexId> vertices;
  private @Nullable Object best;

  /** Keeps the least value if the sign is -1, and the greatest if it is 1. */
  Extreme(int sign, Comparator<VertexId> vertices) {
    this.vertices = vertices;
    this.sign = sign;
  }

  @Override
  public void add(Object value, long weight) {
    if (best == null || Integer.signum(Values.order(value, best, vertices)) == sign) {
      best = value;
    }
  }

  @Override
  public @Nullable Object result() {
    return best;
  }
}
