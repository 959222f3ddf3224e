package keystone.wire.locate;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;
import keystone.wire.storage.StorageTags;
import org.jspecify.annotations.Nullable;

/** Asks a locator which partitions may have any of these values of an index. It answers at once. */
public record Locate(long requestId, long process, int index, long[] fingerprints)
    implements Message {
  /** The answer, which has no locations if the node does not hold those values. */
  public record Reply(long requestId, @Nullable Locations locations) implements Message {

    public static Reply read(ByteReader in) {
      return new Reply(in.readVarLong(), in.readOptional(Locations::read));
    }

    @Override
    public int tag() {
      return StorageTags.LOCATE_REPLY;
    }

    @Override
    public void write(ByteWriter out) {
      out.writeVarLong(requestId);
      out.writeOptional(locations, Locations::write);
    }
  }

  /**
   * At least the partitions that have one of the values (N4).
   *
   * @param since it says nothing to a reader of an earlier version
   * @param through it says nothing of values that were written after this version
   */
  public record Locations(long since, long through, int[] partitions) {

    static Locations read(ByteReader in) {
      return new Locations(in.readVarLong(), in.readVarLong(), in.readIntArray());
    }

    void write(ByteWriter out) {
      out.writeVarLong(since);
      out.writeVarLong(through);
      out.writeIntArray(partitions);
    }
  }

  public static Locate read(ByteReader in) {
    return new Locate(in.readVarLong(), in.readLong(), in.readVarInt(), FingerprintLists.read(in));
  }

  @Override
  public int tag() {
    return StorageTags.LOCATE;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarLong(requestId);
    out.writeLong(process);
    out.writeVarInt(index);
    FingerprintLists.write(fingerprints, out);
  }
}
