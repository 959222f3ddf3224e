package keystone.query.relational;

import java.util.List;
import keystone.cypher.aggregate.AggregateFunction;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.expression.KeyOf;

/**
 * One call of an aggregating function, and the slot for its result.
 *
 * @param arguments none for {@code count(*)}
 * @param mayRestart whether it may throw {@link FloatsMerged}
 */
public record Aggregation(
    AggregateFunction function,
    boolean distinct,
    List<Evaluator> arguments,
    int slot,
    boolean mayRestart) {

  /** Adds what it needs of the rows. */
  void require(Demand demand) {
    for (Evaluator argument : arguments) {
      if (function == AggregateFunction.MIN) {
        argument.requireLeast(demand);
      } else {
        argument.require(demand);
      }
    }
  }

  /** For the only call over all rows. The least or the greatest key is that of the first vertex. */
  void limit(Demand demand) {
    boolean greatest = function == AggregateFunction.MAX;
    if ((greatest || function == AggregateFunction.MIN)
        && arguments.getFirst() instanceof KeyOf(int vertices)) {
      demand.keepOnly(new Demand.FirstRows(_ -> 1, Demand.FirstRows.keysIn(vertices), greatest));
    }
  }

  /** The most that may be done to equal rows without changing the result. */
  Demand.Duplicates tolerates() {
    if (distinct || function == AggregateFunction.MIN || function == AggregateFunction.MAX) {
      return Demand.Duplicates.IGNORED;
    }
    return function == AggregateFunction.COUNT || presumesIntegers()
        ? Demand.Duplicates.COUNTED
        : Demand.Duplicates.KEPT;
  }

  /** Whether it is a sum that starts the statement again if floats need more than integers. */
  boolean presumesIntegers() {
    return function == AggregateFunction.SUM && !distinct && mayRestart;
  }

  /** Lists keep the order of their rows, and floats are rounded in it. */
  boolean dependsOnOrder() {
    return function != AggregateFunction.COUNT
        && function != AggregateFunction.MIN
        && function != AggregateFunction.MAX;
  }
}
