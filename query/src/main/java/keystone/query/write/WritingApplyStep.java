package keystone.query.write;

import java.util.List;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Pipeline;
import keystone.query.relational.Correlation;
import org.jspecify.annotations.Nullable;

/** FOREACH, or a CALL that writes. */
public final class WritingApplyStep extends WritingStep {
  private final Pipeline inner;
  private final @Nullable Correlation results;
  private final Batching batching;

  /**
   * Makes the step.
   *
   * @param results null if the subquery returns nothing, so that the rows pass on as they are
   * @param batching when running it for a whole batch is the same as running it for each row
   */
  public WritingApplyStep(Pipeline inner, @Nullable Correlation results, Batching batching) {
    this.inner = inner;
    this.results = results;
    this.batching = batching;
  }

  @Override
  protected void requireInput(Demand demand) {
    if (results == null) {
      demand.includeSubquery(inner, new Demand(Demand.Duplicates.IGNORED));
    } else {
      results.require(demand);
    }
  }

  @Override
  protected Batching batching() {
    return batching;
  }

  @Override
  protected void write(Execution execution, Batch batch, List<Batch> output) {
    if (results == null) {
      inner.run(execution, batch, _ -> true);
      output.add(batch);
    } else {
      results.runInOrder(execution, batch, output::add);
    }
  }

  @Override
  public Description describe() {
    return new Description("Foreach", batching.details(), List.of(inner));
  }
}
