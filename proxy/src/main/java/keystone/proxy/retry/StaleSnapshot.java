package keystone.proxy.retry;

import keystone.model.ErrorCode;

/** The cluster or its catalog has changed since the snapshot. */
public final class StaleSnapshot extends RetryReason {
  private static final long serialVersionUID = 1L;

  public StaleSnapshot(ErrorCode code, String why) {
    super(code, why);
  }
}
