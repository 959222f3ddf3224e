package keystone.query.relational;

import java.util.Arrays;
import java.util.List;
import keystone.query.batch.Batch;
import keystone.query.batch.RowBuffer;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Replacements;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;

/** Runs several pipelines on the same rows. Each fills the same output slots. */
public final class UnionStep extends StreamingStep {
  private final List<Pipeline> parts;
  private final int[] outputs;
  private final boolean holds;
  private int[] passedOn = {};

  /**
   * Must be the first step of its pipeline, so that its parts' origins are that pipeline's.
   *
   * @param holds whether its rows wait for the last part, which may use a deleted vertex's key
   *     again
   */
  public UnionStep(List<Pipeline> parts, int[] outputs, boolean holds) {
    this.holds = holds;

    this.parts = parts;
    this.outputs = outputs;
  }

  @Override
  public void require(Demand demand) {
    passedOn = demand.liveSlots();
    Demand onOutput = demand.copy();
    Arrays.stream(outputs).forEach(demand::define);
    parts.forEach(part -> demand.includeSubquery(part, onOutput.copy()));
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    Replacements replacements = execution.replacements();
    RowBuffer held = new RowBuffer(passedOn);
    Memory.Reservation memory = execution.reserve();
    for (Pipeline part : parts) {
      int since = replacements.count();
      Batch earlier = held.size() == 0 ? null : held.take();
      RowBuffer own = new RowBuffer(passedOn);
      Sink holding =
          rows -> {
            long before = own.sizeBytes();
            own.add(rows);
            memory.grow(own.sizeBytes() - before);
            return true;
          };
      if (!part.feed(execution, batch, holds ? holding : next)) {
        return false;
      }
      replacements.update(batch, _ -> true, since);
      if (earlier != null) {
        replacements.update(earlier, _ -> true, since);
        held.add(earlier);
      }
      if (own.size() > 0) {
        held.add(own.take());
      }
    }
    boolean more = held.size() == 0 || next.acceptAll(held.take());
    memory.release();
    return more;
  }

  @Override
  public Description describe() {
    return new Description("Union", "", parts);
  }
}
