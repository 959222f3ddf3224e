package keystone.wire.history;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.wire.Message;
import keystone.wire.storage.StorageTags;
import org.jspecify.annotations.Nullable;

/**
 * Asks any node for part of an object of the archive, since proxies cannot reach the bucket.
 *
 * @param described from {@link Level#THIRD} on, a checkpoint in place of the object. The answer is
 *     one byte, the format level of its description
 */
public record ReadArchive(
    long id,
    int team,
    int timeoutMillis,
    String name,
    int offset,
    int sizeBytes,
    @Nullable Described described)
    implements Message {
  /** One of a cluster's checkpoints. */
  public record Described(long clusterId, Checkpoint checkpoint) {
    private static Described read(ByteReader in) {
      return new Described(in.readLong(), Checkpoint.read(in));
    }

    private void write(ByteWriter out) {
      out.writeLong(clusterId);
      checkpoint.write(out);
    }
  }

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
        in.readVarInt(),
        in.has(Level.THIRD) ? in.readOptional(Described::read) : null);
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(id);
    out.writeVarInt(team);
    out.writeVarInt(timeoutMillis);
    out.writeString(name);
    out.writeVarInt(offset);
    out.writeVarInt(sizeBytes);
    if (out.has(Level.THIRD)) {
      out.writeOptional(described, Described::write);
    }
  }
}
