package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link SealRequest}.
 *
 * @param sealedTicket the highest that the leader had heard when it ordered the seal, or 0
 * @param seal one that the directory has logged, if any ticket is sealed
 * @param order what the asker is to write, if anything
 */
public record SealReply(
    long asker, long sealedTicket, @Nullable Seal seal, @Nullable SealOrder order)
    implements Message {
  public static final int TAG = 42;

  @Override
  public int tag() {
    return TAG;
  }

  public static SealReply read(ByteReader in) {
    return new SealReply(
        in.readLong(),
        in.readVarLong(),
        in.readOptional(Seal::read),
        in.readOptional(SealOrder::read));
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(asker);
    out.writeVarLong(sealedTicket);
    out.writeOptional(seal, Seal::write);
    out.writeOptional(order, SealOrder::write);
  }
}
