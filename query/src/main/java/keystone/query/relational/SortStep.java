package keystone.query.relational;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.value.Values;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.batch.RowBuffer;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Sink;
import keystone.query.execution.Step;
import org.jspecify.annotations.Nullable;

/**
 * ORDER BY. Stable. If only the first rows are kept afterwards, it holds little more than those.
 */
public final class SortStep implements Step {
  /** Up to this many first rows are found by insertion, in one pass, and not by sorting. */
  private static final int FEW_ROWS = 64;

  private final List<Key> keys;
  private final boolean mayTie;
  private final String details;
  private boolean isWatched;
  private int[] kept = {};
  private Demand.@Nullable FirstRows firstRows;

  /** A slot to order by. */
  public record Key(int slot, boolean descending) {}

  /** Takes whether rows can tie on all keys, so that the order in which they come shows. */
  public SortStep(List<Key> keys, boolean mayTie, String details) {
    this.mayTie = mayTie;
    this.keys = keys;
    this.details = details;
  }

  public List<Key> keys() {
    return keys;
  }

  @Override
  public void require(Demand demand) {
    Demand.FirstRows first = demand.firstRows();
    firstRows = first != null && first.orderSlot() == Demand.FirstRows.ANY_ORDER ? first : null;
    keys.forEach(key -> demand.use(key.slot()));
    kept = demand.liveSlots();
    demand.consumeAll(Demand.Duplicates.KEPT);
    if (!mayTie) {
      demand.setOrdered(false);
    }
    if (firstRows != null) {
      Key key = keys.getFirst();
      demand.keepFirstOf(
          this::watch, new Demand.FirstRows(firstRows.count(), key.slot(), key.descending()));
    }
  }

  private ToLongFunction<Execution> watch() {
    isWatched = true;
    return execution -> execution.work().countInputOf(this, 0);
  }

  @Override
  public Sink open(Execution execution, Batch argument, Sink next) {
    long limit = firstRows == null ? Long.MAX_VALUE : firstRows.count().applyAsLong(execution);
    RowBuffer buffer = new RowBuffer(kept);
    Memory.Reservation memory = execution.reserve();
    return new Sink() {
      private long trimAt = limit < Integer.MAX_VALUE ? 2 * limit + Batch.ROWS : Long.MAX_VALUE;

      @Override
      public boolean accept(Batch batch) {
        if (isWatched) {
          execution.work().countInputOf(SortStep.this, batch.size());
        }
        buffer.add(batch);
        if (buffer.size() > trimAt) {
          Batch all = buffer.take();
          buffer.add(all.select(order(execution, all, Math.max(1, limit))));
          trimAt = Math.max(trimAt, 2L * buffer.size());
        }
        memory.resize(2 * buffer.sizeBytes());
        return true;
      }

      @Override
      public void finish() {
        if (buffer.size() > 0 && limit > 0) {
          Batch all = buffer.take();
          IntArrayList rows = order(execution, all, limit);
          next.acceptRows(all, rows.elements(), rows.size());
        }
        memory.release();
        next.finish();
      }
    };
  }

  /** The first rows of each origin, in order. */
  private IntArrayList order(Execution execution, Batch batch, long limit) {
    IntComparator comparator = comparator(execution, batch);
    if (limit <= FEW_ROWS && batch.origins() == null) {
      return first(batch.size(), (int) limit, comparator);
    }
    int[] rows = Columns.sequence(batch.size());
    IntArrays.mergeSort(rows, comparator);
    int count = 0;
    long rank = 0;
    for (int i = 0, origin = -1; i < rows.length; i++) {
      rank = batch.origin(rows[i]) == origin ? rank + 1 : 0;
      origin = batch.origin(rows[i]);
      if (rank < limit) {
        rows[count++] = rows[i];
      }
    }
    return IntArrayList.wrap(rows, count);
  }

  private static IntArrayList first(int size, int limit, IntComparator comparator) {
    int[] best = new int[Math.min(size, limit)];
    int count = 0;
    for (int row = 0; row < size; row++) {
      if (count == best.length && comparator.compare(row, best[count - 1]) >= 0) {
        continue;
      }
      int at = count < best.length ? count++ : count - 1;
      for (; at > 0 && comparator.compare(row, best[at - 1]) < 0; at--) {
        best[at] = best[at - 1];
      }
      best[at] = row;
    }
    return IntArrayList.wrap(best);
  }

  private IntComparator comparator(Execution execution, Batch batch) {
    Column[] columns = new Column[keys.size()];
    long[] @Nullable [] longs = new long[keys.size()][];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = batch.column(keys.get(i).slot());
      longs[i] = Columns.longs(columns[i]);
    }
    Comparator<VertexId> vertices = execution.vertexOrder();
    return new IntComparator() {
      private int comparisons;

      private int order(@Nullable Object one, @Nullable Object other) {
        execution.checkpointIfLarge(one);
        return Integer.signum(Values.order(one, other, vertices));
      }

      @Override
      public int compare(int one, int other) {
        if ((++comparisons & 0xFFFF) == 0) {
          execution.checkpoint();
        }
        int order = Integer.compare(batch.origin(one), batch.origin(other));
        for (int i = 0; order == 0 && i < columns.length; i++) {
          long[] numbers = longs[i];
          order =
              numbers != null
                  ? Long.compare(numbers[one], numbers[other])
                  : order(columns[i].value(one), columns[i].value(other));
          order = keys.get(i).descending() ? -order : order;
        }
        return order;
      }
    };
  }

  @Override
  public Description describe() {
    return new Description(firstRows == null ? "Sort" : "Top", details);
  }
}
