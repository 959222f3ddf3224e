package keystone.query.relational;

import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Sink;
import keystone.query.execution.Step;
import org.jspecify.annotations.Nullable;

/** Numbers rows whose order means something, so that later reads can keep to it. */
public final class RankStep implements Step {
  private final int slot;
  private boolean needed;

  public RankStep(int slot) {
    this.slot = slot;
  }

  @Override
  public void require(Demand demand) {
    needed = demand.define(slot);
  }

  @Override
  public Sink open(Execution execution, Batch argument, Sink next) {
    if (!needed) {
      return next;
    }
    return new Sink() {
      private long count;

      @Override
      public boolean accept(Batch batch) {
        batch.set(slot, Columns.counting(count, batch.size()));
        count += batch.size();
        return next.accept(batch);
      }

      @Override
      public void finish() {
        next.finish();
      }
    };
  }

  @Override
  public @Nullable Description describe() {
    return null;
  }
}
