package keystone.query.expression;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import keystone.cypher.function.Operators;
import keystone.model.column.Column;
import keystone.query.batch.Batch;
import keystone.query.batch.ColumnBuilder;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import org.jspecify.annotations.Nullable;

/**
 * {@code reduce}. It takes each list's first element together, then each second, and so on.
 *
 * @param test for {@code allReduce}, whose value is whether this holds after every step
 */
public record Reduction(
    Evaluator initial,
    int accumulatorSlot,
    Evaluator list,
    int elementSlot,
    Evaluator step,
    @Nullable Evaluator test)
    implements Evaluator {
  @Override
  public Column evaluate(Batch batch, Execution execution) {
    Column lists = list.evaluate(batch, execution);
    Column initials = initial.evaluate(batch, execution);
    @Nullable Object[] totals = new Object[batch.size()];
    @Nullable Object[] values = test == null ? totals : new Object[batch.size()];
    for (int row = 0; row < totals.length; row++) {
      values[row] = lists.isNull(row) ? null : true;
      totals[row] = lists.isNull(row) ? null : initials.value(row);
    }
    Memory memory = execution.memory();
    Memory.Scope scope = memory.scope();
    long[] totalBytes = new long[totals.length];
    IntArrayList active = IntArrayList.wrap(Columns.sequence(batch.size()));
    for (int position = 0; !active.isEmpty(); position++) {
      execution.checkpoint();
      try (Memory.Scope _ = memory.enter()) {
        active = advance(batch, execution, lists, totals, values, active, position);
        for (int i = 0; i < active.size(); i++) {
          int row = active.getInt(i);
          long bytes = memory.sizeOf(totals[row]);
          scope.grow(bytes - totalBytes[row]);
          totalBytes[row] = bytes;
        }
      }
    }
    ColumnBuilder results = new ColumnBuilder(totals.length);
    for (Object value : values) {
      results.add(value);
    }
    return results.build();
  }

  @Override
  public void require(Demand demand) {
    step.require(demand);
    if (test != null) {
      test.require(demand);
    }
    demand.define(accumulatorSlot);
    demand.define(elementSlot);
    initial.require(demand);
    list.require(demand);
  }

  /** Takes in the elements at one position, and returns the rows that may go on. */
  private IntArrayList advance(
      Batch batch,
      Execution execution,
      Column lists,
      @Nullable Object[] totals,
      @Nullable Object[] values,
      IntArrayList candidates,
      int position) {
    IntArrayList rows = new IntArrayList(candidates.size());
    ColumnBuilder accumulators = new ColumnBuilder(candidates.size());
    ColumnBuilder elements = new ColumnBuilder(candidates.size());
    for (int i = 0; i < candidates.size(); i++) {
      int row = candidates.getInt(i);
      List<?> all = Operators.asList(lists.value(row));
      if (position < all.size()) {
        rows.add(row);
        accumulators.add(totals[row]);
        elements.add(all.get(position));
      }
    }
    if (!rows.isEmpty()) {
      Batch current = batch.select(rows);
      current.set(accumulatorSlot, accumulators.build());
      current.set(elementSlot, elements.build());
      Column results = step.evaluate(current, execution);
      for (int i = 0; i < rows.size(); i++) {
        totals[rows.getInt(i)] = results.value(i);
      }
      if (test != null) {
        current.set(accumulatorSlot, results);
        return undecided(rows, test.evaluate(current, execution), values);
      }
    }
    return rows;
  }

  private static IntArrayList undecided(
      IntArrayList rows, Column truths, @Nullable Object[] values) {
    IntArrayList open = new IntArrayList(rows.size());
    for (int i = 0; i < rows.size(); i++) {
      Boolean truth = Truth.at(truths, i);
      if (truth == null || !truth) {
        values[rows.getInt(i)] = truth;
      }
      if (truth == null || truth) {
        open.add(rows.getInt(i));
      }
    }
    return open;
  }
}
