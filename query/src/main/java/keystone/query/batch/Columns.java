package keystone.query.batch;

import java.util.Objects;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.model.value.ValueType;
import org.jspecify.annotations.Nullable;

/** Operations on columns of either kind. */
public final class Columns {

  private Columns() {}

  /** The numbers from 0 up to {@code count}. */
  public static int[] sequence(int count) {
    return sequence(0, count);
  }

  /** The numbers from {@code from} up to {@code to}. */
  public static int[] sequence(int from, int to) {
    int[] numbers = new int[to - from];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = from + i;
    }
    return numbers;
  }

  /** A column that counts up from a number. */
  public static ValueColumn counting(long from, int size) {
    long[] numbers = new long[size];
    for (int i = 0; i < size; i++) {
      numbers[i] = from + i;
    }
    return new ValueColumn(numbers, size);
  }

  public static ValueColumn filled(@Nullable Object value, int size) {
    ValueColumn column = new ValueColumn(size);
    column.addCopies(value, size);
    return column;
  }

  /** The column's numbers if every row is an integer, and otherwise null. */
  public static long @Nullable [] longs(Column column) {
    return column instanceof ValueColumn values && values.allLongs() ? values.bits() : null;
  }

  /** Throws a type error if a row holds anything but a vertex or null. */
  public static VertexColumn asVertices(Column column) {
    if (column instanceof VertexColumn vertices) {
      return vertices;
    }
    VertexColumn vertices = new VertexColumn(column.size());
    for (int row = 0; row < column.size(); row++) {
      switch (column.value(row)) {
        case null -> vertices.addNull();
        case VertexId vertex -> vertices.add(vertex);
        case Object other -> throw mismatch("a node", other);
      }
    }
    return vertices;
  }

  public static ValueColumn asValues(Column column) {
    if (column instanceof ValueColumn values) {
      return values;
    }
    ValueColumn values = new ValueColumn(column.size());
    for (int row = 0; row < column.size(); row++) {
      values.add(column.value(row));
    }
    return values;
  }

  /** Like {@link Column#gather}, but a negative row gives null. */
  public static Column gatherOrNull(Column column, int[] rows, int count) {
    int firstMissing = 0;
    while (firstMissing < count && rows[firstMissing] >= 0) {
      firstMissing++;
    }
    if (firstMissing == count) {
      return column.gather(rows, count);
    }
    ColumnBuilder gathered = new ColumnBuilder(count);
    for (int i = 0; i < count; i++) {
      if (rows[i] < 0) {
        gathered.addNull();
      } else {
        gathered.add(column, rows[i]);
      }
    }
    return gathered.build();
  }

  /** A cheap test that two rows are interchangeable. May say no for rows that are. */
  public static boolean identical(Column column, int one, int other) {
    return switch (column) {
      case VertexColumn vertices -> vertices.same(one, vertices, other);
      case ValueColumn values ->
          values.kind(one) == values.kind(other)
              && (values.kind(one) == ValueColumn.OBJECT
                  ? Objects.equals(values.get(one), values.get(other))
                  : values.getLong(one) == values.getLong(other));
    };
  }

  /** The error for a value of the wrong type. */
  public static KeystoneException mismatch(String expected, @Nullable Object value) {
    return new KeystoneException(
        ErrorCode.TYPE,
        "Type mismatch: expected " + expected + " but was " + ValueType.of(value).displayName());
  }
}
