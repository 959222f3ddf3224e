package keystone.query.relational;

import java.util.Arrays;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;

/** OPTIONAL MATCH, or a CALL that only reads. Its subquery runs once for a whole batch. */
public final class ApplyStep extends StreamingStep {
  private final Correlation correlation;

  private final Pipeline inner;
  private final boolean optionalMatch;
  private boolean idle;

  public ApplyStep(Pipeline inner, boolean optional) {
    this(inner, optional, false);
  }

  private ApplyStep(Pipeline inner, boolean optional, boolean optionalMatch) {
    this.inner = inner;
    this.optionalMatch = optionalMatch;
    correlation = new Correlation(inner, optional);
  }

  /** One that is left out, as in Neo4j, if neither its variables nor its number of rows matter. */
  public static ApplyStep ofOptionalMatch(Pipeline inner) {
    return new ApplyStep(inner, true, true);
  }

  @Override
  public void require(Demand demand) {
    idle =
        optionalMatch
            && !inner.duties().traits().mustRun()
            && demand.duplicates() == Demand.Duplicates.IGNORED
            && Arrays.stream(demand.liveSlots()).noneMatch(inner.ownSlots()::get);
    if (!idle) {
      correlation.require(demand);
    }
  }

  @Override
  public boolean isIdle() {
    return idle;
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    return correlation.run(execution, batch, next);
  }

  @Override
  public Description describe() {
    return correlation.describe("Apply");
  }
}
