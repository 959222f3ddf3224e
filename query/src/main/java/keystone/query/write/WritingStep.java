package keystone.query.write;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.batch.RowBuffer;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Gathering;
import keystone.query.execution.Memory;
import keystone.query.execution.Replacements;
import keystone.query.execution.Sink;
import keystone.query.execution.Step;
import keystone.query.graph.Footprint;

/**
 * A step that writes. It waits for all its input, writes, and only then passes rows on. So earlier
 * clauses never see its writes, later ones see all of them, and a LIMIT cannot cut them short.
 */
public abstract class WritingStep implements Step {
  private int[] held = {};
  // The slots that it fills, and that later steps read.
  private int[] made = {};
  private int[] passedOn = {};
  private IntPredicate isHeld = _ -> false;

  /** Turns what later steps need into what this step needs. */
  protected abstract void requireInput(Demand demand);

  /** When it may be given more than one row at a time. */
  protected Batching batching() {
    return Batching.ALWAYS;
  }

  /** Where the rows end that it is given together with this one. They are in order of origin. */
  protected int endOfPiece(Execution execution, Batch input, int from) {
    return Math.min(input.size(), from + (batching().isAllowed(execution) ? Batch.ROWS : 1));
  }

  /** Comes before it is given these rows, which are at most a batch, in however many pieces. */
  protected void prepareFor(Execution execution, Batch input, int from, int to) {}

  /** Makes a batch's writes, and adds the rows that result. */
  protected abstract void write(Execution execution, Batch batch, List<Batch> output);

  @Override
  public final void require(Demand demand) {
    demand.consumeAll(Demand.Duplicates.KEPT);
    demand.setOrdered(true);
    passedOn = demand.liveSlots();
    requireInput(demand);
    held = demand.liveSlots();
    made = Arrays.stream(passedOn).filter(slot -> Arrays.binarySearch(held, slot) < 0).toArray();
    isHeld = new IntOpenHashSet(held)::contains;
  }

  @Override
  public final Sink open(Execution execution, Batch argument, Sink next) {
    RowBuffer input = new RowBuffer(held);
    Memory.Reservation memory = execution.reserve();
    return new Sink() {
      @Override
      public boolean accept(Batch batch) {
        input.add(batch);
        memory.resize(2 * input.sizeBytes());
        return true;
      }

      @Override
      public void finish() {
        if (input.size() > 0) {
          // A subquery that runs for many rows at once must write as if it ran for each in turn.
          Batch all = input.take();
          pass(execution, writeAll(execution, argument, all.sortedBy(all::origin), memory), next);
        }
        memory.release();
        next.finish();
      }
    };
  }

  /** The write set counts what is written, so only the rows that result are counted here. */
  private void writeAndHold(
      Execution execution, Batch batch, List<Batch> output, Memory.Reservation memory) {
    int first = output.size();
    try (Memory.Scope _ = execution.memory().enter()) {
      write(execution, batch, output);
    }
    Footprint footprint = new Footprint();
    for (int i = first; i < output.size(); i++) {
      for (int slot : made) {
        footprint.addColumn(output.get(i).column(slot));
      }
      memory.grow(Footprint.ofList(batch.slotCount() + (long) output.get(i).size()));
    }
    memory.grow(footprint.heapBytes());
  }

  /** Writes, and returns the output with its vertices as they are at the end. */
  private List<Batch> writeAll(
      Execution execution, Batch argument, Batch input, Memory.Reservation memory) {
    Replacements replacements = execution.replacements();
    int atStart = replacements.count();
    List<Batch> output = new ArrayList<>();
    IntArrayList rightAt = new IntArrayList();
    for (int from = 0, prepared = 0, to; from < input.size(); from = to) {
      execution.checkpoint();
      if (from >= prepared) {
        prepared = Math.min(input.size(), from + Batch.ROWS);
        prepareFor(execution, input, from, prepared);
      }
      to = endOfPiece(execution, input, from);
      Batch piece =
          to - from == input.size() ? input : input.select(Columns.sequence(from, to), to - from);
      replacements.update(piece, isHeld, atStart);
      int before = replacements.count();
      writeAndHold(execution, piece, output, memory);
      for (Batch written : output.subList(rightAt.size(), output.size())) {
        replacements.update(written, isHeld, before);
        rightAt.add(replacements.count());
      }
      Creation.takeOfferedKeys(execution);
    }
    for (int i = 0; i < output.size(); i++) {
      replacements.update(output.get(i), _ -> true, rightAt.getInt(i));
    }
    // An aggregation takes a subquery's imports from here.
    replacements.update(argument, isHeld, atStart);
    return output;
  }

  private void pass(Execution execution, List<Batch> output, Sink next) {
    if (output.size() == 1) {
      next.accept(output.getFirst());
      return;
    }
    Gathering joined = new Gathering(passedOn, next);
    for (Batch batch : output) {
      execution.checkpoint();
      if (!joined.accept(batch)) {
        return;
      }
    }
    joined.flush();
  }
}
