package keystone.query.relational;

import java.util.List;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;

/**
 * A CALL that neither writes nor returns. It may still fail or wait, and then passes its rows on.
 */
public final class CheckStep extends StreamingStep {
  private final Pipeline inner;

  public CheckStep(Pipeline inner) {
    this.inner = inner;
  }

  @Override
  public void require(Demand demand) {
    demand.includeSubquery(inner, new Demand(Demand.Duplicates.IGNORED));
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    inner.run(execution, batch, _ -> true);
    return next.accept(batch);
  }

  @Override
  public Description describe() {
    return new Description("Foreach", "", List.of(inner));
  }
}
