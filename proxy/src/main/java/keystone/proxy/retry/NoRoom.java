package keystone.proxy.retry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.random.RandomGenerator;
import keystone.model.ErrorCode;

/**
 * A node had no room for a write, which has been aborted. It must wait without its snapshot and its
 * other prepares, since both hold back the flushes that would make room.
 */
public final class NoRoom extends RetryReason {
  private static final long serialVersionUID = 1L;
  private static final long MEAN_PAUSE_NANOS = MILLISECONDS.toNanos(100);

  private final boolean lasting;

  /** Takes whether the node's flushes are stalled. */
  public NoRoom(boolean lasting) {
    super(
        ErrorCode.OVERLOADED,
        "A storage node has no room for more unflushed writes"
            + (lasting ? ", and its flushes to the blob store are stalled" : ""));
    this.lasting = lasting;
  }

  public boolean isLasting() {
    return lasting;
  }

  /** About as long as a flush. Rivals that each got room at some nodes must not meet again. */
  public static long drawPauseNanos(RandomGenerator random) {
    return random.nextLong(MEAN_PAUSE_NANOS / 2, MEAN_PAUSE_NANOS * 3 / 2);
  }
}
