package keystone.node.replica;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import keystone.wire.storage.AppendReply;
import keystone.wire.storage.Room;

/**
 * Turns this node's unflushed bytes into a demand on primaries, here and elsewhere: only a primary
 * can flush, and a node holds mostly backups.
 *
 * <p>It asks for just enough of the longest logs to keep three eighths of the budget in use. So
 * partitions take turns, each is flushed at nearly twice the average size, and flushes come as
 * evenly as writes do. If that falls behind, it asks for every log that is at least the average.
 * Call it on the node's loop.
 */
public final class MemoryPressure {
  /** Busy writers fill about this much while the first flushes are on their way. */
  private static final long FLUSH_LEAD_BYTES = 8 << 20;

  /** A wish for room lasts for this many updates, which is longer than a proxy's pause. */
  private static final int WANT_TICKS = 3;

  /** Its size is kept for longer, since a large write takes several round trips to ask again. */
  private static final int AWAITED_TICKS = 3 * WANT_TICKS;

  private final Replicas replicas;
  private final long budgetBytes;
  private final long behindBytes;
  private final long swapAboveBytes;
  private final IntArrayList logs = new IntArrayList();
  private int flushAboveBytes = AppendReply.NO_PRESSURE;

  private int wantTicks;
  private long awaitedBytes;
  private int awaitedTicks;
  private boolean maySwap;

  public MemoryPressure(Replicas replicas, NodeSettings settings) {
    this.replicas = replicas;
    budgetBytes = settings.unflushedBytes();
    behindBytes = settings.behindBytes();
    swapAboveBytes = settings.swap().aboveBytes();
  }

  /** Call it on every tick. Under pressure, it looks at each log that holds writes. */
  public void update() {
    long excessBytes = unflushedBytes() - budgetBytes / 8 * 3;
    logs.clear();
    if (excessBytes > 0 || isRoomWanted()) {
      replicas.written().forEach(replica -> logs.add(replica.flushableBytes()));
    }
    long writtenBytes = logs.intStream().asLongStream().sum();
    if (logs.isEmpty()) {
      flushAboveBytes = AppendReply.NO_PRESSURE;
    } else if (isRoomWanted() || isHigh()) {
      flushAboveBytes = (int) (writtenBytes / logs.size()) - 1;
    } else {
      flushAboveBytes =
          shortestOfLongest((double) excessBytes / unflushedBytes() * writtenBytes) - 1;
    }
    wantTicks = Math.max(0, wantTicks - 1);
    awaitedTicks = Math.max(0, awaitedTicks - 1);
    awaitedBytes = awaitedTicks > 0 ? awaitedBytes : 0;
  }

  /** Logs that are being flushed are still the longest, so they are not asked for twice. */
  private int shortestOfLongest(double togetherBytes) {
    logs.unstableSort(null);
    int at = logs.size() - 1;
    for (long bytes = logs.getInt(at); at > 0 && bytes < togetherBytes; bytes += logs.getInt(at)) {
      at--;
    }
    return logs.getInt(at);
  }

  /** Has partitions flushed however little is used, since a large transaction waits for room. */
  public void wantRoom(long bytes) {
    wantTicks = WANT_TICKS;
    if (bytes >= awaitedBytes) {
      awaitedBytes = bytes;
      awaitedTicks = AWAITED_TICKS;
    }
  }

  public boolean isRoomWanted() {
    return wantTicks > 0;
  }

  public Room room() {
    return new Room(usedBytes(), budgetBytes, awaitedBytes, maySwap && bytesToSwap() > 0);
  }

  long bytesToSwap() {
    return usedBytes() + awaitedBytes - swapAboveBytes;
  }

  void setMaySwap(boolean may) {
    maySwap = may;
  }

  public int flushAboveBytes() {
    return flushAboveBytes;
  }

  public long usedBytes() {
    return replicas.memoryBytes();
  }

  /** Flushes go by this, so swapping puts none off. */
  private long unflushedBytes() {
    return usedBytes() + replicas.swappedBytes();
  }

  /** What only a burst or an outage needs. The store has the use of it meanwhile. */
  public long spareBytes() {
    return Math.max(0, budgetBytes - Math.max(budgetBytes / 16 * 7, usedBytes()));
  }

  /** How much of the unflushed writes has not been swapped out. */
  public double shareOnHeap() {
    return replicas.swappedBytes() == 0 ? 1 : (double) usedBytes() / (double) unflushedBytes();
  }

  public double usedShare() {
    return (double) replicas.memoryBytes() / budgetBytes;
  }

  /** Whether flushes are falling behind. */
  public boolean isHigh() {
    return unflushedBytes() > behindBytes;
  }

  /** Whether unflushed writes would outgrow the memory, unless flushes begin now. */
  public boolean isNearlyFull() {
    return unflushedBytes() > nearlyFullBytes();
  }

  /** Whether they would then be refused, since they are not being swapped out. */
  public boolean isNearlyOutOfRoom() {
    return usedBytes() > nearlyFullBytes() && !maySwap;
  }

  private long nearlyFullBytes() {
    return budgetBytes - Math.clamp(FLUSH_LEAD_BYTES, budgetBytes / 8, budgetBytes / 8 * 3);
  }

  public boolean isFull() {
    return replicas.memoryBytes() > budgetBytes;
  }
}
