package keystone.query.expression;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import keystone.cypher.function.Growth;
import keystone.cypher.function.Operators;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.ElementIds;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * The list of the vertices that could have an {@code id()}, or one of a list of them. An id that
 * spells out its vertex needs no read. Hashed ids take one scan for the batch, which runs to its
 * end, so that it meets a second vertex with the same id even if the statement wants only one. Only
 * those that a projected graph knows are spared that.
 *
 * @param label that which the vertices must have, or {@link ReadSpec#ANY_LABEL}
 */
public record VerticesById(int label, Evaluator ids) implements Evaluator {
  private static final Projection VERTICES = new Projection(true, false, new int[0], false, false);

  @Override
  public Column evaluate(Batch batch, Execution execution) {
    Column values = ids.evaluate(batch, execution);
    Map<Long, @Nullable VertexId> hashed = new HashMap<>();
    for (int row = 0; row < values.size(); row++) {
      int seen = 0;
      for (Object element : Operators.asList(values.value(row))) {
        execution.checkpointAt(seen++);
        Long id = integerOf(element);
        if (id != null && ElementIds.isHashed(id) && !hashed.containsKey(id)) {
          execution.charge(Growth.ENTRY_BYTES);
          hashed.put(id, null);
        }
      }
      execution.checkpoint();
    }
    if (!hashed.isEmpty()) {
      var projected = execution.graph().projectedIds();
      hashed.replaceAll((id, _) -> projected.apply(id));
    }
    if (hashed.containsValue(null)) {
      scanFor(hashed, execution);
    }
    Function<@Nullable Object, @Nullable VertexId> vertexOf =
        element -> {
          Long id = integerOf(element);
          VertexId vertex =
              id == null
                  ? null
                  : ElementIds.isHashed(id) ? hashed.get(id) : ElementIds.vertexOf(id);
          return vertex != null
                  && hasLabel(vertex, execution)
                  && Objects.equals(id, execution.uncheckedIdOf(vertex))
              ? vertex
              : null;
        };
    return Call.apply(
        (arguments, _) -> NamedVertices.in(arguments[0], vertexOf, execution),
        batch.size(),
        execution,
        values);
  }

  @Override
  public void require(Demand demand) {
    ids.require(demand);
  }

  private void scanFor(Map<Long, @Nullable VertexId> hashed, Execution execution) {
    ReadSpec scan = new ReadSpec.Scan(label, List.of(), Limit.NONE, VERTICES);
    try (Read read = execution.openUnsorted(scan)) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int row = 0; row < rows.size(); row++) {
          VertexId vertex = rows.vertices().get(row);
          if (hashed.containsKey(execution.uncheckedIdOf(vertex))) {
            hashed.put(execution.idOf(vertex), vertex);
          }
        }
        execution.checkpoint();
      }
    }
  }

  /** JavaScript sends floats. The statement's own test later rejects one that has a fraction. */
  private static @Nullable Long integerOf(@Nullable Object element) {
    return element instanceof Number number ? number.longValue() : null;
  }

  private boolean hasLabel(VertexId vertex, Execution execution) {
    // After a negation, the plan's label may be the only one just because there is no other yet.
    return execution.names().isLabel(vertex.label())
        && (label == ReadSpec.ANY_LABEL || vertex.label() == label);
  }
}
