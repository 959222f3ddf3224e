package keystone.wire.storage;

import java.util.List;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.wire.Message;
import keystone.wire.directory.LogPosition;

/**
 * Answers a {@link Prepare}. A refusal speaks only of this delivery: an earlier or later duplicate
 * may be logged, so a proxy that gives up still sends the abort.
 *
 * @param part the number of the {@link Prepare.Part} that is answered
 * @param coldReads how many pieces the node had to fetch to check the read-set entries
 * @param positions of a prepared one: where its replicas' logs have reached (P7)
 * @param nodeTimes its {@link NodeTime}s, from {@link Level#THIRD} on
 */
public record PrepareReply(
    int partition,
    TransactionId id,
    int part,
    Status status,
    int coldReads,
    List<LogPosition> positions,
    long nodeTimes)
    implements Message {
  private static final Status[] STATUSES = Status.values();

  /** What became of the prepare. */
  public enum Status {
    /** It is on the disk of every in-sync replica. */
    PREPARED,
    /** Another transaction is in the way. Run again, under a new id and a new snapshot. */
    CONFLICT,
    /** The partition has been flushed past the snapshot. Run again, as for a conflict. */
    TOO_OLD,
    /** This node is not the primary, or not yet. Send again, by the latest placement. */
    NOT_PRIMARY,
    /** The partition is busy, or its log is at its bound. Send again later, or give up. */
    OVERLOADED,
    /** The team has no {@link Room} left. The same, but first abort any earlier parts. */
    NO_ROOM,
    /** It is larger than {@link Prepare#MAX_BYTES}. */
    TOO_LARGE,
    /** It would take a row past {@link keystone.model.value.RowLimit}. Give up. */
    ROW_TOO_LARGE,
    /** Its transaction would take most of the node's room for unflushed data. Give up. */
    FILLS_NODE,
    /**
     * A read-set entry is false, or could not be checked. Run again at a version that is up to
     * date.
     */
    UNCONFIRMED,
    /** A change is one of the {@link keystone.model.change.Misfits}. Give up. */
    MISFIT,
    /** The partition has one copy, as an earlier release allowed. Give up until it has more. */
    LONE_COPY,
    /** As {@link #NO_ROOM}, and flushes are not getting through, so the wait would be long. */
    NO_ROOM_SOON
  }

  public PrepareReply(
      Prepare answered, Status status, int coldReads, List<LogPosition> positions, long nodeTimes) {
    this(
        answered.partition(),
        answered.id(),
        answered.part().number(),
        status,
        coldReads,
        positions,
        nodeTimes);
  }

  public static PrepareReply read(ByteReader in) {
    return new PrepareReply(
        in.readVarInt(),
        TransactionId.read(in),
        in.readVarInt(),
        in.readEnum(STATUSES),
        in.readVarInt(),
        in.readList(LogPosition::read),
        in.has(Level.THIRD) ? in.readVarLong() : 0);
  }

  @Override
  public int tag() {
    return StorageTags.PREPARE_REPLY;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarInt(partition);
    id.write(out);
    out.writeVarInt(part);
    out.writeEnum(status);
    out.writeVarInt(coldReads);
    out.writeList(positions, LogPosition::write);
    if (out.has(Level.THIRD)) {
      out.writeVarLong(nodeTimes);
    }
  }
}
