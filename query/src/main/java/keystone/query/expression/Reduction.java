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

/** {@code reduce}. It takes each list's first element together, then each second, and so on. */
public record Reduction(
    Evaluator initial, int accumulatorSlot, Evaluator list, int elementSlot, Evaluator step)
    implements Evaluator {
  @Override
  public Column evaluate(Batch batch, Execution execution) {
    Column lists = list.evaluate(batch, execution);
    Column initials = initial.evaluate(batch, execution);
    @Nullable Object[] totals = new Object[batch.size()];
    for (int row = 0; row < totals.length; row++) {
      totals[row] = lists.isNull(row) ? null : initials.value(row);
    }
    Memory memory = execution.memory();
    Memory.Scope scope = memory.scope();
    long[] totalBytes = new long[totals.length];
    IntArrayList active = IntArrayList.wrap(Columns.sequence(batch.size()));
    for (int position = 0; !active.isEmpty(); position++) {
      execution.checkpoint();
      try (Memory.Scope _ = memory.enter()) {
        active = advance(batch, execution, lists, totals, active, position);
        for (int i = 0; i < active.size(); i++) {
          int row = active.getInt(i);
          long bytes = memory.sizeOf(totals[row]);
          scope.grow(bytes - totalBytes[row]);
          totalBytes[row] = bytes;
        }
      }
    }
    ColumnBuilder results = new ColumnBuilder(totals.length);
    for (Object total : totals) {
      results.add(total);
    }
    return results.build();
  }

  @Override
  public void require(Demand demand) {
    step.require(demand);
    demand.define(accumulatorSlot);
    demand.define(elementSlot);
    initial.require(demand);
    list.require(demand);
  }

  /** Takes in the elements at one position, and returns the rows that had one. */
  private IntArrayList advance(
      Batch batch,
      Execution execution,
      Column lists,
      @Nullable Object[] totals,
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
    }
    return rows;
  }
}
