package keystone.query.expression;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import keystone.cypher.ast.LabelExpression;
import keystone.model.VertexId;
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
 * {@code subject:Label}. The planner has worked out which identifying labels and edge types pass,
 * so only vertices whose marks decide are read.
 *
 * @param must the identifying labels whose vertices all pass
 * @param unsure those whose vertices pass or fail by their marks
 */
public record LabelTest(
    Evaluator subject, LabelExpression test, BitSet must, BitSet unsure, BitSet types)
    implements Evaluator {
  /** A deleted edge has a type, as in Neo4j, but not one that a statement can name. */
  static final List<String> NAMELESS_TYPE = List.of("");

  @Override
  public Column evaluate(Batch batch, Execution execution) {
    Column subjects = subject.evaluate(batch, execution);
    ValueColumn truths = new ValueColumn(subjects.size());
    Entities entities = execution.entities();
    boolean byIds = unsure.isEmpty() && !entities.hasDeletedVertices();
    if (!unsure.isEmpty()) {
      entities.load(unsureAmong(subjects));
    }
    for (int row = 0; row < subjects.size(); row++) {
      if (byIds && subjects instanceof VertexColumn vertices && !vertices.isNull(row)) {
        truths.addBoolean(must.get(vertices.label(row)));
        continue;
      }
      switch (subjects.value(row)) {
        case null -> truths.addNull();
        case VertexId vertex -> truths.addBoolean(passes(vertex, entities));
        case EdgeValue edge ->
            truths.addBoolean(
                entities.isDeleted(edge) && entities.inDiagram(edge) == null
                    ? test.matches(NAMELESS_TYPE)
                    : types.get(edge.type()));
        case Object other -> throw Columns.mismatch("a node or a relationship", other);
      }
    }
    return truths;
  }

  @Override
  public void require(Demand demand) {
    subject.require(demand);
  }

  private boolean passes(VertexId vertex, Entities entities) {
    if (entities.isDeleted(vertex)) {
      return entities.inDiagram(vertex) == null
          ? passesDeleted(test, vertex, entities)
          : test.matches(entities.labels(vertex));
    }
    return unsure.get(vertex.label())
        ? test.matches(entities.labels(vertex))
        : must.get(vertex.label());
  }

  /**
   * As in Neo4j, it lacks each label that is named, but {@code %} reads them all, which may fail.
   */
  private static boolean passesDeleted(LabelExpression part, VertexId vertex, Entities entities) {
    return switch (part) {
      case LabelExpression.Wildcard() -> part.matches(entities.labels(vertex));
      case LabelExpression.Not(var operand) -> !passesDeleted(operand, vertex, entities);
      case LabelExpression.AllOf(var parts) ->
          parts.stream().allMatch(each -> passesDeleted(each, vertex, entities));
      case LabelExpression.AnyOf(var parts) ->
          parts.stream().anyMatch(each -> passesDeleted(each, vertex, entities));
      default -> false;
    };
  }

  private List<VertexId> unsureAmong(Column subjects) {
    List<VertexId> vertices = new ArrayList<>();
    for (int row = 0; row < subjects.size(); row++) {
      if (subjects.value(row) instanceof VertexId vertex && unsure.get(vertex.label())) {
        vertices.add(vertex);
      }
    }
    return vertices;
  }
}
