package keystone.query.path;

import java.util.BitSet;
import java.util.stream.LongStream;
import keystone.model.KeystoneException;
import keystone.model.column.ValueColumn;
import keystone.query.batch.Batch;
import keystone.query.execution.Execution;
import keystone.query.execution.Pipeline;

/**
 * The lengths at which one row's paths may pass the conditions that ask only for their length. The
 * paths of any other are never listed.
 */
final class Lengths {
  private static final int TESTED_AT_ONCE = 64;

  private final Pipeline conditions;
  private final int lengthSlot;
  private final int edgesEach;
  private final BitSet passing = new BitSet();
  private int first = -TESTED_AT_ONCE;

  /** Takes the number of edges in each unit that it is asked in. */
  Lengths(Pipeline conditions, int lengthSlot, int edgesEach) {
    this.conditions = conditions;
    this.lengthSlot = lengthSlot;
    this.edgesEach = edgesEach;
  }

  /** It is asked from the shortest up. */
  boolean mayPass(Execution execution, Batch batch, int row, int length) {
    if (conditions.steps().isEmpty()) {
      return true;
    }
    if (length >= first + TESTED_AT_ONCE) {
      first = length;
      test(execution, batch.row(row).select(new int[TESTED_AT_ONCE], TESTED_AT_ONCE));
    }
    return passing.get(length - first);
  }

  private void test(Execution execution, Batch rows) {
    long[] lengths = LongStream.range(0, rows.size()).map(i -> (first + i) * edgesEach).toArray();
    rows.set(lengthSlot, new ValueColumn(lengths, lengths.length));
    passing.clear();
    try {
      conditions.run(
          execution,
          rows,
          passed -> {
            for (int row = 0; row < passed.size(); row++) {
              passing.set(passed.origin(row));
            }
            return true;
          });
    } catch (KeystoneException e) {
      if (!e.isFaultOfData()) {
        throw e;
      }
      // It fails in earnest only for a length that some path has.
      passing.set(0, rows.size());
    }
  }
}
