package keystone.query.write;

import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.batch.RowBuffer;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Replacements;
import keystone.query.execution.Sink;
import keystone.query.execution.Step;

/** Passes its rows on once the steps before it have ended, so that no read of theirs is open. */
public final class HoldStep implements Step {
  private int[] held = {};

  @Override
  public void require(Demand demand) {
    demand.consumeAll(Demand.Duplicates.KEPT);
    held = demand.liveSlots();
  }

  @Override
  public Sink open(Execution execution, Batch argument, Sink next) {
    Replacements replacements = execution.replacements();
    RowBuffer input = new RowBuffer(held);
    Memory.Reservation memory = execution.reserve();
    return new Sink() {
      private int rightAt;

      @Override
      public boolean accept(Batch batch) {
        rightAt = replacements.count();
        input.add(batch);
        memory.resize(2 * input.sizeBytes());
        return true;
      }

      @Override
      public void finish() {
        if (input.size() > 0) {
          pass(input.take());
        }
        memory.release();
        next.finish();
      }

      private void pass(Batch all) {
        boolean wanted = true;
        for (int from = 0; wanted && from < all.size(); from += Batch.ROWS) {
          int to = Math.min(all.size(), from + Batch.ROWS);
          Batch rows = all.select(Columns.sequence(from, to), to - from);
          replacements.update(rows, _ -> true, rightAt);
          wanted = next.accept(rows);
        }
      }
    };
  }

  @Override
  public Description describe() {
    return new Description("Eager", "");
  }
}
