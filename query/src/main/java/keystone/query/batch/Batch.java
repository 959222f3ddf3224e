package keystone.query.batch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import keystone.model.column.Column;
import keystone.model.column.VertexColumn;
import org.jspecify.annotations.Nullable;

/**
 * Some rows, as a column for each of a plan's slots.
 *
 * <p>A batch made by {@link #select} copies nothing until a column is asked for, so columns that no
 * later step reads are never moved. Columns are not changed once set. A slot is set by one step
 * only, which is why steps may add columns to the batch that they were given.
 *
 * <p>Each row also has a <em>weight</em>, the number of equal rows that it stands for, and an
 * <em>origin</em>, the row of the subquery's argument that it came from. Origins let one run of a
 * subquery serve a whole batch of outer rows.
 */
public final class Batch {
  /**
   * The size at which a step passes a batch on. A hop costs one round of messages a batch. Another
   * size gains no speed: tests set one, to show that no answer depends on it.
   */
  public static final int ROWS = Integer.getInteger("keystone.batchRows", 8192);

  private final int size;
  private final @Nullable Column[] columns;
  private final @Nullable Batch parent;
  // This batch's rows within the parent. Null if they are the same rows.
  private final int @Nullable [] parentRows;
  private long @Nullable [] weights;
  private int @Nullable [] origins;

  /** A batch with no columns yet, in which each weight is 1 and each origin 0. */
  public Batch(int size, int slotCount) {
    this(size, slotCount, null, null);
  }

  private Batch(int size, int slotCount, @Nullable Batch parent, int @Nullable [] parentRows) {
    this.size = size;
    this.columns = new Column[slotCount];
    this.parent = parent;
    this.parentRows = parentRows;
  }

  /** A batch with these columns in its first slots, and no others. */
  public static Batch of(int size, Column... columns) {
    Batch batch = new Batch(size, columns.length);
    System.arraycopy(columns, 0, batch.columns, 0, columns.length);
    return batch;
  }

  public int size() {
    return size;
  }

  public int slotCount() {
    return columns.length;
  }

  public Column column(int slot) {
    Column column = columns[slot];
    if (column == null) {
      if (parent == null) {
        throw new IllegalStateException("no step has filled slot " + slot);
      }
      column = parent.column(slot);
      if (parentRows != null) {
        column = column.gather(parentRows, size);
      }
      columns[slot] = column;
    }
    return column;
  }

  /** How many columns have been set here, or been taken from the rows that it selects. */
  public int ownColumnCount() {
    return (int) Arrays.stream(columns).filter(Objects::nonNull).count();
  }

  /** Whether some step has filled a slot. */
  public boolean has(int slot) {
    return columns[slot] != null || (parent != null && parent.has(slot));
  }

  /** A slot that must hold vertices or nulls. */
  public VertexColumn vertices(int slot) {
    return Columns.asVertices(column(slot));
  }

  public void set(int slot, Column column) {
    columns[slot] = column;
  }

  public Column[] columns(int[] slots) {
    Column[] chosen = new Column[slots.length];
    for (int i = 0; i < slots.length; i++) {
      chosen[i] = column(slots[i]);
    }
    return chosen;
  }

  public void setEach(int[] slots, Column[] values) {
    for (int i = 0; i < slots.length; i++) {
      columns[slots[i]] = values[i];
    }
  }

  /** Takes these slots from a batch of the same size. */
  public void setAll(int[] slots, Batch source) {
    for (int slot : slots) {
      columns[slot] = source.column(slot);
    }
  }

  /** The first {@code count} rows that {@code rows} names. The array must not change afterwards. */
  public Batch select(int[] rows, int count) {
    return select(rows, count, weights);
  }

  /** Like {@link #select(int[], int)}, as if this batch's rows had other weights. */
  public Batch select(int[] rows, int count, long @Nullable [] weights) {
    Batch selected = new Batch(count, columns.length, this, rows);
    if (weights != null) {
      selected.weights = new long[count];
      for (int i = 0; i < count; i++) {
        selected.weights[i] = weights[rows[i]];
      }
    }
    if (origins != null) {
      selected.origins = new int[count];
      for (int i = 0; i < count; i++) {
        selected.origins[i] = origins[rows[i]];
      }
    }
    return selected;
  }

  public Batch select(IntArrayList rows) {
    return select(rows.elements(), rows.size());
  }

  /** Like {@link #select}, for rows in ascending order. May return this batch. */
  public Batch keep(int[] rows, int count) {
    return count == size ? this : select(rows, count);
  }

  /**
   * For each row of a subquery's result, the row of this argument that it came from, and these
   * slots.
   */
  public Batch joinedWith(Batch result, int[] slots) {
    Batch joined =
        select(result.origins == null ? new int[result.size] : result.origins, result.size);
    joined.setAll(slots, result);
    return joined;
  }

  /** These rows in the order of a number, with ties as they are. May return this batch. */
  public Batch sortedBy(IntToLongFunction rank) {
    for (int row = 1; row < size; row++) {
      if (rank.applyAsLong(row - 1) > rank.applyAsLong(row)) {
        int[] rows = Columns.sequence(size);
        IntArrays.mergeSort(rows, (a, b) -> Long.compare(rank.applyAsLong(a), rank.applyAsLong(b)));
        return select(rows, size);
      }
    }
    return this;
  }

  /** One row as a batch. May return this batch. */
  public Batch row(int row) {
    return keep(new int[] {row}, 1);
  }

  /** These rows as the argument of a subquery: each is its own origin, and has weight 1. */
  public Batch asArgument() {
    Batch argument = new Batch(size, columns.length, this, null);
    if (size > 1) {
      argument.origins = Columns.sequence(size);
    }
    return argument;
  }

  public long weight(int row) {
    return weights == null ? 1 : weights[row];
  }

  /** Null if every weight is 1. */
  public long @Nullable [] weights() {
    return weights;
  }

  /** Only for the step that made this batch. */
  public void setWeights(long @Nullable [] weights) {
    this.weights = weights;
  }

  public int origin(int row) {
    return origins == null ? 0 : origins[row];
  }

  /** Null if the argument has a single row. */
  public int @Nullable [] origins() {
    return origins;
  }

  void setOrigins(int @Nullable [] origins) {
    this.origins = origins;
  }
}
