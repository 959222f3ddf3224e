package keystone.query.relational;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.batch.RowBuffer;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Sink;
import keystone.query.execution.Step;
import org.jspecify.annotations.Nullable;

/**
 * Runs a subquery for a batch of rows and joins its results back on to them. Results come out in
 * the order of those rows unless there are very many, in which case they stream.
 */
public final class Correlation {
  private static final int ORDERED_ROWS = 8 * Batch.ROWS;

  private final Pipeline inner;
  private final boolean optional;
  private int[] exported = {};

  /**
   * Makes the join.
   *
   * @param optional whether a row with no results is kept, with nulls
   */
  public Correlation(Pipeline inner, boolean optional) {
    this.inner = inner;
    this.optional = optional;
  }

  public void require(Demand demand) {
    exported = demand.defineAll(inner.ownSlots());
    Demand onOutput = new Demand(demand.duplicates());
    onOutput.setOrdered(demand.isOrdered());
    onOutput.page(demand.paging());
    onOutput.useAll(exported);
    Demand.FirstRows first = demand.firstRows();
    if (first != null && first.orderSlot() == Demand.FirstRows.ANY_ORDER) {
      onOutput.keepOnly(first);
    }
    demand.mayDropRows();
    demand.includeSubquery(inner, onOutput);
  }

  /** Returns false if no more rows are wanted. */
  public boolean run(Execution execution, Batch batch, Sink next) {
    return run(execution, batch, ORDERED_ROWS, next);
  }

  /** For a caller that holds all the results anyway. They come in order however many they are. */
  public void runInOrder(Execution execution, Batch batch, Sink next) {
    run(execution, batch, Integer.MAX_VALUE, next);
  }

  private boolean run(Execution execution, Batch batch, int mostHeld, Sink next) {
    RowBuffer results = new RowBuffer(exported);
    Memory.Reservation memory = execution.reserve();
    BitSet matched = new BitSet(batch.size());
    boolean more =
        inner.feed(
            execution,
            batch,
            rows -> {
              results.add(rows);
              memory.resize(results.sizeBytes());
              return (batch.size() > 1 && results.size() < mostHeld)
                  || flush(batch, results, matched, false, next);
            });
    more = more && flush(batch, results, matched, optional, next);
    memory.release();
    return more;
  }

  public Step.Description describe(String operator) {
    return new Step.Description(optional ? "Optional" + operator : operator, "", List.of(inner));
  }

  private boolean flush(
      Batch outer, RowBuffer buffer, BitSet matched, boolean addUnmatched, Sink next) {
    Batch results = buffer.size() == 0 ? null : buffer.take();
    int resultCount = results == null ? 0 : results.size();
    // A counting sort by origin. Entry i + 1 is first the number of output rows of origin i.
    int[] starts = new int[outer.size() + 1];
    for (int row = 0; results != null && row < resultCount; row++) {
      starts[results.origin(row) + 1]++;
      matched.set(results.origin(row));
    }
    for (int origin = 0; origin < outer.size(); origin++) {
      starts[origin + 1] += starts[origin] + (addUnmatched && !matched.get(origin) ? 1 : 0);
    }
    int size = starts[outer.size()];
    if (size == 0) {
      return true;
    }
    int[] outerRows = new int[size];
    for (int origin = 0; origin < outer.size(); origin++) {
      Arrays.fill(outerRows, starts[origin], starts[origin + 1], origin);
    }
    int[] resultRows = new int[size];
    Arrays.fill(resultRows, -1);
    for (int row = 0; results != null && row < resultCount; row++) {
      resultRows[starts[results.origin(row)]++] = row;
    }
    return next.acceptAll(join(outer.select(outerRows, size), results, resultRows));
  }

  private Batch join(Batch joined, @Nullable Batch results, int[] resultRows) {
    for (int slot : exported) {
      joined.set(
          slot,
          results == null
              ? Columns.filled(null, joined.size())
              : Columns.gatherOrNull(results.column(slot), resultRows, joined.size()));
    }
    if (results != null && results.weights() != null) {
      long[] weights = new long[joined.size()];
      for (int row = 0; row < weights.length; row++) {
        long own = resultRows[row] < 0 ? 1 : results.weight(resultRows[row]);
        weights[row] = Math.multiplyExact(joined.weight(row), own);
      }
      joined.setWeights(weights);
    }
    return joined;
  }
}
