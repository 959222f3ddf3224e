package keystone.wire.storage;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/**
 * Asks a node to pass a write or a short read on to another's core address, and the answer back
 * (R10).
 *
 * <pre>
 * relayed = node:varint tag:byte body
 * </pre>
 */
public record Relayed(int node, Message message) implements Message {
  /** A message that is passed on without being decoded. */
  public record Encoded(int tag, int bodyLevel, byte[] body) implements Message {
    /** Takes what remains of a message. */
    public static Encoded of(int tag, ByteReader body) {
      return new Encoded(tag, body.level(), body.readRaw(body.remaining()));
    }

    @Override
    public int level(int offered) {
      return bodyLevel;
    }

    @Override
    public void write(ByteWriter out) {
      out.writeRaw(body, 0, body.length);
    }
  }

  @Override
  public int tag() {
    return StorageTags.RELAYED;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarInt(node);
    out.writeByte(message.tag());
    message.write(out);
  }
}
