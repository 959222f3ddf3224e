package keystone.proxy.retry;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;

/**
 * A transaction cannot go on at its snapshot, but might at a new one. Nothing was applied. It
 * reaches a client only if a replay is impossible, or the {@link RetryPolicy} gives up.
 */
public abstract sealed class RetryReason extends KeystoneException
    permits Conflict, Declined, NoRoom, StaleSnapshot, TooOld, Unconfirmed, WaitEnded {
  private static final long serialVersionUID = 1L;

  RetryReason(ErrorCode code, String why) {
    super(code, why + ". Nothing was applied; retry");
  }
}
