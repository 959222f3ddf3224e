package keystone.query.procedure;

import java.util.List;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.write.WritingStep;

/** Calls a procedure that changes something, for every row, whatever later clauses keep. */
public final class AdministrativeStep extends WritingStep {
  private final ProcedureStep call;

  public AdministrativeStep(ProcedureStep call) {
    this.call = call;
  }

  @Override
  protected void requireInput(Demand demand) {
    call.require(demand);
  }

  @Override
  protected void write(Execution execution, Batch batch, List<Batch> output) {
    call.process(execution, batch, output::add);
  }

  @Override
  public Description describe() {
    return call.describe();
  }
}
