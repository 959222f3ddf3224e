package keystone.wire.directory;

import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/** The leader's reply to a {@link ForwardedTick}, as the follower passes it back. */
public record ForwardedReply(TickReply reply) implements Message {
  public static final int TAG = 23;

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(ByteWriter out) {
    reply.write(out);
  }
}
