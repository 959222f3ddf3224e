package keystone.wire.netty;

import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.Address;
import keystone.wire.Message;

/**
 * The first frame of a connection, which says what address was dialled. A name may still lead to an
 * IP address that another process has taken over, and that one then hangs up.
 */
record Addressee(Address address) implements Message {
  static final int TAG = 0;

  /** A build from before this message passes over a frame of a level that it does not know. */
  static int levelFor(Levels supported) {
    return Math.max(Level.SECOND.number(), supported.oldest());
  }

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(ByteWriter out) {
    address.write(out);
  }
}
