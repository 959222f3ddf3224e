package keystone.query.relational;

import java.util.Arrays;
import java.util.List;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;

/** Runs several pipelines on the same rows. Each fills the same output slots. */
public final class UnionStep extends StreamingStep {
  private final List<Pipeline> parts;
  private final int[] outputs;

  /** Must be the first step of its pipeline, so that its parts' origins are that pipeline's. */
  public UnionStep(List<Pipeline> parts, int[] outputs) {
    this.parts = parts;
    this.outputs = outputs;
  }

  @Override
  public void require(Demand demand) {
    Demand onOutput = demand.copy();
    Arrays.stream(outputs).forEach(demand::define);
    parts.forEach(part -> demand.includeSubquery(part, onOutput.copy()));
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    for (Pipeline part : parts) {
      int since = execution.replacements().count();
      if (!part.feed(execution, batch, next)) {
        return false;
      }
      execution.replacements().update(batch, _ -> true, since);
    }
    return true;
  }

  @Override
  public Description describe() {
    return new Description("Union", "", parts);
  }
}
