package keystone.query.expression;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keystone.cypher.function.Operators;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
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
 * end, so that it meets a second vertex with the same id even if the statement wants only one.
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
      integersIn(values.value(row)).stream()
          .filter(ElementIds::isHashed)
          .forEach(id -> hashed.put(id, null));
    }
    if (!hashed.isEmpty()) {
      scanFor(hashed, execution);
    }
    int labelCount = execution.catalog().labels().names().size();
    Call.RowFunction vertices =
        (arguments, _) ->
            integersIn(arguments[0]).stream()
                .map(id -> ElementIds.isHashed(id) ? hashed.get(id) : ElementIds.vertexOf(id))
                .filter(Objects::nonNull)
                .filter(
                    v -> label == ReadSpec.ANY_LABEL ? v.label() < labelCount : v.label() == label)
                .toList();
    return Call.apply(vertices, batch.size(), execution, values);
  }

  @Override
  public void require(Demand demand) {
    ids.require(demand);
  }

  private void scanFor(Map<Long, @Nullable VertexId> hashed, Execution execution) {
    ReadSpec scan = new ReadSpec.Scan(label, List.of(), Limit.NONE, VERTICES);
    try (Read read = execution.open(scan, ReadInput.NONE)) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int row = 0; row < rows.size(); row++) {
          VertexId vertex = rows.vertices().get(row);
          if (hashed.containsKey(ElementIds.id(vertex))) {
            hashed.put(execution.idOf(vertex), vertex);
          }
        }
        execution.checkpoint();
      }
    }
  }

  /** JavaScript sends floats. The statement's own test later rejects one that has a fraction. */
  private static Set<Long> integersIn(@Nullable Object value) {
    Set<Long> integers = new LinkedHashSet<>();
    for (Object element : Operators.asList(value)) {
      if (element instanceof Number number) {
        integers.add(number.longValue());
      }
    }
    return integers;
  }
}
