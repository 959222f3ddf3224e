package keystone.wire.netty;

import keystone.model.io.ByteWriter;
import keystone.wire.Address;
import keystone.wire.Message;

/**
 * The first frame of a connection, which says what address was dialled. A name may still lead to an
 * IP address that another process has taken over, and that one then hangs up.
 */
record Addressee(Address address) implements Message {
  static final int TAG = 0;

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(ByteWriter out) {
    address.write(out);
  }
}
