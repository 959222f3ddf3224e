package keystone.model.catalog;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * A key that has been released (U12). The vertices of that time still have their old values of the
 * property in their ids.
 */
public record FormerKey(int label, int property) {
  /**
   * The label's later keys are generated from here up, where applications' own are rare, and an
   * {@code id()} still spells a key out.
   */
  public static final long FIRST_GENERATED = 1L << 41;

  static FormerKey read(ByteReader in) {
    return new FormerKey(in.readVarInt(), in.readVarInt());
  }

  void write(ByteWriter out) {
    out.writeVarInt(label);
    out.writeVarInt(property);
  }
}
