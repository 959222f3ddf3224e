package keystone.query.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import keystone.model.column.Column;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.query.batch.Grouper;
import keystone.query.batch.ValueIndex;
import org.jspecify.annotations.Nullable;

/** Pairs a batch's rows with the scanned rows whose property equals their value. */
final class HashJoin {
  private final ValueIndex index = new ValueIndex();
  private final int[] numberOfRow;
  private final List<Object> values = new ArrayList<>();
  private @Nullable IntList[] partners = new IntList[0];

  HashJoin(Column wanted) {
    numberOfRow = index.addAll(wanted);
    Operands operands = new Operands();
    for (int row : Grouper.firstRows(numberOfRow, 0).toIntArray()) {
      Object value = operands.sendable(wanted.value(row));
      if (value != null) {
        values.add(value);
      }
    }
  }

  /** The distinct values that a property could equal. */
  List<Object> values() {
    return values;
  }

  Filter filter(int property) {
    return values.size() == 1
        ? new Filter(property, Comparison.EQUAL, values.getFirst())
        : new Filter(property, Comparison.IN, values);
  }

  /** Takes the property of some rows that passed {@link #filter}, in place of any before. */
  void index(Column scanned) {
    partners = new IntList[index.size()];
    for (int row = 0; row < scanned.size(); row++) {
      int number = index.find(scanned.value(row));
      IntList rows = partners[number];
      if (rows == null) {
        rows = new IntArrayList(1);
        partners[number] = rows;
      }
      rows.add(row);
    }
  }

  IntList partnersOf(int row) {
    IntList rows = partners[numberOfRow[row]];
    return rows == null ? IntList.of() : rows;
  }
}
