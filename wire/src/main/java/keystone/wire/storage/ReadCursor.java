package keystone.wire.storage;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Where the next chunk of a read starts. Nodes keep no state between chunks.
 *
 * @param target the first target that is not finished; all before it were answered or refused
 * @param within empty if none of that target's rows has been sent, so that any replica can go on;
 *     otherwise an opaque position, which holds on any replica at the same version
 */
public record ReadCursor(int target, byte[] within) {
  public static final ReadCursor START = new ReadCursor(0, new byte[0]);

  static ReadCursor read(ByteReader in) {
    return new ReadCursor(in.readVarInt(), in.readBytes());
  }

  void write(ByteWriter out) {
    out.writeVarInt(target);
    out.writeBytes(within);
  }
}
