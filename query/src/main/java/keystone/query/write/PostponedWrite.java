package keystone.query.write;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import keystone.query.batch.Batch;
import keystone.query.batch.RowBuffer;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Sink;
import keystone.query.execution.Step;
import keystone.query.execution.StreamingStep;
import org.jspecify.annotations.Nullable;

/**
 * A write among clauses that rows pass in turn, which later rows must not see there. This step only
 * notes its rows. The write is made by the step of {@link #atEnd}, after the last turn.
 */
public final class PostponedWrite extends StreamingStep {
  private final Pipeline write;
  private final int constant;
  private int[] held = {};

  /** Some rows, and the count of replacements at which they were right. */
  private record Noted(Batch rows, int rightAt) {}

  private record Pending(List<Noted> noted, Memory.Reservation memory) {}

  /** Takes the number of a constant in which a run keeps the rows. */
  public PostponedWrite(Pipeline write, int constant) {
    this.write = write;
    this.constant = constant;
  }

  @Override
  public void require(Demand demand) {
    demand.consumeAll(Demand.Duplicates.KEPT);
    demand.setOrdered(true);
    Demand needs = new Demand(Demand.Duplicates.IGNORED);
    demand.includeSubquery(write, needs);
    held = needs.liveSlots();
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    if (pendingIn(execution) == null) {
      execution.setConstant(constant, new Pending(new ArrayList<>(), execution.reserve()));
    }
    Pending pending = requireNonNull(pendingIn(execution));
    RowBuffer rows = new RowBuffer(held);
    rows.add(batch);
    pending.memory.grow(rows.sizeBytes());
    pending.noted.add(new Noted(rows.take(), execution.replacements().count()));
    next.accept(batch);
    return true;
  }

  @Override
  public Description describe() {
    return new Description("PostponedWrite", "", List.of(write));
  }

  /** A step that passes its rows on, and then makes the write. */
  public Step atEnd() {
    return new Step() {
      @Override
      public void require(Demand demand) {}

      @Override
      public Sink open(Execution execution, Batch argument, Sink next) {
        return new Sink() {
          @Override
          public boolean accept(Batch batch) {
            return next.accept(batch);
          }

          @Override
          public void finish() {
            make(execution, argument.slotCount());
            next.finish();
          }
        };
      }

      @Override
      public @Nullable Description describe() {
        return null;
      }
    };
  }

  private void make(Execution execution, int slotCount) {
    Pending pending = pendingIn(execution);
    if (pending == null) {
      return;
    }
    execution.setConstant(constant, null);
    Sink steps = write.open(execution, new Batch(1, slotCount), _ -> true);
    for (Noted each : pending.noted) {
      execution.replacements().update(each.rows, _ -> true, each.rightAt);
      steps.accept(each.rows);
    }
    steps.finish();
    pending.memory.release();
  }

  private @Nullable Pending pendingIn(Execution execution) {
    return execution.hasConstant(constant) ? (Pending) execution.constant(constant) : null;
  }
}
