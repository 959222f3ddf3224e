package keystone.query.expression;

import keystone.model.column.Column;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import org.jspecify.annotations.Nullable;

/** An expression with one value for a whole run. Storage nodes can filter by these. */
public sealed interface Constant extends Evaluator {

  @Nullable Object value(Execution execution);

  @Override
  default Column evaluate(Batch batch, Execution execution) {
    return Columns.filled(value(execution), batch.size());
  }

  @Override
  default void require(Demand demand) {}

  /** A literal. */
  record Fixed(@Nullable Object value) implements Constant {
    @Override
    public @Nullable Object value(Execution execution) {
      return value;
    }
  }

  /** A parameter, which is among the run's constants from the start. */
  record Given(int index) implements Constant {
    @Override
    public @Nullable Object value(Execution execution) {
      return execution.constant(index);
    }
  }

  /**
   * Worked out on first use, so that its errors are raised only if a row reaches it.
   *
   * @param slotCount enough for the formula's own local variables
   */
  record Computed(int index, Evaluator formula, int slotCount) implements Constant {
    @Override
    public @Nullable Object value(Execution execution) {
      if (!execution.hasConstant(index)) {
        try (Memory.Scope _ = execution.memory().enter()) {
          execution.setConstant(
              index, formula.evaluate(new Batch(1, slotCount), execution).value(0));
        }
        execution.memory().holdToEnd(execution.constant(index));
      }
      return execution.constant(index);
    }
  }
}
