package keystone.store.partition;

import java.util.List;

/** How much of a partition's segments has been deleted, and whether that is worth a rewrite. */
public record DeadRows(long rows, long tombstones, long sizeBytes) {
  /** A rewrite then costs at most four live rows for each dead one. */
  private static final int ROWS_PER_DEAD_ROW = 5;

  private static final long LEAST_BYTES = 4096;

  /** Rewriting a row costs about as much as passing over this many dead ones in reads. */
  private static final int READS_PER_REWRITE = 10;

  public static DeadRows of(List<Layer> layers) {
    long rows = 0;
    long tombstones = 0;
    long sizeBytes = 0;
    for (Layer layer : layers) {
      rows += layer.ref().contents().rows();
      tombstones += layer.ref().contents().tombstones();
      sizeBytes += layer.ref().sizeBytes();
    }
    return new DeadRows(rows, tombstones, sizeBytes);
  }

  /**
   * Whether all the segments should be merged: for the space, or because reads have spent as much
   * on dead rows as the merge would cost.
   *
   * @param unflushed further tombstones, which a flush would add
   */
  public boolean isWorthMerging(long unflushed, long hiddenRowsRead) {
    long dead = Math.min(rows, tombstones + unflushed);
    return dead > 0
        && (double) sizeBytes * (double) dead / (double) rows >= LEAST_BYTES
        && (dead * ROWS_PER_DEAD_ROW >= rows || hiddenRowsRead >= READS_PER_REWRITE * rows);
  }
}
