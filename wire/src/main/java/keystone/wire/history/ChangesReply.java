package keystone.wire.history;

import java.util.List;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;
import keystone.wire.storage.StorageTags;

/**
 * Answers {@link ReadChanges}.
 *
 * @param working the real answer is still to come
 * @param chunks for as many of the first cursors as fit. None is a refusal (R2)
 */
public record ChangesReply(long id, boolean working, List<Chunk> chunks) implements Message {
  /**
   * A partition's changes from its cursor through a version, which may fall short of that asked
   * for.
   *
   * @param pending the transactions that it skipped, and that may have committed by then (R3)
   * @param spills hold the changes that have left the log, and feed records that were too many to
   *     send
   * @param commits the rest, as a section of a change file holds them
   * @param feedRecords those of the commits, likewise
   */
  public record Chunk(
      long through,
      List<TransactionId> pending,
      List<ChangeFileRef> spills,
      byte[] commits,
      byte[] feedRecords) {}

  @Override
  public int tag() {
    return StorageTags.CHANGES_REPLY;
  }

  public static ChangesReply read(ByteReader in) {
    return new ChangesReply(
        in.readLong(),
        in.readBoolean(),
        in.readList(from ->
            new Chunk(
                from.readVarLong(),
                from.readList(TransactionId::read),
                from.readList(ChangeFileRef::read),
                from.readBytes(),
                from.readBytes())));
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(id);
    out.writeBoolean(working);
    out.writeList(
        chunks,
        (chunk, to) -> {
          to.writeVarLong(chunk.through);
          to.writeList(chunk.pending, TransactionId::write);
          to.writeList(chunk.spills, ChangeFileRef::write);
          to.writeBytes(chunk.commits);
          to.writeBytes(chunk.feedRecords);
        });
  }
}
