package keystone.directory.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import keystone.model.io.ByteWriter;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.WorkDeadline;

/**
 * Takes a large command to one leader, a piece at a time, so that a slow link neither silences the
 * session nor makes the command miss its deadline (W17).
 */
final class Upload {
  /** A quarter of a second at half a megabit. */
  static final int FIRST_PIECE_BYTES = 16 << 10;

  /** Up to this size a command first goes whole, so that a lock takes no more round trips. */
  static final int ONCE_WHOLE_BYTES = 64 << 10;

  /** A piece that is answered sooner is followed by one of twice its size. */
  private static final long QUICK_NANOS = MILLISECONDS.toNanos(100);

  private static final long UNSENT = Long.MAX_VALUE;

  private final byte[] encoded;
  private int offset;
  private int pieceBytes = FIRST_PIECE_BYTES;

  /** The first that carried the present piece. */
  private long sentInTick = UNSENT;

  private long sentAtNanos;

  Upload(SessionCommand command, int level) {
    ByteWriter out = new ByteWriter();
    out.writeLevel(level);
    command.write(out);
    encoded = out.toArray();
  }

  boolean isDone() {
    return offset == encoded.length;
  }

  void restart() {
    offset = 0;
    pieceBytes = FIRST_PIECE_BYTES;
    sentInTick = UNSENT;
  }

  SessionCommand standIn() {
    return new SessionCommand.Uploaded(encoded.length);
  }

  /** While an earlier copy may be on its way, this only asks whether that has arrived. */
  SessionCommand.Piece piece(long number, long tick, boolean mayBeOnItsWay, long nowNanos) {
    if (sentInTick != UNSENT && mayBeOnItsWay && nowNanos - sentAtNanos < WorkDeadline.LIFE_NANOS) {
      return new SessionCommand.Piece(number, end(), new byte[0]);
    }
    sentInTick = Math.min(sentInTick, tick);
    sentAtNanos = nowNanos;
    return new SessionCommand.Piece(number, offset, Arrays.copyOfRange(encoded, offset, end()));
  }

  /** Takes the reply to a tick, and returns whether that shows a piece to have arrived. */
  boolean answered(long tick, long nowNanos) {
    if (tick < sentInTick) {
      return false;
    }
    offset = end();
    sentInTick = UNSENT;
    pieceBytes *= nowNanos - sentAtNanos < QUICK_NANOS ? 2 : 1;
    return true;
  }

  private int end() {
    return Math.min(encoded.length, offset + pieceBytes);
  }
}
