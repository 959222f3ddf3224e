package keystone.proxy.retry;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;

/** A replay must do and return all that its client has seen. Otherwise the transaction fails. */
public final class Replays {
  private Replays() {}

  public static void requireSame(boolean same) {
    if (!same) {
      throw diverged();
    }
  }

  public static KeystoneException diverged() {
    return new KeystoneException(
        ErrorCode.CONFLICT,
        "A concurrent transaction changed what this one had read. Nothing was applied; retry");
  }
}
