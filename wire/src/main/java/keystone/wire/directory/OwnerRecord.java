package keystone.wire.directory;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Address;

/**
 * The directory's record of who owns the bucket (B1). The bucket's markers are copies, which follow
 * it.
 *
 * @param ownerEpoch how often an operator has handed the bucket over
 * @param serial 0 until the cluster has a bucket, and then one more with each renewal
 * @param token random, and new with each renewal. It tells apart copies of one cluster
 * @param holder the directory's members when the owner record was last theirs
 * @param members the directory's members now
 */
public record OwnerRecord(
    int ownerEpoch, long serial, long token, List<Address> holder, List<Address> members) {
  public static final OwnerRecord NONE = new OwnerRecord(0, 0, 0, List.of(), List.of());

  /** Whether the directory runs at other addresses than the holder, which may still run too. */
  public boolean isDisplaced() {
    return !holder.equals(members);
  }

  /** Two directories cannot both run if most of their addresses are the same (B4). */
  public OwnerRecord locatedAt(List<Address> now) {
    boolean same =
        holder.isEmpty() || 2 * holder.stream().filter(now::contains).count() > holder.size();
    return new OwnerRecord(ownerEpoch, serial, token, same ? now : holder, now);
  }

  /**
   * The next owner record, or this one if the renewal is late or the owner record is not this
   * directory's.
   */
  public OwnerRecord renewed(long afterSerial, long newToken) {
    return afterSerial != serial || isDisplaced()
        ? this
        : new OwnerRecord(ownerEpoch, serial + 1, newToken, holder, members);
  }

  /** The owner record of a later owner epoch, or this one if that has begun already. */
  public OwnerRecord takenOver(int newOwnerEpoch, long newToken) {
    return newOwnerEpoch <= ownerEpoch
        ? this
        : new OwnerRecord(newOwnerEpoch, serial + 1, newToken, members, members);
  }

  public static OwnerRecord read(ByteReader in) {
    return new OwnerRecord(
        in.readVarInt(),
        in.readVarLong(),
        in.readLong(),
        in.readList(Address::read),
        in.readList(Address::read));
  }

  public void write(ByteWriter out) {
    out.writeVarInt(ownerEpoch);
    out.writeVarLong(serial);
    out.writeLong(token);
    out.writeList(holder, Address::write);
    out.writeList(members, Address::write);
  }
}
