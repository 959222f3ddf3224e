package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import keystone.model.column.ValueColumn;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.batch.Grouper;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Sink;
import keystone.query.execution.Step;

/** Takes paths that arrive shortest first, and keeps the first of each origin and pair of ends. */
public final class KeepShortestStep implements Step {
  private static final int TALLY_BYTES = 48;

  private final List<Evaluator> ends;
  private final int lengthSlot;
  private final Selection selection;

  public KeepShortestStep(List<Evaluator> ends, int lengthSlot, Selection selection) {
    this.ends = ends;
    this.lengthSlot = lengthSlot;
    this.selection = selection;
  }

  @Override
  public void require(Demand demand) {
    demand.consumeAll(Demand.Duplicates.KEPT);
    demand.setOrdered(true);
    demand.use(lengthSlot);
    ends.forEach(end -> end.require(demand));
  }

  @Override
  public Sink open(Execution execution, Batch argument, Sink next) {
    Grouper pairs = new Grouper(ends.size());
    List<Selection.Tally> tallies = new ArrayList<>();
    Memory.Reservation memory = execution.reserve();
    return new Sink() {
      @Override
      public boolean accept(Batch batch) {
        int[] pairOf = pairs.addAll(batch.origins(), Evaluator.evaluateAll(ends, batch, execution));
        while (tallies.size() < pairs.size()) {
          tallies.add(selection.newTally(execution));
        }
        memory.resize(pairs.sizeBytes() + (long) TALLY_BYTES * tallies.size());
        ValueColumn lengths = Columns.asValues(batch.column(lengthSlot));
        IntArrayList kept = new IntArrayList();
        for (int row = 0; row < batch.size(); row++) {
          if (tallies.get(pairOf[row]).take(lengths.getLong(row))) {
            kept.add(row);
          }
        }
        return kept.isEmpty() || next.accept(batch.select(kept));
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
    return new Description("KeepShortest", "");
  }
}
