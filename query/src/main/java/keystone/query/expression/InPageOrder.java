package keystone.query.expression;

import java.util.List;
import keystone.cypher.function.Operators;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;

/**
 * A list of vertices that a MATCH starts from. If a page shows their order, it is that of a scan,
 * since the same keys or ids may come in another order for the next page.
 */
public final class InPageOrder implements Evaluator {
  private final Evaluator vertices;
  private boolean sorts;

  public InPageOrder(Evaluator vertices) {
    this.vertices = vertices;
  }

  @Override
  public void require(Demand demand) {
    sorts = demand.isStable();
    vertices.require(demand);
  }

  @Override
  public Column evaluate(Batch batch, Execution execution) {
    Column lists = vertices.evaluate(batch, execution);
    return sorts
        ? Call.apply(
            (v, _) -> sorted(Operators.asList(v[0]), execution), batch.size(), execution, lists)
        : lists;
  }

  private static List<VertexId> sorted(List<?> listed, Execution execution) {
    return listed.stream().map(VertexId.class::cast).sorted(execution.scanOrder()).toList();
  }
}
