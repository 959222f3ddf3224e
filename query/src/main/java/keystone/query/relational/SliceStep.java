package keystone.query.relational;

import java.util.Arrays;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.column.Column;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Sink;
import keystone.query.execution.Step;
import keystone.query.expression.Constant;
import org.jspecify.annotations.Nullable;

/** SKIP and LIMIT, for each origin by itself. */
public final class SliceStep implements Step {
  private final Evaluator skip;
  private final Evaluator limit;
  private final boolean dropsSkipped;

  /** Takes expressions without variables. */
  public SliceStep(Evaluator skip, Evaluator limit) {
    this(skip, limit, true);
  }

  private SliceStep(Evaluator skip, Evaluator limit, boolean dropsSkipped) {
    this.skip = skip;
    this.limit = limit;
    this.dropsSkipped = dropsSkipped;
  }

  /** Keeps all the rows that a later slice needs, those that it skips among them. */
  public static SliceStep withSkipped(Evaluator skip, Evaluator limit) {
    return new SliceStep(skip, limit, false);
  }

  @Override
  public void require(Demand demand) {
    demand.consumeAll(Demand.Duplicates.KEPT);
    demand.page(Demand.Paging.ROWS);
    if (skip instanceof Constant first && limit instanceof Constant count) {
      demand.keepOnly(
          new Demand.FirstRows(
              execution -> end(first.value(execution), count.value(execution)),
              Demand.FirstRows.ANY_ORDER,
              false));
    }
    skip.require(demand);
    limit.require(demand);
  }

  @Override
  public Sink open(Execution execution, Batch argument, Sink next) {
    Column skips = skip.evaluate(argument, execution);
    Column limits = limit.evaluate(argument, execution);
    long[] starts = new long[argument.size()];
    long[] ends = new long[argument.size()];
    Arrays.setAll(starts, origin -> dropsSkipped ? rowCount(skips.value(origin), "SKIP") : 0);
    Arrays.setAll(ends, origin -> end(skips.value(origin), limits.value(origin)));
    long[] seen = new long[argument.size()];
    return new Sink() {
      private long unfinished = Arrays.stream(ends).filter(end -> end > 0).count();

      @Override
      public boolean accept(Batch batch) {
        int[] rows = new int[batch.size()];
        int count = 0;
        for (int row = 0; row < batch.size() && unfinished > 0; row++) {
          int origin = batch.origin(row);
          long position = seen[origin]++;
          if (position >= starts[origin] && position < ends[origin]) {
            rows[count++] = row;
          }
          unfinished -= position == ends[origin] - 1 ? 1 : 0;
        }
        if (count > 0 && !next.accept(batch.keep(rows, count))) {
          unfinished = 0;
        }
        return unfinished > 0;
      }

      @Override
      public void finish() {
        next.finish();
      }
    };
  }

  /** The position after the last row that is kept. Throws unless both are counts of rows. */
  public static long end(@Nullable Object skip, @Nullable Object limit) {
    long start = rowCount(skip, "SKIP");
    return start + Math.min(rowCount(limit, "LIMIT"), Long.MAX_VALUE - start);
  }

  private static long rowCount(@Nullable Object value, String clause) {

    if (value instanceof Long rows && rows >= 0) {
      return rows;
    }
    throw new KeystoneException(
        ErrorCode.ARGUMENT,
        GqlStatus.OUT_OF_RANGE,
        clause + " needs an integer that is not negative, but got " + value);
  }

  @Override
  public Description describe() {
    return new Description("Limit", "");
  }
}
