package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Which member of which directory has answered. A proxy counts these and not its addresses, which
 * may leave members out, name one twice, or lead to another cluster (T4).
 *
 * @param clusterId 0 if the member does not know it yet
 * @param position from 0
 */
public record Seat(long clusterId, int position, int members) {
  /** How many other members make a quorum with this one. */
  public int othersNeeded() {
    return members / 2;
  }

  public boolean isFellowOf(Seat other) {
    return clusterId == other.clusterId && members == other.members && position != other.position;
  }

  public static Seat read(ByteReader in) {
    return new Seat(in.readLong(), in.readVarInt(), in.readVarInt());
  }

  public void write(ByteWriter out) {
    out.writeLong(clusterId);
    out.writeVarInt(position);
    out.writeVarInt(members);
  }
}
