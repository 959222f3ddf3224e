package keystone.query.expression;

import java.util.List;
import java.util.stream.IntStream;
import keystone.model.column.Column;
import keystone.query.batch.Batch;
import keystone.query.batch.ColumnBuilder;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * Applies a function to each row's boxed arguments.
 *
 * @param readsSubject whether the function reads the properties of its first argument, so that the
 *     vertices among those are worth fetching together first
 * @param sideBySide whether several arguments hold subqueries
 */
public record Call(
    List<Evaluator> arguments,
    RowFunction function,
    boolean deterministic,
    boolean readsSubject,
    boolean sideBySide)
    implements Evaluator {
  /** A function of one row. It must not keep the array. */
  @FunctionalInterface
  public interface RowFunction {
    @Nullable Object apply(@Nullable Object[] arguments, Execution execution);
  }

  /** A deterministic call that reads nothing from the graph. */
  public static Call pure(List<Evaluator> arguments, RowFunction function) {
    return new Call(arguments, function, true, false, false);
  }

  @Override
  public Column evaluate(Batch batch, Execution execution) {
    execution.memory().scope().grow((long) Long.BYTES * batch.size() * arguments.size());
    Column[] columns =
        sideBySide
            ? evaluateSideBySide(batch, execution)
            : Evaluator.evaluateAll(arguments, batch, execution);
    if (readsSubject) {
      execution.entities().load(columns[0]);
    }
    return apply(function, batch.size(), execution, columns);
  }

  @Override
  public void require(Demand demand) {
    arguments.forEach(argument -> argument.require(demand));
    if (!deterministic) {
      demand.requireEachRow();
    }
  }

  private Column[] evaluateSideBySide(Batch batch, Execution execution) {
    Column[] columns = new Column[arguments.size()];
    execution.sideBySide(
        batch.size(),
        IntStream.range(0, columns.length)
            .<Runnable>mapToObj(i -> () -> columns[i] = arguments.get(i).evaluate(batch, execution))
            .toList());
    return columns;
  }

  static Column apply(RowFunction function, int size, Execution execution, Column... columns) {
    ColumnBuilder results = new ColumnBuilder(size);
    @Nullable Object[] values = new Object[columns.length];
    for (int row = 0; row < size; row++) {
      for (int i = 0; i < columns.length; i++) {
        values[i] = columns[i].value(row);
      }
      execution.checkpoint();
      Object result = function.apply(values, execution);
      if (!(result instanceof Number || result instanceof Boolean || isAmong(result, values))) {
        execution.memory().holdResult(result);
      }
      results.add(result);
    }
    return results.build();
  }

  private static boolean isAmong(@Nullable Object result, @Nullable Object[] arguments) {
    for (Object argument : arguments) {
      if (Footprint.isShared(result, argument)) {
        return true;
      }
    }
    return false;
  }
}
