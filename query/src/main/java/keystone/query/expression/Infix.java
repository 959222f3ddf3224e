package keystone.query.expression;

import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.function.Operators;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import org.jspecify.annotations.Nullable;

/** A comparison or arithmetic, with loops over primitives where both sides allow it. */
public record Infix(BinaryOperator operator, Evaluator left, Evaluator right) implements Evaluator {
  // The outcomes of a comparison that make it true, as bits.
  private static final int BELOW = 1;
  private static final int SAME = 2;
  private static final int ABOVE = 4;

  @Override
  public Column evaluate(Batch batch, Execution execution) {
    Column a = left.evaluate(batch, execution);
    Column b = right.evaluate(batch, execution);
    Column fast = unboxed(a, b);
    return fast != null
        ? fast
        : Call.apply(
            (values, _) -> Operators.apply(operator, values[0], values[1], execution),
            a.size(),
            execution,
            a,
            b);
  }

  @Override
  public void require(Demand demand) {
    left.require(demand);
    right.require(demand);
  }

  private @Nullable Column unboxed(Column a, Column b) {
    int accepted =
        switch (operator) {
          case EQUAL -> SAME;
          case NOT_EQUAL -> BELOW | ABOVE;
          case LESS -> BELOW;
          case LESS_OR_EQUAL -> BELOW | SAME;
          case GREATER -> ABOVE;
          case GREATER_OR_EQUAL -> ABOVE | SAME;
          default -> 0;
        };
    long[] x = Columns.longs(a);
    long[] y = Columns.longs(b);
    if (x != null && y != null) {
      return accepted != 0 ? compare(x, y, a.size(), accepted) : calculate(x, y, a.size());
    }
    if (a instanceof VertexColumn one
        && b instanceof VertexColumn other
        && (operator == BinaryOperator.EQUAL || operator == BinaryOperator.NOT_EQUAL)) {
      return compareVertices(one, other, operator == BinaryOperator.EQUAL);
    }
    return null;
  }

  private static Column compare(long[] x, long[] y, int size, int accepted) {
    ValueColumn truths = new ValueColumn(size);
    for (int row = 0; row < size; row++) {
      int outcome = x[row] < y[row] ? BELOW : x[row] == y[row] ? SAME : ABOVE;
      truths.addBoolean((accepted & outcome) != 0);
    }
    return truths;
  }

  private static Column compareVertices(VertexColumn one, VertexColumn other, boolean equal) {
    ValueColumn truths = new ValueColumn(one.size());
    for (int row = 0; row < one.size(); row++) {
      if (one.isNull(row) || other.isNull(row)) {
        truths.addNull();
      } else {
        truths.addBoolean(one.same(row, other, row) == equal);
      }
    }
    return truths;
  }

  private @Nullable Column calculate(long[] x, long[] y, int size) {
    long[] results = new long[size];
    try {
      for (int row = 0; row < size; row++) {
        switch (operator) {
          case ADD -> results[row] = Math.addExact(x[row], y[row]);
          case SUBTRACT -> results[row] = Math.subtractExact(x[row], y[row]);
          case MULTIPLY -> results[row] = Math.multiplyExact(x[row], y[row]);
          case DIVIDE -> results[row] = Math.divideExact(x[row], y[row]);
          case MODULO -> results[row] = x[row] % y[row];
          default -> {
            return null;
          }
        }
      }
    } catch (ArithmeticException overflow) {
      return null; // The general path raises Cypher's own error.
    }
    return new ValueColumn(results, size);
  }
}
