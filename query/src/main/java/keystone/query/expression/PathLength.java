package keystone.query.expression;

import java.util.List;
import keystone.cypher.ast.BinaryOperator;
import keystone.model.column.Column;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;

/** The number of edges in a path, which is least when that of each of its links is. */
public final class PathLength implements Evaluator {
  private final List<Evaluator> links;
  private final Evaluator sum;

  public PathLength(List<Evaluator> links) {
    this.links = links;
    this.sum =
        links.stream()
            .reduce(new Constant.Fixed(0L), (a, b) -> new Infix(BinaryOperator.ADD, a, b));
  }

  @Override
  public Column evaluate(Batch batch, Execution execution) {
    return sum.evaluate(batch, execution);
  }

  @Override
  public void require(Demand demand) {
    sum.require(demand);
  }

  @Override
  public void requireLeast(Demand demand) {
    links.forEach(link -> link.requireLeast(demand));
  }
}
