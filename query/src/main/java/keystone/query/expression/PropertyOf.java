package keystone.query.expression;

import java.util.ArrayList;
import java.util.List;
import keystone.cypher.function.Operators;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.value.EdgeValue;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Entities;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.PropertyName;

/**
 * {@code subject.name}, where the plan does not know what the subject is or where it was read.
 *
 * @param nullIfDeleted for a test for null, which in Neo4j a deleted element does not fail
 */
public record PropertyOf(Evaluator subject, PropertyName property, boolean nullIfDeleted)
    implements Evaluator {
  @Override
  public Column evaluate(Batch batch, Execution execution) {
    Column subjects = subject.evaluate(batch, execution);
    Entities entities = execution.entities();
    // The key of a map is no name of the catalog's.
    int token = hasElement(subjects) ? property.token(execution) : Catalog.UNKNOWN;
    List<VertexId> toRead = new ArrayList<>();
    for (int row = 0; row < subjects.size(); row++) {
      if (subjects.value(row) instanceof VertexId vertex && !entities.isKey(vertex, token)) {
        toRead.add(vertex);
      }
    }
    if (!toRead.isEmpty()) {
      entities.load(toRead);
    }
    ValueColumn values = new ValueColumn(subjects.size());
    for (int row = 0; row < subjects.size(); row++) {
      Object holder = subjects.value(row);
      Object drawn = entities.inDiagram(holder);
      Object value = drawn != null ? drawn : holder;
      values.add(
          switch (value) {
            // No element has had the name, so even a deleted one can tell.
            case VertexId _, EdgeValue _ when token == Catalog.UNKNOWN -> null;
            case VertexId vertex when nullIfDeleted && entities.isDeleted(vertex) -> null;
            case EdgeValue edge when nullIfDeleted && entities.isDeleted(edge) -> null;
            case VertexId vertex -> entities.property(vertex, token);
            case EdgeValue edge -> entities.row(edge).get(token);
            case null, default -> Operators.property(value, property.name());
          });
    }
    return values;
  }

  private static boolean hasElement(Column subjects) {
    for (int row = 0; row < subjects.size(); row++) {
      Object value = subjects.value(row);
      if (value instanceof VertexId || value instanceof EdgeValue) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void require(Demand demand) {
    subject.require(demand);
  }
}
