package keystone.query.read;

import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.model.column.VertexSet;
import keystone.model.read.Comparison;
import keystone.model.read.ReadInput;
import keystone.model.value.ByteLists;
import keystone.model.value.Values;
import keystone.query.batch.Columns;
import org.jspecify.annotations.Nullable;

/** The values that a batch's rows compare an edge property with, as in {@code t2.ts > t1.ts}. */
final class Bounds {
  private final Comparison comparison;
  private final Column values;
  private final long @Nullable [] longs;
  // For each row, the row whose value bounds it: itself, unless it absorbed a weaker one.
  private final int[] boundRow;
  // For each row of the read's input, the row whose value it is asked with.
  private final int[] askedRow;

  Bounds(Comparison comparison, Column values) {
    this.comparison = comparison;
    this.values = values;
    this.longs = Columns.longs(values);
    this.boundRow = Columns.sequence(values.size());
    this.askedRow = new int[values.size()];
  }

  /** Makes the read's input, and gives each row's place in it. */
  ReadInput number(VertexColumn from, int[] inputOf) {
    VertexSet distinct = new VertexSet(from.size());
    // For each distinct vertex, its latest row of the input.
    int[] latest = new int[from.size()];
    int inputs = 0;
    for (int row = 0; row < inputOf.length; row++) {
      if (from.isNull(row) || values.isNull(row)) {
        inputOf[row] = -1;
        continue;
      }
      int known = distinct.size();
      int vertex = distinct.add(from, row);
      int weaker = vertex == known ? -1 : weakerOf(askedRow[latest[vertex]], row);
      if (weaker < 0) {
        latest[vertex] = inputs++;
      }
      askedRow[latest[vertex]] = weaker < 0 ? row : weaker;
      inputOf[row] = latest[vertex];
    }
    VertexColumn vertices =
        inputs == distinct.size() ? distinct.vertices() : from.gather(askedRow, inputs);
    return new ReadInput(vertices, sendable(values.gather(askedRow, inputs)), null);
  }

  /**
   * Lets one row stand for another of the same input as well, if it can.
   *
   * @param exact whether their results must be the same, and not only the same once repeats are
   *     dropped
   */
  boolean absorb(int keeper, int row, boolean exact) {
    if (exact) {
      return Columns.identical(values, boundRow[keeper], row);
    }
    int weaker = weakerOf(boundRow[keeper], row);
    if (weaker >= 0) {
      boundRow[keeper] = weaker;
    }
    return weaker >= 0;
  }

  boolean anyStricter(int[] inputOf) {
    for (int row = 0; row < inputOf.length; row++) {
      if (inputOf[row] >= 0 && isStricter(row, inputOf[row])) {
        return true;
      }
    }
    return false;
  }

  /** Whether the edges that come back for its input may still fail this row's bound. */
  boolean isStricter(int row, int input) {
    return !Columns.identical(values, boundRow[row], askedRow[input]);
  }

  boolean passes(int row, ValueColumn stored, int edge) {
    if (longs == null || stored.kind(edge) != ValueColumn.LONG) {
      return comparison.test(stored.get(edge), values.value(boundRow[row]));
    }
    int order = Long.compare(stored.getLong(edge), longs[boundRow[row]]);
    return switch (comparison) {
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
      default -> order == 0;
    };
  }

  /** Of two rows, one whose bound passes all that the other's does, or -1 if neither is sure to. */
  private int weakerOf(int one, int other) {
    if (Columns.identical(values, one, other)) {
      return one;
    }
    boolean lowerIsWeaker =
        comparison == Comparison.GREATER || comparison == Comparison.GREATER_OR_EQUAL;
    if (comparison == Comparison.EQUAL) {
      return -1;
    }
    if (longs != null) {
      return (longs[one] < longs[other]) == lowerIsWeaker ? one : other;
    }
    Object a = values.value(one);
    Object b = values.value(other);
    if (ByteLists.isListOrBytes(a)) {
      return -1;
    }
    if (Boolean.TRUE.equals(Values.less(a, b))) {
      return lowerIsWeaker ? one : other;
    }
    if (Boolean.TRUE.equals(Values.less(b, a))) {
      return lowerIsWeaker ? other : one;
    }
    return -1;
  }

  private static ValueColumn sendable(Column column) {
    if (column instanceof ValueColumn plain && plain.allLongs()) {
      return plain;
    }
    Operands operands = new Operands();
    ValueColumn sendable = new ValueColumn(column.size());
    for (int row = 0; row < column.size(); row++) {
      sendable.add(operands.sendable(column.value(row)));
    }
    return sendable;
  }
}
