package keystone.model.value;

import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.io.ByteWriter;

/** The most that the properties of one vertex or edge may take, encoded. Any node can handle it. */
public final class RowLimit {
  public static final int BYTES = 16 << 20;

  private RowLimit() {}

  /** What counts against it. It encodes the row. */
  public static int sizeOf(PropertyMap row) {
    ByteWriter out = new ByteWriter();
    row.write(out);
    return out.size();
  }

  public static KeystoneException exceeded() {
    return new ValueTooLarge(
        "The properties of one node or relationship cannot exceed " + (BYTES >> 20) + " MiB");
  }
}
