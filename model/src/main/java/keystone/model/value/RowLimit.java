package keystone.model.value;

import keystone.model.KeystoneException;

/** The most that the properties of one vertex or edge may take, encoded. Any node can handle it. */
public final class RowLimit {
  public static final int BYTES = 16 << 20;

  private RowLimit() {}

  public static KeystoneException exceeded() {
    return new ValueTooLarge(
        "The properties of one node or relationship cannot exceed " + (BYTES >> 20) + " MiB");
  }
}
