package keystone.wire.history;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;
import keystone.wire.directory.CopyId;
import keystone.wire.storage.StorageTags;
import org.jspecify.annotations.Nullable;

/**
 * Gives a node the contents of a partition that has lost every copy (Q4). The node keeps them, and
 * uses them only once the directory has appointed it.
 *
 * @param process the one that may take it
 * @param epoch that of the lost placement
 */
public record RebuiltCopy(long id, long process, int partition, long epoch, byte[] manifest)
    implements Message {
  /** A copy that is on its node's disk. */
  public record Taken(int partition, long epoch, CopyId copy) {
    static Taken read(ByteReader in) {
      return new Taken(in.readVarInt(), in.readVarLong(), CopyId.read(in));
    }

    void write(ByteWriter out) {
      out.writeVarInt(partition);
      out.writeVarLong(epoch);
      copy.write(out);
    }
  }

  /** The answer, which is a refusal if it has no copy. */
  public record Reply(long id, @Nullable Taken taken) implements Message {
    @Override
    public int tag() {
      return StorageTags.REBUILT_COPY_REPLY;
    }

    public static Reply read(ByteReader in) {
      return new Reply(in.readLong(), in.readOptional(Taken::read));
    }

    @Override
    public void write(ByteWriter out) {
      out.writeLong(id);
      out.writeOptional(taken, Taken::write);
    }
  }

  @Override
  public int tag() {
    return StorageTags.REBUILT_COPY;
  }

  public static RebuiltCopy read(ByteReader in) {
    return new RebuiltCopy(
        in.readLong(), in.readLong(), in.readVarInt(), in.readVarLong(), in.readBytes());
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(id);
    out.writeLong(process);
    out.writeVarInt(partition);
    out.writeVarLong(epoch);
    out.writeBytes(manifest);
  }
}
