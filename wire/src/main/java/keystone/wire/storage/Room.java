package keystone.wire.storage;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * A node's memory for unflushed writes. What is free is its credit: primaries log no more for it.
 *
 * @param awaitedBytes what the largest write that waits for room there needs
 * @param swapping it is making room on its own disk, and needs no flush for that
 */
public record Room(long usedBytes, long totalBytes, long awaitedBytes, boolean swapping) {
  /** That of a node that has not said. */
  public static final Room UNKNOWN = new Room(0, Long.MAX_VALUE >> 8, 0, false);

  /**
   * How much of the system's records need not be asked for with each deleted vertex, since {@link
   * #takenBy} overrates both. It is enough for the vertex's part of a pack of last labels (K13).
   */
  public static final int SPARE_BYTES_PER_DELETE = 28;

  /** A change is held twice in the log's count, and once in the memory table under a header. */
  private static final int COPIES_OF_A_BYTE = 3;

  private static final int BYTES_PER_CHANGE = 90;

  /** About how much of each replica's room some changes take. */
  public static long takenBy(long encodedBytes, int changes) {
    return COPIES_OF_A_BYTE * encodedBytes + (long) BYTES_PER_CHANGE * changes;
  }

  static Room read(ByteReader in) {
    return new Room(in.readVarLong(), in.readVarLong(), in.readVarLong(), in.readBoolean());
  }

  /** Negative if the bound, which is soft, has been passed. */
  public long freeBytes() {
    return totalBytes - usedBytes;
  }

  /** The one that has less free, with the larger write of those that wait. */
  public Room orTighter(Room other) {
    Room least = other.freeBytes() < freeBytes() ? other : this;
    long awaited = Math.max(awaitedBytes, other.awaitedBytes);
    return awaited == least.awaitedBytes
        ? least
        : new Room(least.usedBytes, least.totalBytes, awaited, least.swapping);
  }

  public boolean isFull() {
    return usedBytes > totalBytes;
  }

  void write(ByteWriter out) {
    out.writeVarLong(usedBytes);
    out.writeVarLong(totalBytes);
    out.writeVarLong(awaitedBytes);
    out.writeBoolean(swapping);
  }
}
