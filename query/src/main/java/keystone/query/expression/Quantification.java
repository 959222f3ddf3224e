package keystone.query.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import keystone.cypher.ast.Quantifier;
import keystone.model.KeystoneException;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import org.jspecify.annotations.Nullable;

/** {@code all(x IN list WHERE predicate)} and its kin, on all rows' elements at once. */
public record Quantification(Quantifier quantifier, Evaluator list, int slot, Evaluator predicate)
    implements Evaluator {
  @Override
  public Column evaluate(Batch batch, Execution execution) {
    Column lists = list.evaluate(batch, execution);
    long[] trues = new long[batch.size()];
    long[] falses = new long[batch.size()];
    long[] nulls = new long[batch.size()];
    BiConsumer<Batch, IntUnaryOperator> test =
        (elements, ownerOf) -> {
          Column truths = predicate.evaluate(elements, execution);
          List<@Nullable Boolean> checked = new ArrayList<>(elements.size());
          for (int i = 0; i < elements.size(); i++) {
            checked.add(Truth.at(truths, i));
          }
          for (int i = 0; i < elements.size(); i++) {
            Boolean truth = checked.get(i);
            long[] tally = truth == null ? nulls : truth ? trues : falses;
            tally[ownerOf.applyAsInt(i)]++;
          }
        };
    Elements.forEach(
        execution,
        batch,
        lists,
        slot,
        (elements, owners) -> {
          try {
            test.accept(elements, i -> owners[i]);
          } catch (KeystoneException e) {
            if (!e.isFaultOfData()) {
              throw e;
            }
            // Only an element that comes before the answer is settled may fail.
            for (int i = 0; i < elements.size(); i++) {
              int owner = owners[i];
              execution.checkpointAt(i);
              if (!quantifier.isSettled(trues[owner], falses[owner])) {
                test.accept(elements.row(i), _ -> owner);
              }
            }
          }
          return true;
        });

    ValueColumn results = new ValueColumn(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      results.add(
          lists.isNull(row) ? null : quantifier.decide(trues[row], falses[row], nulls[row]));
    }
    return results;
  }

  @Override
  public void require(Demand demand) {
    predicate.require(demand);
    demand.define(slot);
    list.require(demand);
  }
}
