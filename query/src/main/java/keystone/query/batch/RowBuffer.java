package keystone.query.batch;

import java.util.ArrayList;
import java.util.List;
import keystone.query.graph.Footprint;

/** Joins batches into one, keeping only some slots. A lone batch is not copied. */
public final class RowBuffer {
  private static final int ROW_OVERHEAD_BYTES = 16;

  private final int[] slots;
  private final List<Batch> batches = new ArrayList<>();
  private int size;
  private long batchBytes;
  private Footprint footprint = new Footprint();

  public RowBuffer(int[] slots) {
    this.slots = slots;
  }

  public int size() {
    return size;
  }

  public long sizeBytes() {
    return footprint.heapBytes() + (long) ROW_OVERHEAD_BYTES * size + batchBytes;
  }

  public void add(Batch batch) {
    Batch kept = new Batch(batch.size(), batch.slotCount());
    for (int slot : slots) {
      kept.set(slot, batch.column(slot));
      footprint.addColumn(batch.column(slot));
    }
    kept.setWeights(batch.weights());
    kept.setOrigins(batch.origins());
    batches.add(kept);
    size = Math.addExact(size, batch.size());
    batchBytes += Footprint.ofList(batch.slotCount()) + Footprint.ofList(1) * slots.length;
  }

  /** Everything added, in order, which must be at least one row. Leaves the buffer empty. */
  public Batch take() {
    Batch all = batches.size() == 1 ? batches.getFirst() : concatenate();
    batches.clear();
    size = 0;
    batchBytes = 0;
    footprint = new Footprint();
    return all;
  }

  private Batch concatenate() {
    Batch all = new Batch(size, batches.getFirst().slotCount());
    for (int slot : slots) {
      ColumnBuilder column = new ColumnBuilder(size);
      for (Batch batch : batches) {
        column.addAll(batch.column(slot));
      }
      all.set(slot, column.build());
    }
    boolean weighted = false;
    for (Batch batch : batches) {
      weighted |= batch.weights() != null;
    }
    long[] weights = weighted ? new long[size] : null;
    int[] origins = batches.getFirst().origins() != null ? new int[size] : null;
    int at = 0;
    for (Batch batch : batches) {
      for (int row = 0; row < batch.size(); row++, at++) {
        if (weights != null) {
          weights[at] = batch.weight(row);
        }
        if (origins != null) {
          origins[at] = batch.origin(row);
        }
      }
    }
    all.setWeights(weights);
    all.setOrigins(origins);
    return all;
  }
}
