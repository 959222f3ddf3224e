package keystone.wire.directory;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.Message;

/**
 * The leader's state. For a tick of work it follows a quorum round that began after the tick
 * arrived and holds its work. For a version it is usually sent at once, and counts only with {@link
 * TermReply}s (T4).
 *
 * @param term the one in which the sender leads
 * @param confirmed whether it follows such a round
 * @param slowProxies the sessions of those to which drivers should send no work (P17)
 * @param delta for {@link ImageDelta#decode}
 * @param results those of the session's commands numbered from {@code firstResult}
 * @param decisions an expired session gets only its own
 */
public record TickReply(
    long nonce,
    long number,
    long term,
    Seat seat,
    boolean confirmed,
    long session,
    Standing standing,
    Mark mark,
    ClusterTime time,
    WorkDeadline deadline,
    List<Long> slowProxies,
    byte[] delta,
    long firstResult,
    List<CommandResult> results,
    DecisionUpdate decisions,
    RecentListings outliers,
    RecentListings values)
    implements Message {
  public static final int TAG = 2;

  /** What has become of the session. */
  public enum Standing {
    LIVE,
    /** It commits nothing more, and the reply holds all of its unfinished decisions. */
    EXPIRED,
    /** It expired so long ago that its decisions are gone. */
    FORGOTTEN
  }

  public long version() {
    return mark.version();
  }

  @Override
  public int tag() {
    return TAG;
  }

  public static TickReply read(ByteReader in) {
    return new TickReply(
        in.readLong(),
        in.readVarLong(),
        in.readVarLong(),
        Seat.read(in),
        in.readBoolean(),
        in.readVarLong(),
        in.readEnum(Standing.values()),
        Mark.read(in),
        ClusterTime.read(in),
        WorkDeadline.read(in),
        in.readList(ByteReader::readVarLong),
        in.readBytes(),
        in.readVarLong(),
        in.readList(CommandResult::read),
        DecisionUpdate.read(in),
        RecentListings.read(in),
        RecentListings.read(in));
  }

  @Override
  public void write(ByteWriter out) {
    out.writeLong(nonce);
    out.writeVarLong(number);
    out.writeVarLong(term);
    seat.write(out);
    out.writeBoolean(confirmed);
    out.writeVarLong(session);
    out.writeEnum(standing);
    mark.write(out);
    time.write(out);
    deadline.write(out);
    out.writeList(slowProxies, (slow, to) -> to.writeVarLong(slow));
    out.writeBytes(delta);
    out.writeVarLong(firstResult);
    out.writeList(results, CommandResult::write);
    decisions.write(out);
    outliers.write(out);
    values.write(out);
  }
}
