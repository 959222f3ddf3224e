package keystone.proxy.retry;

import keystone.model.ErrorCode;

/** An attempt gave up its snapshot for a wait that it had been asked for, and needs a new one. */
public final class WaitEnded extends RetryReason {
  private static final long serialVersionUID = 1L;

  public WaitEnded() {
    super(ErrorCode.UNAVAILABLE, "The transaction gave up its snapshot while it waited");
  }
}
