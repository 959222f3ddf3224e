package keystone.query.expression;

import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.column.VertexColumn;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;

/** The id that a key names, whether or not that vertex exists. Null where no key can be equal. */
public record VertexByKey(int label, Evaluator key) implements Evaluator {
  @Override
  public Column evaluate(Batch batch, Execution execution) {
    Column keys = key.evaluate(batch, execution);
    VertexColumn vertices = new VertexColumn(keys.size());
    for (int row = 0; row < keys.size(); row++) {
      VertexId vertex = execution.vertexOfKey(label, keys.value(row));
      if (vertex == null) {
        vertices.addNull();
      } else {
        vertices.add(vertex);
      }
    }
    return vertices;
  }

  @Override
  public void require(Demand demand) {
    key.require(demand);
  }
}
