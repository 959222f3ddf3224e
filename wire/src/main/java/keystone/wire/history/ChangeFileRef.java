package keystone.wire.history;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Names an object of the archive that holds transactions. Only those that committed after one
 * version and by another count.
 *
 * @param firstPartition it has none of a partition before this, or after the last
 */
public record ChangeFileRef(
    String name, int sizeBytes, int firstPartition, int lastPartition, long after, long through) {
  /** Whether any of its versions is in that range. */
  public boolean overlaps(long otherAfter, long otherThrough) {
    return Math.max(after, otherAfter) < Math.min(through, otherThrough);
  }

  public boolean covers(long version) {
    return version > after && version <= through;
  }

  public ChangeFileRef within(long otherAfter, long otherThrough) {
    return new ChangeFileRef(
        name,
        sizeBytes,
        firstPartition,
        lastPartition,
        Math.max(after, otherAfter),
        Math.min(through, otherThrough));
  }

  public static ChangeFileRef read(ByteReader in) {
    return new ChangeFileRef(
        in.readString(),
        in.readVarInt(),
        in.readVarInt(),
        in.readVarInt(),
        in.readVarLong(),
        in.readVarLong());
  }

  public void write(ByteWriter out) {
    out.writeString(name);
    out.writeVarInt(sizeBytes);
    out.writeVarInt(firstPartition);
    out.writeVarInt(lastPartition);
    out.writeVarLong(after);
    out.writeVarLong(through);
  }
}
