package keystone.query.expression;

import keystone.model.column.Column;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;

/** The column that an earlier step left in a slot. */
public record Slot(int slot) implements Evaluator {
  @Override
  public Column evaluate(Batch batch, Execution execution) {
    return batch.column(slot);
  }

  @Override
  public void require(Demand demand) {
    demand.use(slot);
  }

  @Override
  public void requireLeast(Demand demand) {
    demand.useLeast(slot);
  }
}
