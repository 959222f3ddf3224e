package keystone.query.expression;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import keystone.model.column.Column;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Pipeline;
import keystone.query.relational.SliceStep;

/**
 * Finds, without a sort, the range of ids in which a page of rows ordered by id lies. It counts all
 * the ids into a histogram of bounded size, so the range is a little wider than the page.
 *
 * <p>Its value is a list of the least id, the greatest, and the rows to skip within that range.
 *
 * @param rows gives the rows that the page is taken from
 */
public record PageBounds(
    Pipeline rows, Evaluator id, boolean descending, Constant skip, Constant limit)
    implements Evaluator {
  private static final int MAX_BUCKETS = 1 << 14;

  @Override
  public void require(Demand demand) {
    Demand inner = new Demand(Demand.Duplicates.COUNTED);
    id.require(inner);
    demand.includeSubquery(rows, inner);
  }

  @Override
  public Column evaluate(Batch batch, Execution execution) {
    long end = SliceStep.end(skip.value(execution), limit.value(execution));
    long start = SliceStep.end(skip.value(execution), 0L);
    // A sort that keeps so few rows costs less than reading twice.
    if (end <= Batch.ROWS) {
      return Columns.filled(List.of(Long.MIN_VALUE, Long.MAX_VALUE, start), batch.size());
    }
    execution.charge(4L * Long.BYTES * MAX_BUCKETS);
    Histogram histogram = new Histogram();
    rows.run(
        execution,
        batch,
        found -> {
          Column ids = id.evaluate(found, execution);
          for (int row = 0; row < found.size(); row++) {
            long value = (Long) requireNonNull(ids.value(row));
            histogram.add(descending ? ~value : value, found.weight(row));
          }
          return true;
        });
    List<Long> bounds = histogram.around(start, end);
    return Columns.filled(
        descending ? List.of(~bounds.get(1), ~bounds.get(0), bounds.get(2)) : bounds, batch.size());
  }

  /** Counts by the leading bits of a number, and takes a bit less whenever it is full. */
  private static final class Histogram {
    private Long2LongOpenHashMap counts = new Long2LongOpenHashMap(MAX_BUCKETS);
    private int droppedBits;

    void add(long value, long count) {
      counts.addTo(value >> droppedBits, count);
      while (counts.size() > MAX_BUCKETS) {
        Long2LongOpenHashMap coarser = new Long2LongOpenHashMap(MAX_BUCKETS);
        counts
            .long2LongEntrySet()
            .fastForEach(bucket -> coarser.addTo(bucket.getLongKey() >> 1, bucket.getLongValue()));
        counts = coarser;
        droppedBits++;
      }
    }

    List<Long> around(long start, long end) {
      long[] buckets = counts.keySet().toLongArray();
      Arrays.sort(buckets);
      long least = Long.MAX_VALUE;
      long greatest = Long.MIN_VALUE;
      long below = 0;
      long seen = 0;
      for (int i = 0; i < buckets.length && seen < end; i++) {
        seen += counts.get(buckets[i]);
        if (seen <= start) {
          below = seen;
        } else {
          least = Math.min(least, buckets[i] << droppedBits);
          greatest = ((buckets[i] + 1) << droppedBits) - 1;
        }
      }
      return List.of(least, greatest, start - below);
    }
  }
}
