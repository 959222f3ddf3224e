package keystone.query.execution;

import keystone.model.KeystoneException;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;

/** A step that handles each batch by itself, and so has no state. */
public abstract class StreamingStep implements Step {
  private static final int SLICE_GROWTH = 8;

  private int firstSliceRows = Integer.MAX_VALUE;
  private boolean failsOnAnyRow;

  /** For a step whose rows come from a write, which any row's failure must undo. */
  public final void failOnAnyRow() {
    failsOnAnyRow = true;
  }

  /**
   * For a step that reads. If later steps may stop early, it takes its first rows in growing
   * slices, so that a few more rounds when nothing is found buy far less reading when something is.
   */
  protected final void sliceIfStopsEarly(Demand demand, int firstRows) {
    firstSliceRows = demand.stopsEarly() ? firstRows : Integer.MAX_VALUE;
  }

  /** The rows that it takes first if later steps may stop early. */
  final int firstRows() {
    return firstSliceRows == Integer.MAX_VALUE ? 1 : firstSliceRows;
  }

  /** Whether the rows before one that fails like this should still be passed on. */
  final boolean sparesEarlierRows(KeystoneException failure) {
    return failure.isFaultOfData() && !failsOnAnyRow;
  }

  /** Pushes what it makes of the batch. Returns false if no more rows are wanted. */
  protected abstract boolean process(Execution execution, Batch batch, Sink next);

  @Override
  public final Sink open(Execution execution, Batch argument, Sink next) {
    return new Sink() {
      // A subquery for several rows cannot stop until each has had its turn.
      private int sliceRows = argument.size() > 1 ? Integer.MAX_VALUE : firstSliceRows;

      @Override
      public boolean accept(Batch batch) {
        int from = 0;
        for (; (batch.size() - from) / 2 >= sliceRows; sliceRows *= SLICE_GROWTH) {
          if (!processUpToFailure(execution, slice(batch, from, from + sliceRows), next)) {
            return false;
          }
          from += sliceRows;
        }
        return processUpToFailure(
            execution, from == 0 ? batch : slice(batch, from, batch.size()), next);
      }

      @Override
      public void finish() {
        next.finish();
      }
    };
  }

  /** Passes on the rows before one that fails, since later steps may then want no more. */
  private boolean processUpToFailure(Execution execution, Batch batch, Sink next) {
    if (batch.size() == 1) {
      return process(execution, batch, next);
    }
    boolean[] passedOn = {false};
    try (Memory.Scope _ = execution.memory().enter()) {
      return process(
          execution,
          batch,
          rows -> {
            passedOn[0] = true;
            return next.accept(rows);
          });
    } catch (KeystoneException e) {
      if (passedOn[0] || !sparesEarlierRows(e)) {
        throw e;
      }
    }
    int half = batch.size() / 2;
    return processUpToFailure(execution, slice(batch, 0, half), next)
        && processUpToFailure(execution, slice(batch, half, batch.size()), next);
  }

  protected static Batch slice(Batch batch, int from, int to) {
    return batch.select(Columns.sequence(from, to), to - from);
  }
}
