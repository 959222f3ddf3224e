package keystone.query.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/** Builds a list for each row of a batch, and counts their memory. */
final class ListsBuilder {
  private final List<List<@Nullable Object>> lists;
  private final Memory memory;

  // The scope of the expression, which outlasts those in which elements are computed.
  private final Memory.Scope scope;

  ListsBuilder(Execution execution, int size) {
    lists = new ArrayList<>(size);
    for (int row = 0; row < size; row++) {
      lists.add(new ArrayList<>());
    }
    memory = execution.memory();
    scope = memory.scope();
    scope.grow(size * Footprint.ofList(0));
  }

  void add(int row, @Nullable Object element) {
    lists.get(row).add(element);
    scope.grow(Footprint.SLOT_BYTES + memory.sizeOf(element));
  }

  /** The lists, with null for the rows that pass the test. */
  Column build(IntPredicate isNull) {
    ValueColumn column = new ValueColumn(lists.size());
    for (int row = 0; row < lists.size(); row++) {
      column.add(isNull.test(row) ? null : lists.get(row));
    }
    return column;
  }
}
