package keystone.node.replica;

import keystone.wire.storage.AppendReply;
import keystone.wire.storage.Room;

/**
 * Turns this node's unflushed bytes into a demand on primaries, here and elsewhere: only a primary
 * can flush, and a node holds mostly backups.
 *
 * <p>Past half of the budget it asks for every partition whose log is at least its average. Some
 * partition always has one, and no flush is spent on a small one. Call it on the node's loop.
 */
public final class MemoryPressure {
  /** A log this short holds no write, only the starts of terms. */
  private static final int IDLE_LOG_BYTES = 16;

  /** Busy writers fill about this much while the first flushes are on their way. */
  private static final long FLUSH_LEAD_BYTES = 8 << 20;

  /** A wish for room lasts for this many updates, which is longer than a proxy's pause. */
  private static final int WANT_TICKS = 3;

  private final Replicas replicas;
  private final long budgetBytes;
  private int flushAboveBytes = AppendReply.NO_PRESSURE;
  private long logBytes;
  private int meanLogBytes;
  private int wantTicks;

  public MemoryPressure(Replicas replicas, long budgetBytes) {
    this.replicas = replicas;
    this.budgetBytes = budgetBytes;
  }

  /** Looks at every copy, so call it a few times a second. */
  public void update() {
    long writtenBytes = 0;
    int written = 0;
    logBytes = 0;
    for (Replica replica : replicas.all()) {
      Copy copy = replica.copy();
      if (copy != null) {
        logBytes += copy.log().sizeBytes();
        if (copy.flushableBytes() > IDLE_LOG_BYTES) {
          writtenBytes += copy.flushableBytes();
          written++;
        }
      }
    }
    boolean pressed = written > 0 && (isRoomWanted() || replicas.memoryBytes() > budgetBytes / 2);
    meanLogBytes = written == 0 ? Integer.MAX_VALUE : (int) (writtenBytes / written);
    flushAboveBytes = pressed ? meanLogBytes - 1 : AppendReply.NO_PRESSURE;
    wantTicks = Math.max(0, wantTicks - 1);
  }

  /** Has partitions flushed however little is used, since a large transaction waits for room. */
  public void wantRoom() {
    wantTicks = WANT_TICKS;
  }

  public boolean isRoomWanted() {
    return wantTicks > 0;
  }

  public Room room() {
    return new Room(replicas.memoryBytes(), budgetBytes);
  }

  public int flushAboveBytes() {
    return flushAboveBytes;
  }

  /** Among the logs that hold any write. */
  public int meanLogBytes() {
    return meanLogBytes;
  }

  public long usedBytes() {
    return replicas.memoryBytes();
  }

  /** What only a burst or an outage needs. The store has the use of it meanwhile. */
  public long spareBytes() {
    return Math.max(0, budgetBytes - Math.max(highBytes(), usedBytes()));
  }

  public double usedShare() {
    return (double) replicas.memoryBytes() / budgetBytes;
  }

  /** Whether flushes at their gentle pace are falling behind. */
  public boolean isHigh() {
    return replicas.memoryBytes() > highBytes();
  }

  private long highBytes() {
    return budgetBytes / 8 * 5;
  }

  /** Whether writes would be refused, unless flushes begin now. */
  public boolean isNearlyFull() {
    long leadBytes = Math.clamp(FLUSH_LEAD_BYTES, budgetBytes / 8, budgetBytes / 8 * 3);
    return replicas.memoryBytes() > budgetBytes - leadBytes;
  }

  public boolean isFull() {
    return replicas.memoryBytes() > budgetBytes;
  }

  /** The size of all logs, as of the last update. */
  public long logBytes() {
    return logBytes;
  }
}
