package keystone.query.expression;

import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.function.Operators;
import keystone.model.column.Column;
import keystone.model.value.IndexedList;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * {@code item IN list}. A list that comes twice running, as a parameter or a collected one does, is
 * hashed for as long as it keeps coming.
 *
 * @param constantIndex where a run keeps the latest list
 */
public record Membership(Evaluator item, Evaluator list, int constantIndex) implements Evaluator {
  private record Latest(
      @Nullable Object list, @Nullable Object indexed, Memory.Reservation table) {}

  @Override
  public Column evaluate(Batch batch, Execution execution) {
    return Call.apply(
        this::test,
        batch.size(),
        execution,
        item.evaluate(batch, execution),
        list.evaluate(batch, execution));
  }

  @Override
  public void require(Demand demand) {
    item.require(demand);
    list.require(demand);
  }

  private @Nullable Object test(@Nullable Object[] values, Execution execution) {
    Object candidates = values[1];
    Latest latest = execution.constant(constantIndex) instanceof Latest known ? known : null;
    if (latest != null && Footprint.isShared(latest.list, candidates)) {
      candidates = latest.indexed;
      if (candidates instanceof IndexedList indexed) {
        indexed.prepare(latest.table::grow, execution::checkpoint);
      }
    } else {
      Memory.Reservation table = latest == null ? execution.reserve() : latest.table;
      table.release();
      execution.setConstant(
          constantIndex, new Latest(candidates, IndexedList.of(candidates), table));
    }
    return Operators.apply(BinaryOperator.IN, values[0], candidates, execution);
  }
}
