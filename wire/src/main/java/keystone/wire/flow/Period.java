package keystone.wire.flow;

import keystone.model.io.ByteWriter;
import keystone.wire.Message;
import keystone.wire.Peer;

/** A paced sender's period, which the loop that takes its requests follows. It has no reply. */
public record Period(long nanos) implements Message {
  static final int TAG = 253;

  /** Sends it in the packet of the request that comes next, unless the sender is not paced. */
  public static void announce(Peer to, long nanos) {
    if (nanos > 0) {
      to.send(new Period(nanos));
    }
  }

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarLong(nanos);
  }
}
