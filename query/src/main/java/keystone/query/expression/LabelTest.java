package keystone.query.expression;

import java.util.BitSet;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.model.value.EdgeValue;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Entities;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;

/**
 * {@code subject:Label}, with the labels and the edge types that pass worked out by the planner.
 */
public record LabelTest(Evaluator subject, BitSet labels, BitSet types) implements Evaluator {
  @Override
  public Column evaluate(Batch batch, Execution execution) {
    Column subjects = subject.evaluate(batch, execution);
    ValueColumn truths = new ValueColumn(subjects.size());
    Entities entities = execution.entities();
    for (int row = 0; row < subjects.size(); row++) {
      if (subjects instanceof VertexColumn vertices
          && !vertices.isNull(row)
          && !entities.hasDeletedVertices()) {
        truths.addBoolean(labels.get(vertices.label(row)));
        continue;
      }
      switch (subjects.value(row)) {
        case null -> truths.addNull();
        case VertexId vertex ->
            truths.addBoolean(
                labels.get(entities.isDeleted(vertex) ? Catalog.UNLABELLED : vertex.label()));
        case EdgeValue edge -> truths.addBoolean(types.get(edge.type()));
        case Object other -> throw Columns.mismatch("a node or a relationship", other);
      }
    }
    return truths;
  }

  @Override
  public void require(Demand demand) {
    subject.require(demand);
  }
}
