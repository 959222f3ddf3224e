package keystone.query.expression;

import java.util.BitSet;
import keystone.cypher.ast.Expression;
import keystone.cypher.function.Traits;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.query.batch.Batch;
import keystone.query.batch.ColumnBuilder;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Pipeline;

/**
 * EXISTS, COUNT or COLLECT of a subquery, which is run once for the whole batch unless it acts.
 *
 * @param collected what COLLECT takes from each of the subquery's rows
 */
public record SubqueryValue(Expression.SubqueryKind kind, Pipeline pipeline, Evaluator collected)
    implements Evaluator {
  @Override
  public Column evaluate(Batch batch, Execution execution) {
    if (batch.size() > 1 && pipeline.duties().traits().has(Traits.ACTS)) {
      ColumnBuilder values = new ColumnBuilder(batch.size());
      for (int row = 0; row < batch.size(); row++) {
        values.add(evaluate(batch.row(row), execution).value(0));
      }
      return values.build();
    }
    return switch (kind) {
      case EXISTS -> exists(batch, execution);
      case COUNT -> count(batch, execution);
      case COLLECT -> collect(batch, execution);
    };
  }

  @Override
  public void require(Demand demand) {
    Demand inner =
        new Demand(
            switch (kind) {
              case EXISTS -> Demand.Duplicates.IGNORED;
              case COUNT -> Demand.Duplicates.COUNTED;
              case COLLECT -> Demand.Duplicates.KEPT;
            });
    if (kind == Expression.SubqueryKind.EXISTS) {
      inner.keepOnly(Demand.FirstRows.ONE);
    }
    collected.require(inner);
    demand.includeSubquery(pipeline, inner);
  }

  private Column exists(Batch batch, Execution execution) {
    BitSet found = new BitSet(batch.size());
    pipeline.run(
        execution,
        batch,
        rows -> {
          for (int row = 0; row < rows.size(); row++) {
            found.set(rows.origin(row));
          }
          return found.cardinality() < batch.size();
        });
    ValueColumn truths = new ValueColumn(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      truths.addBoolean(found.get(row));
    }
    return truths;
  }

  private Column count(Batch batch, Execution execution) {
    long[] counts = new long[batch.size()];
    pipeline.run(
        execution,
        batch,
        rows -> {
          for (int row = 0; row < rows.size(); row++) {
            counts[rows.origin(row)] = Math.addExact(counts[rows.origin(row)], rows.weight(row));
          }
          return true;
        });
    return new ValueColumn(counts, counts.length);
  }

  private Column collect(Batch batch, Execution execution) {
    ListsBuilder lists = new ListsBuilder(execution, batch.size());
    pipeline.run(
        execution,
        batch,
        rows -> {
          Column values = collected.evaluate(rows, execution);
          for (int row = 0; row < rows.size(); row++) {
            lists.add(rows.origin(row), values.value(row));
          }
          return true;
        });
    return lists.build(_ -> false);
  }
}
