package keystone.proxy.retry;

import keystone.model.ErrorCode;

/** A primary can no longer check the transaction's snapshot for conflicts (W2). */
public final class TooOld extends RetryReason {
  private static final long serialVersionUID = 1L;

  public TooOld() {
    super(ErrorCode.CONFLICT, "The transaction's version is too old to commit");
  }
}
