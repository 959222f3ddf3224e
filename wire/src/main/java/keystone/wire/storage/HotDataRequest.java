package keystone.wire.storage;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/**
 * Asks a primary what is being read of some partitions, for a node that may take their reads (P8d).
 * From level 3.
 *
 * @param from 0, or the last reply's {@code next}
 * @param whole false for only what has become hotter since it was last asked for
 * @param withBlocks whether to tell of its disk cache too
 */
public record HotDataRequest(
    long id, List<Integer> partitions, int from, boolean whole, boolean withBlocks)
    implements Message {

  /**
   * One step of a sweep through the primary's cache.
   *
   * @param next 0 after the last
   * @param data as the store encodes it
   */
  public record Reply(long id, int next, byte[] data) implements Message {
    public static Reply read(ByteReader in) {
      return new Reply(in.readVarLong(), in.readVarInt(), in.readBytes());
    }

    @Override
    public int tag() {
      return StorageTags.HOT_DATA_REPLY;
    }

    @Override
    public void write(ByteWriter out) {
      out.writeVarLong(id);
      out.writeVarInt(next);
      out.writeBytes(data);
    }
  }

  public static HotDataRequest read(ByteReader in) {
    return new HotDataRequest(
        in.readVarLong(),
        in.readList(ByteReader::readVarInt),
        in.readVarInt(),
        in.readBoolean(),
        in.readBoolean());
  }

  @Override
  public int tag() {
    return StorageTags.HOT_DATA;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarLong(id);
    out.writeList(partitions, (partition, to) -> to.writeVarInt(partition));
    out.writeVarInt(from);
    out.writeBoolean(whole);
    out.writeBoolean(withBlocks);
  }
}
