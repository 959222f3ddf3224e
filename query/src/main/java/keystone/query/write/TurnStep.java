package keystone.query.write;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import java.util.function.IntPredicate;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Replacements;
import keystone.query.execution.Sink;
import keystone.query.execution.Step;
import keystone.query.relational.Correlation;

/**
 * Runs a pipeline for one row at a time, and passes each result on at once. So a row sees what
 * later steps have written for those before it. Unlike a {@link WritingStep} it does not wait for
 * its input, which must come from a {@link HoldStep} or from another such step.
 */
public final class TurnStep implements Step {
  private final Correlation results;
  private final List<Evaluator> vertices;
  private IntPredicate isHeld = _ -> false;

  /**
   * Makes the step.
   *
   * @param optional whether a row with no results is kept, with nulls
   * @param vertices the variables whose vertices it fetches for many rows at once
   */
  public TurnStep(Pipeline inner, boolean optional, List<Evaluator> vertices) {
    this.vertices = vertices;
    this.results = new Correlation(inner, optional);
  }

  @Override
  public void require(Demand demand) {
    demand.consumeAll(Demand.Duplicates.KEPT);
    demand.setOrdered(true);
    results.require(demand);
    vertices.forEach(vertex -> vertex.require(demand));
    isHeld = new IntOpenHashSet(demand.liveSlots())::contains;
  }

  @Override
  public Sink open(Execution execution, Batch argument, Sink next) {
    Replacements replacements = execution.replacements();
    return new Sink() {
      private boolean wanted = true;

      @Override
      public boolean accept(Batch batch) {
        if (batch.size() > 1) {
          execution.entities().load(Evaluator.evaluateAll(vertices, batch, execution));
        }
        int atStart = replacements.count();
        for (int at = 0; at < batch.size(); at++) {
          Batch row = batch.row(at);
          replacements.update(row, isHeld, atStart);
          run(row);
        }
        return true;
      }

      private void run(Batch row) {
        int before = replacements.count();
        try (Memory.Scope _ = execution.memory().enter()) {
          results.run(
              execution,
              row,
              joined -> {
                replacements.update(joined, isHeld, before);
                wanted = wanted && next.accept(joined);
                return true;
              });
        }
      }

      @Override
      public void finish() {
        next.finish();
      }
    };
  }

  @Override
  public Description describe() {
    return results.describe("ApplyInTurn");
  }
}
