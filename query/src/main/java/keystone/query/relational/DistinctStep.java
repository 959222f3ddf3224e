package keystone.query.relational;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import keystone.query.batch.Batch;
import keystone.query.batch.Grouper;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Sink;
import keystone.query.execution.Step;
import keystone.query.expression.Constant;

/** Keeps the first row of each origin that has some values. It streams. */
public final class DistinctStep implements Step {
  private final List<Evaluator> keys;
  private final String details;

  /** With no keys, all rows are equal. */
  public DistinctStep(List<Evaluator> keys, String details) {
    this.keys = keys.isEmpty() ? List.of(new Constant.Fixed(null)) : keys;
    this.details = details;
  }

  @Override
  public void require(Demand demand) {
    demand.mayDropRows();
    demand.tolerate(Demand.Duplicates.IGNORED);
    keys.forEach(key -> key.require(demand));
  }

  @Override
  public Sink open(Execution execution, Batch argument, Sink next) {
    Grouper seen = new Grouper(keys.size());
    Memory.Reservation memory = execution.reserve();
    return new Sink() {
      @Override
      public boolean accept(Batch batch) {
        int before = seen.size();
        int[] groups = seen.addAll(batch.origins(), Evaluator.evaluateAll(keys, batch, execution));
        memory.resize(seen.sizeBytes());
        IntArrayList fresh = Grouper.firstRows(groups, before);
        return fresh.isEmpty() || next.accept(batch.select(fresh.elements(), fresh.size(), null));
      }

      @Override
      public void finish() {
        memory.release();
        next.finish();
      }
    };
  }

  @Override
  public Description describe() {
    return new Description("Distinct", details);
  }
}
