package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What a node's log holds of the writes of one of its processes (P7).
 *
 * @param end the position in the log up to which it holds them
 * @param torn whether a broken frame followed. Most likely that was never acknowledged, but damage
 *     to one that was looks the same
 */
public record LogRun(int incarnation, long end, boolean torn) {
  public static LogRun read(ByteReader in) {
    return new LogRun(in.readVarInt(), in.readVarLong(), in.readBoolean());
  }

  public void write(ByteWriter out) {
    out.writeVarInt(incarnation);
    out.writeVarLong(end);
    out.writeBoolean(torn);
  }
}
