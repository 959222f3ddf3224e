package keystone.query.expression;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import keystone.cypher.function.Operators;
import keystone.model.column.Column;
import keystone.query.batch.Batch;
import keystone.query.batch.ColumnBuilder;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;

/** Turns a column of lists into batches with a row for each element. */
public final class Elements {
  /** Takes the elements of several rows' lists, in order. */
  @FunctionalInterface
  public interface Visitor {
    /**
     * Returns false to stop.
     *
     * @param owners for each element, the row whose list it is in
     */
    boolean visit(Batch elements, int[] owners);
  }

  private Elements() {}

  /** Visits every element, as {@code slot} beside its row's columns. Returns false if stopped. */
  public static boolean forEach(
      Execution execution, Batch batch, Column lists, int slot, Visitor visitor) {
    IntArrayList owners = new IntArrayList();
    ColumnBuilder elements = new ColumnBuilder(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      for (Object element : Operators.asList(lists.value(row))) {
        owners.add(row);
        elements.add(element);
        if (owners.size() == Batch.ROWS) {
          execution.checkpoint();
          if (!visit(execution, batch, owners, elements, slot, visitor)) {
            return false;
          }
          owners = new IntArrayList(Batch.ROWS);
          elements = new ColumnBuilder(Batch.ROWS);
        }
      }
    }
    return owners.isEmpty() || visit(execution, batch, owners, elements, slot, visitor);
  }

  private static boolean visit(
      Execution execution,
      Batch batch,
      IntArrayList owners,
      ColumnBuilder elements,
      int slot,
      Visitor visitor) {
    Batch flat = batch.select(owners);
    flat.set(slot, elements.build());
    try (Memory.Scope _ = execution.memory().enter()) {
      return visitor.visit(flat, owners.elements());
    }
  }
}
