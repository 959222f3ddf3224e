package keystone.query.relational;

import keystone.model.column.Column;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;
import keystone.query.expression.Elements;

/** Gives a row for each element of each row's list. */
public final class UnwindStep extends StreamingStep {
  private final Evaluator list;
  private final int slot;
  private final Description description;

  public UnwindStep(Evaluator list, int slot, String name) {
    this(list, slot, new Description("Unwind", name));
  }

  public UnwindStep(Evaluator list, int slot, Description description) {
    this.list = list;
    this.slot = slot;
    this.description = description;
  }

  @Override
  public void require(Demand demand) {
    demand.mayDropRows();
    demand.define(slot);
    list.require(demand);
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    Column lists = list.evaluate(batch, execution);
    return Elements.forEach(execution, batch, lists, slot, (rows, _) -> next.accept(rows));
  }

  @Override
  public Description describe() {
    return description;
  }
}
