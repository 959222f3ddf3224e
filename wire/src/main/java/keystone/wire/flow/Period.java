package keystone.wire.flow;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/**
 * A paced sender's period, which the loop that takes its requests follows. It returns in the packet
 * of the next reply, and so times the round trip.
 *
 * @param sentAtNanos on the sender's clock
 */
public record Period(long nanos, long sentAtNanos) implements Message {
  static final int TAG = 253;

  static Period read(ByteReader in) {
    return new Period(in.readVarLong(), in.readLong());
  }

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarLong(nanos);
    out.writeLong(sentAtNanos);
  }
}
