package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The leader's word to one process, that it is to write an endpoint's next {@link Seal} (B8).
 *
 * @param id random, so that no seal which was written before this order can pass for its result
 * @param latest the seal that the bucket must hold, unless this tenure has had none
 */
public record SealOrder(long id, int endpoint, int tenure, @Nullable Seal latest) {
  /** One attempt at it. */
  public Seal next(long nonce) {
    return new Seal(endpoint, tenure, latest == null ? 1 : latest.number() + 1, nonce);
  }

  static SealOrder read(ByteReader in) {
    return new SealOrder(
        in.readLong(), in.readVarInt(), in.readVarInt(), in.readOptional(Seal::read));
  }

  void write(ByteWriter out) {
    out.writeLong(id);
    out.writeVarInt(endpoint);
    out.writeVarInt(tenure);
    out.writeOptional(latest, Seal::write);
  }
}
