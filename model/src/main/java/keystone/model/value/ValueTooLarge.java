package keystone.model.value;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;

/** One value is past a limit. Unlike a limit on memory or a quota, that is the data's fault. */
public final class ValueTooLarge extends KeystoneException {
  private static final long serialVersionUID = 1L;

  public ValueTooLarge(String message) {
    super(ErrorCode.LIMIT_EXCEEDED, message);
  }

  @Override
  public boolean isFaultOfData() {
    return true;
  }
}
