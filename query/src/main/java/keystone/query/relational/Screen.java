package keystone.query.relational;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keystone.model.KeystoneException;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;

/**
 * Drops the rows in which a term of a MATCH fails, but which the rest of that MATCH rejects anyway.
 * Terms are worked out as early as they can be, and that must not decide whether a statement fails.
 * It raises no failure itself: a row that it keeps fails in the step that needs the value.
 *
 * @param values for each term, a part of it that is always worked out
 */
public record Screen(List<Evaluator> values, Rest rest) {
  /** What is left of a MATCH. */
  public interface Rest {
    void require(Demand demand);

    /** The rows that it may have a match for, if the terms at these positions are left out. */
    BitSet matching(Execution execution, Batch rows, BitSet leftOut);
  }

  /** May return no rows. */
  Batch apply(Execution execution, Batch batch) {
    BitSet suspects = failing(execution, batch, IntStream.range(0, values.size()));
    if (suspects.isEmpty()) {
      return batch;
    }
    Map<BitSet, IntArrayList> rowsByFailures = new LinkedHashMap<>();
    for (int row = 0; row < batch.size(); row++) {
      execution.checkpointAt(row);
      rowsByFailures
          .computeIfAbsent(
              failing(execution, batch.row(row), suspects.stream()), _ -> new IntArrayList())
          .add(row);
    }
    BitSet kept = new BitSet();
    rowsByFailures.forEach((failures, rows) -> {
      IntStream matching =
          failures.isEmpty()
              ? IntStream.range(0, rows.size())
              : rest.matching(execution, batch.select(rows), failures).stream();
      matching.forEach(i -> kept.set(rows.getInt(i)));
    });
    return batch.keep(kept.stream().toArray(), kept.cardinality());
  }

  private BitSet failing(Execution execution, Batch rows, IntStream positions) {
    BitSet failing = new BitSet();
    positions.forEach(position -> {
      try (Memory.Scope _ = execution.memory().enter()) {
        values.get(position).evaluate(rows, execution);
      } catch (KeystoneException e) {
        if (!e.isFaultOfData()) {
          throw e;
        }
        failing.set(position);
      }
    });
    return failing;
  }
}
