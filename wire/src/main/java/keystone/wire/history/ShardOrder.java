package keystone.wire.history;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.directory.Decisions;
import keystone.wire.storage.StorageTags;

/**
 * Has a node archive one shard of an epoch (A3).
 *
 * @param process the one that may obey
 * @param ownerEpoch the bucket's, at the epoch's end
 * @param decisions those that were unfinished there
 * @param ends those of the catalog there
 */
public record ShardOrder(
    long id,
    long process,
    int ownerEpoch,
    long after,
    long through,
    Decisions decisions,
    EndProperties ends,
    List<Source> sources)
    implements Message {
  /** A node's process, and the copies to read from it. They were in sync at the epoch's end. */
  public record Source(Address address, long process, List<ReadChanges.Cursor> cursors) {}

  /** How the work stands. */
  public enum Status {
    WORKING,
    DONE,
    FAILED
  }

  /**
   * The answer.
   *
   * @param files in an order in which each partition's versions rise
   */
  public record Reply(long id, Status status, List<ChangeFileRef> files) implements Message {
    @Override
    public int tag() {
      return StorageTags.SHARD_REPLY;
    }

    public static Reply read(ByteReader in) {
      return new Reply(
          in.readLong(), in.readEnum(Status.values()), in.readList(ChangeFileRef::read));
    }

    @Override
    public void write(ByteWriter out) {
      out.writeLong(id);
      out.writeEnum(status);
      out.writeList(files, ChangeFileRef::write);
    }
  }

  @Override
  public int tag() {
    return StorageTags.SHARD_ORDER;
  }

  public static ShardOrder read(ByteReader in) {
    return new ShardOrder(
        in.readLong(),
        in.readLong(),
        in.readVarInt(),
        in.readVarLong(),
        in.readVarLong(),
        Decisions.read(in),
        EndProperties.read(in),
        in.readList(from ->
            new Source(
                Address.read(from), from.readLong(), from.readList(ReadChanges.Cursor::read))));
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(id);
    out.writeLong(process);
    out.writeVarInt(ownerEpoch);
    out.writeVarLong(after);
    out.writeVarLong(through);
    decisions.write(out);
    ends.write(out);
    out.writeList(
        sources,
        (source, to) -> {
          source.address.write(to);
          to.writeLong(source.process);
          to.writeList(source.cursors, ReadChanges.Cursor::write);
        });
  }
}
