package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * From a process that has uploaded to an endpoint, until it is answered: it wants a {@link
 * UploadBarrier} that is written later (B8).
 *
 * @param asker random, and the same in all that this process asks about this endpoint
 * @param ticket rises with each upload that is to be served
 * @param written the upload barrier that it has written on the leader's order, if any
 */
public record BarrierRequest(
    long clusterId, long asker, int endpoint, long ticket, @Nullable Written written)
    implements Message {
  public static final int TAG = 41;

  /** The result of a {@link BarrierOrder}. */
  public record Written(long order, long nonce) {}

  @Override
  public int tag() {
    return TAG;
  }

  public static BarrierRequest read(ByteReader in) {
    return new BarrierRequest(
        in.readLong(),
        in.readLong(),
        in.readVarInt(),
        in.readVarLong(),
        in.readOptional(from -> new Written(from.readLong(), from.readLong())));
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(clusterId);
    out.writeLong(asker);
    out.writeVarInt(endpoint);
    out.writeVarLong(ticket);
    out.writeOptional(
        written,
        (barrier, to) -> {
          to.writeLong(barrier.order);
          to.writeLong(barrier.nonce);
        });
  }
}
