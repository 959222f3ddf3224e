package keystone.proxy.retry;

import keystone.model.ErrorCode;

/** The cluster or its catalog has changed since the snapshot. */
public final class StaleSnapshot extends RetryReason {
  private static final long serialVersionUID = 1L;

  private final long waitedNanos;

  public StaleSnapshot(ErrorCode code, String why) {
    this(code, why, 0);
  }

  /** For an attempt that has waited so long for another's fence or lock, which is now gone. */
  public StaleSnapshot(ErrorCode code, String why, long waitedNanos) {
    super(code, why);
    this.waitedNanos = waitedNanos;
  }

  long waitedNanos() {
    return waitedNanos;
  }
}
