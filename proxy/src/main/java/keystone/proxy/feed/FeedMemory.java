package keystone.proxy.feed;

import java.util.function.LongConsumer;
import keystone.proxy.admission.MemoryBudget;
import keystone.wire.history.FeedRecord;
import org.jspecify.annotations.Nullable;

/**
 * The memory in which one query sorts the feed's records. Others' writes decide what it meets, so
 * its team pays only for a window that follows the quota. A larger row is the proxy's to hold, for
 * the moment in which it is judged.
 */
final class FeedMemory implements AutoCloseable {
  private static final int MIN_WINDOW_BYTES = 64 << 10;
  private static final int MAX_WINDOW_BYTES = 8 << 20;
  private static final int WINDOWS_A_QUOTA = 8;

  private final LongConsumer charge;
  private final MemoryBudget.Account excess;
  private final long windowBytes;
  private long chargedBytes;

  FeedMemory(FeedAccess access) {

    charge = access.charge();
    excess = access.links().memory().open();
    windowBytes =
        Math.clamp(access.memoryLimitBytes() / WINDOWS_A_QUOTA, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
  }

  long windowBytes() {
    return windowBytes;
  }

  /** Nothing stays on the proxy's account between two records, or after a failure. */
  @Nullable FeedRecord nextOf(EpochMerge merge) {
    try {
      FeedRecord record = merge.next();
      hold(merge.heldBytes());
      return record;
    } finally {
      excess.shrinkTo(0);
    }
  }

  /** Beside a full window, reads for half of another may be on their way. */
  void hold(long bytes) {
    long ownBytes = Math.min(bytes, windowBytes + windowBytes / 2);
    charge.accept(ownBytes - chargedBytes);
    chargedBytes = ownBytes;
    excess.shrinkTo(0);
    excess.charge(bytes - ownBytes);
  }

  @Override
  public void close() {
    hold(0);
  }
}
