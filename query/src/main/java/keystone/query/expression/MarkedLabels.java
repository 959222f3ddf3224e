package keystone.query.expression;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;

/**
 * A {@link LabelTest} that reads nothing itself, since the marks come with the vertices' other
 * properties.
 *
 * @param must the identifying labels whose vertices all pass
 * @param carriers those whose vertices pass or fail by their marks
 * @param tests for each carrier, the test of its marks
 */
public record MarkedLabels(int slot, BitSet must, IntList carriers, List<Evaluator> tests)
    implements Evaluator {
  @Override
  public Column evaluate(Batch batch, Execution execution) {
    VertexColumn vertices = batch.vertices(slot);
    Column[] answers = Evaluator.evaluateAll(tests, batch, execution);
    ValueColumn truths = new ValueColumn(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      if (vertices.isNull(row)) {
        truths.addNull();
        continue;
      }
      int carrier = carriers.indexOf(vertices.label(row));
      truths.addBoolean(
          carrier < 0
              ? must.get(vertices.label(row))
              : Boolean.TRUE.equals(answers[carrier].value(row)));
    }
    return truths;
  }

  @Override
  public void require(Demand demand) {
    demand.use(slot);
    tests.forEach(test -> test.require(demand));
  }
}
