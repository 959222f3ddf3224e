package keystone.cypher.aggregate;

import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.function.Arithmetic;
import keystone.cypher.function.Errors;
import keystone.model.value.CypherDuration;
import org.jspecify.annotations.Nullable;

/** {@code sum}, of numbers or of durations. Integers stay exact until a float arrives. */
final class Sum implements Aggregator {
  private @Nullable Object total;

  @Override
  public void add(Object value, long weight) {
    if (!(value instanceof Number || value instanceof CypherDuration)) {
      throw Errors.argumentType("sum() or avg()", "a number or a duration", value);
    }
    Object term = weight == 1 ? value : Arithmetic.apply(BinaryOperator.MULTIPLY, value, weight);
    total = total == null ? term : Arithmetic.apply(BinaryOperator.ADD, total, term);
  }

  @Override
  public Object result() {
    return total == null ? (Object) 0L : total;
  }
}
