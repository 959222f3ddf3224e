package keystone.store.tier;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import keystone.runtime.MemoryLedger;

/**
 * Bounds the bytes that a node's unanswered reads have fetched or asked for. Each read is bounded
 * by itself, but thousands of cold scans at once would otherwise fill the heap. Thread-safe.
 */
final class FetchBudget {
  /**
   * Something that is in memory once, however many reads need it. A large partition's footers are
   * megabytes, and after a failover every read waits for the same ones.
   */
  record Shared(Object thing, int sizeBytes) {}

  /** What one round of a read takes. */
  record Room(long ownBytes, List<Shared> shared) {}

  private final long limitBytes;
  private final MemoryLedger.Share largeRows;

  private final AtomicLong reservedBytes = new AtomicLong();

  /** How many rooms have each shared thing. Guarded by itself. */
  private final IdentityHashMap<Object, Integer> sharers = new IdentityHashMap<>();

  FetchBudget(WorkingMemory memory) {
    limitBytes = memory.fetchedBytes();
    largeRows = memory.largeRows();
  }

  MemoryLedger.Claim claimCopies(long bytes) {
    return largeRows.claim(bytes);
  }

  /** Takes room for one round of a read. A read that is alone is never turned away. */
  boolean tryReserve(Room room) {
    long bytes = room.ownBytes + share(room, 1);
    long before = reservedBytes.getAndAdd(bytes);
    if (before > 0 && before + bytes > limitBytes) {
      release(room);
      return false;
    }
    return true;
  }

  long freeBytes() {
    return limitBytes - reservedBytes.get();
  }

  void release(Room room) {
    reservedBytes.addAndGet(-room.ownBytes - share(room, -1));
  }

  /** Counts a room in or out. Returns the size of the things that no other room has. */
  private long share(Room room, int change) {
    if (room.shared.isEmpty()) {
      return 0;
    }
    long bytes = 0;
    synchronized (sharers) {
      for (Shared shared : room.shared) {
        Integer count = sharers.merge(shared.thing, change, (a, b) -> a + b == 0 ? null : a + b);
        bytes += count == null || count == change ? shared.sizeBytes : 0;
      }
    }
    return bytes;
  }
}
