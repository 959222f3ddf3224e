package keystone.wire.flow;

import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/** A message back to one of the links that share a connection. */
public record Reply(int link, Message message) implements Message {
  static final int TAG = 255;

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public int level(int offered) {
    return message.level(offered);
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarInt(link);
    out.writeByte(message.tag());
    message.write(out);
  }
}
