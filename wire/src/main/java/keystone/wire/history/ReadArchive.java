package keystone.wire.history;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;
import keystone.wire.storage.StorageTags;

/** Asks any node for part of an object of the archive, since proxies cannot reach the bucket. */
public record ReadArchive(
    long id, int team, int timeoutMillis, String name, int offset, int sizeBytes)
    implements Message {
  /** The answer. It has bytes only if the work is done. */
  public record Reply(long id, ShardOrder.Status status, byte[] bytes) implements Message {
    @Override
    public int tag() {
      return StorageTags.ARCHIVE_REPLY;
    }

    public static Reply read(ByteReader in) {
      return new Reply(in.readLong(), in.readEnum(ShardOrder.Status.values()), in.readBytes());
    }

    @Override
    public void write(ByteWriter out) {
      out.writeLong(id);
      out.writeEnum(status);
      out.writeBytes(bytes);
    }
  }

  @Override
  public int tag() {
    return StorageTags.READ_ARCHIVE;
  }

  public static ReadArchive read(ByteReader in) {
    return new ReadArchive(
        in.readLong(),
        in.readVarInt(),
        in.readVarInt(),
        in.readString(),
        in.readVarInt(),
        in.readVarInt());
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(id);
    out.writeVarInt(team);
    out.writeVarInt(timeoutMillis);
    out.writeString(name);
    out.writeVarInt(offset);
    out.writeVarInt(sizeBytes);
  }
}
