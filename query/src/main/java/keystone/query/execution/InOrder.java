package keystone.query.execution;

import keystone.model.KeystoneException;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.batch.RowBuffer;

/**
 * Runs a step that reads for many rows at once, and whose results come as the nodes answer, so that
 * they come in the order of those rows' ranks.
 *
 * <p>It holds the results and sorts them. If they prove too many, it drops them and takes fewer
 * rows at a time. The results of one rank stream, so memory is bounded, and a LIMIT still ends it
 * early.
 */
final class InOrder {
  private static final int MOST_ROWS = 8 * Batch.ROWS;
  private static final int MOST_BYTES = 4 << 20;
  private static final int FACTOR = 8;

  private final StreamingStep step;
  private final int rankSlot;
  private final boolean byPosition;
  private final int[] passedOn;
  private final boolean stopsEarly;

  private InOrder(StreamingStep step, int rankSlot, boolean byPosition, Demand demand) {
    this.byPosition = byPosition;
    this.step = step;
    this.rankSlot = rankSlot;
    stopsEarly = demand.stopsEarly();
    passedOn = demand.liveSlots();
    step.require(demand);
  }

  /** Turns the demand on the step's output into that on its input. */
  static InOrder ofRanks(StreamingStep step, int rankSlot, Demand demand) {
    demand.use(rankSlot);
    return new InOrder(step, rankSlot, false, demand);
  }

  /** Like {@link #ofRanks}, where each row has a rank of its own, which it puts in a free slot. */
  static InOrder ofPositions(StreamingStep step, int freeSlot, Demand demand) {
    demand.usePosition(freeSlot);
    InOrder inOrder = new InOrder(step, freeSlot, true, demand);
    demand.define(freeSlot);
    return inOrder;
  }

  Sink open(Execution execution, Batch argument, Sink next) {
    return new Run(execution, argument, next);
  }

  private final class Run implements Sink {
    private final Execution execution;
    private final Batch argument;
    private final Sink next;
    private int pieceRanks;
    private int mostGrowth = FACTOR;
    // Of the latest piece.
    private long resultRows;
    private boolean overflowed;

    Run(Execution execution, Batch argument, Sink next) {
      this.execution = execution;
      this.argument = argument;
      this.next = next;
      pieceRanks = stopsEarly && argument.size() == 1 ? step.firstRows() : Batch.ROWS;
    }

    @Override
    public boolean accept(Batch batch) {
      if (byPosition) {
        batch.set(rankSlot, Columns.counting(0, batch.size()));
      }
      long[] ranks = ranksOf(batch);
      for (int from = 0; from < batch.size(); ) {
        int to = from + 1;
        int count = 1;
        for (; to < batch.size() && (count < pieceRanks || ranks[to] == ranks[to - 1]); to++) {
          count += ranks[to] == ranks[to - 1] ? 0 : 1;
        }
        Batch piece = StreamingStep.slice(batch, from, to);
        resultRows = 0;
        overflowed = false;
        try (Memory.Scope scope = execution.memory().enter()) {
          if (!(count == 1 ? stream(piece) : sort(piece, scope))) {
            return false;
          }
        }
        if (overflowed) {
          pieceRanks = Math.ceilDiv(count, FACTOR);
          mostGrowth = 2;
        } else {
          from = to;
          // Aims well below the most, since what overflows is read in vain.
          long growth = Math.clamp(MOST_ROWS / (FACTOR / 2) / (resultRows + 1), 1, mostGrowth);
          pieceRanks = (int) Math.clamp(growth * count, pieceRanks, Batch.ROWS);
        }
      }
      return true;
    }

    private boolean stream(Batch piece) {
      Sink counting =
          rows -> {
            resultRows += rows.size();
            return next.accept(rows);
          };
      return step.open(execution, argument, counting).accept(piece);
    }

    private boolean sort(Batch piece, Memory.Scope scope) {
      RowBuffer held = new RowBuffer(passedOn);
      Sink holding =
          rows -> {
            long before = held.sizeBytes();
            held.add(rows);
            overflowed = held.size() > MOST_ROWS || held.sizeBytes() > MOST_BYTES;
            scope.grow(overflowed ? 0 : held.sizeBytes() - before);
            return !overflowed;
          };
      try {
        step.open(execution, argument, holding).accept(piece);
      } catch (KeystoneException e) {
        if (!step.sparesEarlierRows(e)) {
          throw e;
        }
        // Later steps may want no more once they have had the rows before it.
        overflowed = true;
      }
      resultRows = held.size();
      if (overflowed || held.size() == 0) {
        return true;
      }
      Batch all = held.take();
      long[] ranks = ranksOf(all);
      return next.acceptAll(all.sortedBy(row -> ranks[row]));
    }

    private long[] ranksOf(Batch batch) {
      return Columns.asValues(batch.column(rankSlot)).bits();
    }

    @Override
    public void finish() {
      next.finish();
    }
  }
}
