package keystone.query.execution;

import keystone.query.batch.Batch;
import keystone.query.batch.RowBuffer;

/** Joins small batches, each of which would cost later steps a round of its own. */
public final class Gathering implements Sink {
  private static final int ENOUGH_ROWS = 1024;
  private static final int ENOUGH_BYTES = 1 << 20;

  private final RowBuffer held;
  private final Sink next;

  /** Keeps only these slots. */
  public Gathering(int[] slots, Sink next) {
    this.held = new RowBuffer(slots);
    this.next = next;
  }

  @Override
  public boolean accept(Batch batch) {
    if (batch.size() >= ENOUGH_ROWS) {
      return flush() && next.accept(batch);
    }
    held.add(batch);
    return (held.size() < ENOUGH_ROWS && held.sizeBytes() < ENOUGH_BYTES) || flush();
  }

  /** Passes on what it holds. Returns false if no more rows are wanted. */
  public boolean flush() {
    return held.size() == 0 || next.accept(held.take());
  }
}
