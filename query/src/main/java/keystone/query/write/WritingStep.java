package keystone.query.write;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keystone.query.batch.Batch;
import keystone.query.batch.RowBuffer;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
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

  /** Turns what later steps need into what this step needs. */
  protected abstract void requireInput(Demand demand);

  /** Makes a batch's writes, and adds the rows that result. */
  protected abstract void write(Execution execution, Batch batch, List<Batch> output);

  @Override
  public final void require(Demand demand) {
    demand.consumeAll(Demand.Duplicates.KEPT);
    int[] passedOn = demand.liveSlots();
    requireInput(demand);
    held = demand.liveSlots();
    made = Arrays.stream(passedOn).filter(slot -> Arrays.binarySearch(held, slot) < 0).toArray();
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
          List<Batch> output = new ArrayList<>();
          Sink writer =
              batch -> {
                execution.checkpoint();
                writeAndHold(execution, batch, output, memory);
                return true;
              };
          writer.acceptAll(input.take());
          for (int i = 0; i < output.size() && next.accept(output.get(i)); i++) {
            execution.checkpoint();
          }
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
}
