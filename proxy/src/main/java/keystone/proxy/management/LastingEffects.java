package keystone.proxy.management;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;

/** What a transaction has done that no failure undoes, so that no later failure denies it. */
public final class LastingEffects {
  /** Each says more than those before it. */
  public enum Extent {
    NONE,

    ADMINISTRATIVE_CALL,
    COMMIT
  }

  private Extent extent = Extent.NONE;

  public void note(Extent reached) {
    extent = reached.compareTo(extent) > 0 ? reached : extent;
  }

  /** The failure as the client must hear it. */
  public KeystoneException explain(KeystoneException failure) {
    // Of two calls under one key, each may have acted before the other committed (W9).
    if (failure.code() == ErrorCode.OUTCOME_UNKNOWN
        || (failure.code() == ErrorCode.ALREADY_APPLIED && extent != Extent.COMMIT)) {
      return failure;
    }
    return switch (extent) {
      case NONE -> failure;

      case ADMINISTRATIVE_CALL ->
          after(
              "An administrative call has taken effect, and stays. The transaction then failed",
              ErrorCode.PARTLY_APPLIED,
              failure);
      case COMMIT ->
          after(
              "The statement was committed, but its result was not all delivered",
              ErrorCode.OUTCOME_UNKNOWN,
              failure);
    };
  }

  private static KeystoneException after(String what, ErrorCode code, KeystoneException failure) {
    return new KeystoneException(code, what + ": " + failure.reason(), failure);
  }
}
