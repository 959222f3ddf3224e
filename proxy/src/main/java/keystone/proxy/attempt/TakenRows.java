package keystone.proxy.attempt;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import keystone.model.read.Rows;
import keystone.query.graph.Read;

/**
 * The rows that were taken from a read in no order. One that a limit or an early end has cut short
 * could give them again for as long as they exist, whatever others have joined them.
 */
final class TakenRows implements RowDigest.Visitor {
  /** Past this many it gives up, so that it takes half a megabyte at most. */
  private static final int MOST_ROWS = 16_384;

  private static final int BYTES_A_ROW = 32;

  private final Long2LongOpenHashMap counts = new Long2LongOpenHashMap(0);
  private final Int2LongOpenHashMap byInput = new Int2LongOpenHashMap(0);

  @Override
  public void visit(int input, long hash, int alike) {
    if (areAllKept()) {
      counts.addTo(hash, alike);
      byInput.addTo(input, alike);
    }
  }

  boolean areAllKept() {
    return counts.size() <= MOST_ROWS;
  }

  long sizeBytes() {
    return (long) BYTES_A_ROW * (counts.size() + byInput.size());
  }

  /**
   * Whether a read without a limit has them all, and no more for an input that had run out.
   *
   * @param enoughRows an input with fewer had run out. It is 0 if the read was not taken to its end
   */
  boolean areAmong(Read read, RowDigest digest, int inputs, long enoughRows, Runnable checkpoint) {
    boolean hasNoneRunOut =
        enoughRows == 0
            || byInput.values().longStream().filter(rows -> rows >= enoughRows).count() == inputs;
    Long2LongOpenHashMap missing = counts.clone();
    boolean[] hasGrown = {false};
    RowDigest.Visitor match =
        (input, hash, alike) -> {
          long left = missing.remove(hash) - alike;
          if (left > 0) {
            missing.put(hash, left);
          }
          hasGrown[0] |= left < 0 && byInput.get(input) < enoughRows;
        };
    try (read) {
      while (!hasGrown[0] && !(hasNoneRunOut && missing.isEmpty())) {
        Rows chunk = read.next();
        if (chunk == null) {
          break;
        }
        digest.add(chunk, match);
        checkpoint.run();
      }
    }
    return missing.isEmpty() && !hasGrown[0];
  }
}
