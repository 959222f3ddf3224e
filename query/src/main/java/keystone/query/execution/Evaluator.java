package keystone.query.execution;

import java.util.List;
import keystone.model.column.Column;
import keystone.query.batch.Batch;

/** A compiled expression. It works on a whole batch, so whatever it reads costs one round. */
public interface Evaluator {
  /** One value for each row of a batch that is not empty. May block. */
  Column evaluate(Batch batch, Execution execution);

  /** Adds what it needs of the batch. */
  void require(Demand demand);

  /** The same, where only its least value counts among rows that are otherwise equal. */
  default void requireLeast(Demand demand) {
    require(demand);
  }

  /** Evaluates each of these. */
  static Column[] evaluateAll(List<Evaluator> evaluators, Batch batch, Execution execution) {
    Column[] columns = new Column[evaluators.size()];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = evaluators.get(i).evaluate(batch, execution);
    }
    return columns;
  }
}
