package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/**
 * What an admitted member that does not lead answers to a {@link Tick} (T4).
 *
 * @param term the highest that it has seen
 */
public record TermReply(long number, long term, Seat seat) implements Message {
  public static final int TAG = 21;

  @Override
  public int tag() {
    return TAG;
  }

  public static TermReply read(ByteReader in) {
    return new TermReply(in.readVarLong(), in.readVarLong(), Seat.read(in));
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarLong(number);
    out.writeVarLong(term);
    seat.write(out);
  }
}
