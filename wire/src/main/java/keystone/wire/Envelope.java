package keystone.wire;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Levels;

/**
 * A message with the format level that it was written at (V3).
 *
 * <pre>
 * envelope = level:byte tag:byte body
 * </pre>
 */
public final class Envelope {
  private Envelope() {}

  public static void write(ByteWriter out, int level, Message message) {
    out.writeLevel(message.level(level));
    out.writeByte(message.tag());
    message.write(out);
  }

  /**
   * Moves to the tag, and says whether this build can read the rest. If not, the message counts as
   * lost: its sender had yet to hear this side's greeting, or of the active level.
   */
  public static boolean open(ByteReader in, Levels supported) {
    int level = in.readByte();
    in.setLevel(level);
    return supported.contains(level);
  }
}
