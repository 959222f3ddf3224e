package keystone.query.expression;

import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;

/** The keys of the vertices in a slot. They are part of each id, so nothing is read. */
public record KeyOf(int slot) implements Evaluator {
  @Override
  public Column evaluate(Batch batch, Execution execution) {
    VertexColumn vertices = batch.vertices(slot);
    if (vertices.isPlain()
        && !vertices.isNull(0)
        && execution.showsKey(vertices.label(0))
        && execution.entities().haveTheirKeys()
        && !execution.entities().hasDeletedVertices()) {
      return new ValueColumn(vertices.keys(), vertices.size());
    }
    ValueColumn keys = new ValueColumn(vertices.size());
    for (int row = 0; row < vertices.size(); row++) {
      keys.add(vertices.isNull(row) ? null : execution.entities().key(vertices.get(row)));
    }
    return keys;
  }

  @Override
  public void require(Demand demand) {
    demand.use(slot);
  }
}
