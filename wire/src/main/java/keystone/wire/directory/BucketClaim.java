package keystone.wire.directory;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Address;

/**
 * The directory's half of the cluster's claim to its bucket (B1). The other half is a marker in the
 * bucket, which follows it.
 *
 * @param tenure how often an operator has handed the bucket over
 * @param serial 0 until the cluster has a bucket, and then one more with each renewal
 * @param token random, and new with each renewal. It tells apart copies of one cluster
 * @param holder the directory's members when the claim was last theirs
 * @param members the directory's members now
 */
public record BucketClaim(
    int tenure, long serial, long token, List<Address> holder, List<Address> members) {
  public static final BucketClaim NONE = new BucketClaim(0, 0, 0, List.of(), List.of());

  /** Whether the directory runs at other addresses than the holder, which may still run too. */
  public boolean isDisplaced() {
    return !holder.equals(members);
  }

  /** Two directories cannot both run if most of their addresses are the same (B4). */
  public BucketClaim locatedAt(List<Address> now) {
    boolean same =
        holder.isEmpty() || 2 * holder.stream().filter(now::contains).count() > holder.size();
    return new BucketClaim(tenure, serial, token, same ? now : holder, now);
  }

  /** The next claim, or this one if the renewal is late or the claim is not this directory's. */
  public BucketClaim renewed(long afterSerial, long newToken) {
    return afterSerial != serial || isDisplaced()
        ? this
        : new BucketClaim(tenure, serial + 1, newToken, holder, members);
  }

  /** The claim of a later tenure, or this one if that has begun already. */
  public BucketClaim takenOver(int newTenure, long newToken) {
    return newTenure <= tenure
        ? this
        : new BucketClaim(newTenure, serial + 1, newToken, members, members);
  }

  public static BucketClaim read(ByteReader in) {
    return new BucketClaim(
        in.readVarInt(),
        in.readVarLong(),
        in.readLong(),
        in.readList(Address::read),
        in.readList(Address::read));
  }

  public void write(ByteWriter out) {
    out.writeVarInt(tenure);
    out.writeVarLong(serial);
    out.writeLong(token);
    out.writeList(holder, Address::write);
    out.writeList(members, Address::write);
  }
}
