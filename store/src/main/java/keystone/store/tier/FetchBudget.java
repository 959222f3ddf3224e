package keystone.store.tier;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes that a node's unanswered reads have fetched or asked for. Each read is bounded
 * by itself, but thousands of cold scans at once would otherwise fill the heap. Thread-safe.
 */
final class FetchBudget {
  private static final long MOST_BYTES = 256 << 20;

  /** A large row is copied from its page to its list, to a value and to a reply, beside jobs. */
  private static final int COPIES = 8;

  private final long limitBytes;

  private final AtomicLong reservedBytes = new AtomicLong();

  FetchBudget(long workingBytes) {
    limitBytes = Math.min(MOST_BYTES, workingBytes / COPIES);
  }

  /** Takes room for one round of a read. A read that is alone is never turned away. */
  boolean tryReserve(long bytes) {
    long before = reservedBytes.getAndAdd(bytes);
    if (before > 0 && before + bytes > limitBytes) {
      release(bytes);
      return false;
    }
    return true;
  }

  long freeBytes() {
    return limitBytes - reservedBytes.get();
  }

  void release(long bytes) {
    reservedBytes.addAndGet(-bytes);
  }
}
