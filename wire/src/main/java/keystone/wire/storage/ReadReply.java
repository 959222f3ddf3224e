package keystone.wire.storage;

import java.util.List;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.model.read.Rows;
import keystone.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * One chunk of the answer to a {@link Read}. It covers the targets from the request's cursor to
 * {@code next}, and each of those is either answered or refused.
 *
 * @param rows groups name rows of the request's input
 * @param unchangedSince the rows would be the same at any version from this one to the request's
 * @param pending undecided transactions that touch what was read, and that had no verdict. The
 *     chunk stands only if none of them committed at or before the version
 * @param refused targets that have no rows in this chunk because this node cannot answer for them
 * @param next where the next chunk starts, or null if this is the last
 * @param resident whether the node keeps all its data in memory, so that no replica is a better one
 *     to ask than another
 * @param coldReads how many pieces the node had to fetch from its disk cache or the blob store
 * @param workMicros how long the node worked on it
 * @param nodeTimes its {@link NodeTime}s, from {@link Level#THIRD} on
 */
public record ReadReply(
    long requestId,
    Rows rows,
    long unchangedSince,
    List<TransactionId> pending,
    List<Refusal> refused,
    @Nullable ReadCursor next,
    boolean resident,
    int coldReads,
    int workMicros,
    long nodeTimes)
    implements Message {
  /** A reply whose work has not been timed. */
  public ReadReply(
      long requestId,
      Rows rows,
      long unchangedSince,
      List<TransactionId> pending,
      List<Refusal> refused,
      @Nullable ReadCursor next,
      boolean resident,
      int coldReads) {
    this(requestId, rows, unchangedSince, pending, refused, next, resident, coldReads, 0, 0);
  }

  /** The reply of a node that keeps all its data in memory, about data that has never changed. */
  public ReadReply(
      long requestId,
      Rows rows,
      List<TransactionId> pending,
      List<Refusal> refused,
      @Nullable ReadCursor next) {
    this(requestId, rows, 0, pending, refused, next, true, 0);
  }

  /** Why a target was not answered. */
  public enum Reason {
    /** The node does not hold that copy id. Ask another replica. */
    WRONG_COPY,
    /** The replica has been flushed past the version. Another may not have been yet. */
    TOO_OLD,

    /** An object is missing or corrupt, or the blob store failed. Ask another replica. */
    UNAVAILABLE,
    /** It could not be answered in time. Ask another replica, or give up as retryable. */
    OVERLOADED,
    /** The request is larger than this node has the memory for. Asking again will not help. */
    TOO_LARGE,
    /** The read met an error, which the node has logged. Another replica may not. */
    FAILED
  }

  /** One target that was not answered. */
  public record Refusal(int target, Reason reason) {
    private static final Reason[] REASONS = Reason.values();

    static Refusal read(ByteReader in) {
      return new Refusal(in.readVarInt(), in.readEnum(REASONS));
    }

    void write(ByteWriter out) {
      out.writeVarInt(target);
      out.writeEnum(reason);
    }
  }

  public static ReadReply read(ByteReader in) {
    return read(in.readVarLong(), in);
  }

  /** Reads the rest, after a caller has read the request id to see whether it still cares. */
  public static ReadReply read(long requestId, ByteReader in) {
    return new ReadReply(
        requestId,
        Rows.read(in),
        in.readVarLong(),
        in.readList(TransactionId::read),
        in.readList(Refusal::read),
        in.readOptional(ReadCursor::read),
        in.readBoolean(),
        in.readVarInt(),
        in.readVarInt(),
        in.has(Level.THIRD) ? in.readVarLong() : 0);
  }

  public ReadReply timed(long workNanos, long times) {
    int micros = Math.clamp(workNanos / 1000, 0, Integer.MAX_VALUE);
    return new ReadReply(
        requestId,
        rows,
        unchangedSince,
        pending,
        refused,
        next,
        resident,
        coldReads,
        micros,
        times);
  }

  @Override
  public int tag() {
    return StorageTags.READ_REPLY;
  }

  @Override
  public void write(ByteWriter out) {
    out.writeVarLong(requestId);
    rows.write(out);
    out.writeVarLong(unchangedSince);
    out.writeList(pending, TransactionId::write);
    out.writeList(refused, Refusal::write);
    out.writeOptional(next, ReadCursor::write);
    out.writeBoolean(resident);
    out.writeVarInt(coldReads);
    out.writeVarInt(workMicros);
    if (out.has(Level.THIRD)) {
      out.writeVarLong(nodeTimes);
    }
  }
}
