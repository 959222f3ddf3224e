package keystone.wire.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The leader's word to one process, that it is to write an endpoint's next {@link UploadBarrier}
 * (B8).
 *
 * @param id random, so that no upload barrier which was written before this order can pass for its
 *     result
 * @param latest the upload barrier that the bucket must hold, unless this owner epoch has had none
 */
public record BarrierOrder(long id, int endpoint, int ownerEpoch, @Nullable UploadBarrier latest) {
  /** A writer that takes longer may be stuck, so the next to ask is ordered to race it. */
  public static final long PATIENCE_NANOS = MILLISECONDS.toNanos(300);

  /** One attempt at it. */
  public UploadBarrier next(long nonce) {
    return new UploadBarrier(endpoint, ownerEpoch, latest == null ? 1 : latest.number() + 1, nonce);
  }

  static BarrierOrder read(ByteReader in) {
    return new BarrierOrder(
        in.readLong(), in.readVarInt(), in.readVarInt(), in.readOptional(UploadBarrier::read));
  }

  void write(ByteWriter out) {
    out.writeLong(id);
    out.writeVarInt(endpoint);
    out.writeVarInt(ownerEpoch);
    out.writeOptional(latest, UploadBarrier::write);
  }
}
