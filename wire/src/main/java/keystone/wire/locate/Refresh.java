package keystone.wire.locate;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;
import keystone.wire.storage.StorageTags;

/**
 * Has a locator gather the indexes in which it is behind (N3). A proxy repeats it until it is done.
 *
 * @param version the proxy's latest
 * @param imageVersion that of the routing and catalog at that version
 */
public record Refresh(long serial, long process, long version, long imageVersion, List<Wish> wishes)
    implements Message {
  /** An index, and the version through which its values should have been gathered. */
  public record Wish(int index, long through) {

    static Wish read(ByteReader in) {
      return new Wish(in.readVarInt(), in.readVarLong());
    }

    void write(ByteWriter out) {
      out.writeVarInt(index);
      out.writeVarLong(through);
    }
  }

  /** Says that a locator has nothing more to do for the request. */
  public record Done(long serial, int node) implements Message {

    public static Done read(ByteReader in) {
      return new Done(in.readVarLong(), in.readVarInt());
    }

    @Override
    public int tag() {
      return StorageTags.REFRESH_DONE;
    }

    @Override
    public void write(ByteWriter out) {
      out.writeVarLong(serial);
      out.writeVarInt(node);
    }
  }

  public static Refresh read(ByteReader in) {
    return new Refresh(
        in.readVarLong(),
        in.readLong(),
        in.readVarLong(),
        in.readVarLong(),
        in.readList(Wish::read));
  }

  @Override
  public int tag() {
    return StorageTags.REFRESH;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarLong(serial);
    out.writeLong(process);
    out.writeVarLong(version);
    out.writeVarLong(imageVersion);
    out.writeList(wishes, Wish::write);
  }
}
