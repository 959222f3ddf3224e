package keystone.proxy.retry;

import keystone.model.ErrorCode;

/** The directory declined a commit for a rise of the fence version that may concern it (C1). */
public final class Declined extends RetryReason {
  private static final long serialVersionUID = 1L;

  public Declined() {
    super(ErrorCode.CONFLICT, "The schema changed, or an import ran, during the transaction");
  }
}
