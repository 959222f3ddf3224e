package keystone.node.primary;

import java.util.LinkedHashMap;
import keystone.model.TransactionId;
import keystone.node.replica.MemoryPressure;

/**
 * Foresees, as its prepares arrive, that a transaction will fill the node's room for unflushed
 * writes. Refusing it only then would be too late: what was logged stays until the next flush, and
 * every other writer waits meanwhile. Call it on the node's loop only.
 */
final class TransactionSizes {
  /** Smaller shares could not add up to much, and are nearly all that there are. */
  private static final int LEAST_SHARE_BYTES = 512;

  /** A transaction's prepares come together, so only the latest transactions matter. */
  private static final int REMEMBERED = 1024;

  /** A change is held twice in the log's count, and once in the memory table under a header. */
  private static final int COPIES_OF_A_BYTE = 3;

  private static final int BYTES_PER_CHANGE = 90;

  /** One with this many shares here has as many at other primaries, which this node backs up. */
  private static final int SPREAD_SHARES = 3;

  private final MemoryPressure pressure;
  private final LinkedHashMap<TransactionId, Size> sizes = new LinkedHashMap<>();

  /** What has been admitted, and how much of the room was in use before. */
  private record Size(int shares, long bytes, long usedBeforeBytes) {}

  TransactionSizes(MemoryPressure pressure) {
    this.pressure = pressure;
  }

  /** Counts a share that is about to be logged, or returns false if it must be refused. */
  boolean admit(TransactionId id, int encodedBytes, int changes, int replicas) {
    if (encodedBytes < LEAST_SHARE_BYTES) {
      return true;
    }
    Size before = sizes.getOrDefault(id, new Size(0, 0, pressure.usedBytes()));
    Size after =
        new Size(
            before.shares + 1,
            before.bytes
                + (long) COPIES_OF_A_BYTE * encodedBytes
                + (long) BYTES_PER_CHANGE * changes,
            before.usedBeforeBytes);
    long heldBytes = after.bytes * (after.shares < SPREAD_SHARES ? 1 : replicas);
    if (before.shares > 0 && pressure.wouldBeFilledBy(heldBytes, before.usedBeforeBytes)) {
      return false;
    }
    sizes.put(id, after);
    if (sizes.size() > REMEMBERED) {
      sizes.pollFirstEntry();
    }
    return true;
  }
}
