package keystone.proxy.retry;

import keystone.model.ErrorCode;

/**
 * A statement that did not wait for its version (T7, W11), or that a group could not take (W40),
 * must run again at one that is new.
 */
public final class Unconfirmed extends RetryReason {
  private static final long serialVersionUID = 1L;

  public Unconfirmed() {
    super(ErrorCode.CONFLICT, "The transaction began at a version that was out of date");
  }
}
