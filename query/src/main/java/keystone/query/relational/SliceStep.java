package keystone.query.relational;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Sink;
import keystone.query.execution.Step;
import keystone.query.expression.Constant;

/** SKIP and LIMIT, for each origin by itself. */
public final class SliceStep implements Step {
  private final Constant skip;
  private final Constant limit;

  public SliceStep(Constant skip, Constant limit) {
    this.skip = skip;
    this.limit = limit;
  }

  @Override
  public void require(Demand demand) {
    demand.consumeAll(Demand.Duplicates.KEPT);
demand.setOrdered(true);
    demand.keepOnly(new Demand.FirstRows(this::end, Demand.FirstRows.ANY_ORDER, false));
  }

  @Override
  public Sink open(Execution execution, Batch argument, Sink next) {
    long start = rowCount(skip, "SKIP", execution);
    long end = end(execution);
    long[] seen = new long[argument.size()];
    return new Sink() {
      private int unfinished = end == 0 ? 0 : seen.length;

      @Override
      public boolean accept(Batch batch) {
        int[] rows = new int[batch.size()];
        int count = 0;
        for (int row = 0; row < batch.size() && unfinished > 0; row++) {
          long position = seen[batch.origin(row)]++;
          if (position >= start && position < end) {
            rows[count++] = row;
          }
          unfinished -= position == end - 1 ? 1 : 0;
        }
        return (count == 0 || next.accept(batch.keep(rows, count))) && unfinished > 0;
      }

      @Override
      public void finish() {
        next.finish();
      }
    };
  }

  private long end(Execution execution) {
    long start = rowCount(skip, "SKIP", execution);
    return start + Math.min(rowCount(limit, "LIMIT", execution), Long.MAX_VALUE - start);
  }

  private static long rowCount(Constant count, String clause, Execution execution) {
    Object value = count.value(execution);
    if (value instanceof Long rows && rows >= 0) {
      return rows;
    }
    throw new KeystoneException(
        ErrorCode.ARGUMENT, clause + " needs an integer that is not negative, but got " + value);
  }

  @Override
  public Description describe() {
    return new Description("Limit", "");
  }
}
