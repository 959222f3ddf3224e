package keystone.query.read;

import keystone.cypher.function.Operators;
import keystone.model.KeystoneException;
import keystone.model.column.Column;
import keystone.model.value.EdgeIds;
import keystone.query.batch.Batch;
import keystone.query.batch.ColumnBuilder;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * Whether the edges of an element id, or of a list of them, can be found without a scan. It is
 * false where the ids cannot be worked out, since only the MATCH can tell whether that fails the
 * statement.
 */
public final class TellPlaces implements Evaluator {
  private final Evaluator ids;
  private boolean isPaged;

  public TellPlaces(Evaluator ids) {
    this.ids = ids;
  }

  @Override
  public void require(Demand demand) {
    isPaged = demand.isPaged();
    ids.require(demand);
  }

  @Override
  public Column evaluate(Batch batch, Execution execution) {
    Column values;
    try {
      values = ids.evaluate(batch, execution);
    } catch (KeystoneException e) {
      if (!e.isFaultOfData()) {
        throw e;
      }
      return Columns.filled(false, batch.size());
    }
    ColumnBuilder answers = new ColumnBuilder(batch.size());
    boolean answer = false;
    for (int row = 0; row < batch.size(); row++) {
      if (row == 0 || !Footprint.isShared(values.value(row), values.value(row - 1))) {
        execution.checkpointIfLarge(values.value(row));
        answer =
            Operators.asList(values.value(row)).stream().noneMatch(id -> takesAScan(id, execution));
      }
      answers.add(answer);
    }
    return answers.build();
  }

  /** The order of pages must not go by which edges the transaction has seen so far. */
  private boolean takesAScan(@Nullable Object id, Execution execution) {
    EdgeIds.Named edge =
        id instanceof String text && EdgeIds.isShort(text)
            ? execution.graph().edgeIds().parse(text)
            : null;
    return edge != null
        && (isPaged || execution.graph().seenEdges().placeOf(edge.number()) == null);
  }
}
