package keystone.store.read;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.read.ReadSpec;
import keystone.model.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/**
 * What a cursor says of a read's earlier replies.
 *
 * <pre>
 * within = [position [stopped:byte bound:value]] [replies:byte]
 * </pre>
 *
 * <p>Only a stable scan has the last byte. Release 0.3.0 neither writes nor looks at the middle
 * part, and a read is right without it, so it needs no format level.
 *
 * @param position null at the start of a target
 * @param replies how many there have been, up to {@link #GROWING_REPLIES}
 * @param stopped whether the scan has stopped taking its {@link Shortcut}
 * @param bound a value or a key past which no row can make the scan's ordered limit
 */
record Resumption(
    @Nullable Position position, int replies, boolean stopped, @Nullable Object bound) {
  /** So many replies of a scan that may end early are each an eighth of the next. */
  static final int GROWING_REPLIES = 4;

  private static final int MAX_BOUND_BYTES = 8 << 10;
  private static final Position START = Position.atHash(0, 0, true);

  static Resumption decode(byte[] within, ReadSpec spec) {
    int end = within.length - (spec.isStableScan() && within.length > 0 ? 1 : 0);
    int replies = end < within.length ? within[end] : end > 0 ? GROWING_REPLIES : 0;
    if (end == 0) {
      return new Resumption(null, replies, false, null);
    }
    ByteReader in = new ByteReader(within, 0, end);
    Position position = Position.read(in);
    boolean hasMore = in.remaining() > 0;
    return new Resumption(
        position.equals(START) ? null : position,
        replies,
        hasMore && in.readBoolean(),
        hasMore ? ValueCodec.read(in) : null);
  }

  byte[] encode(ReadSpec spec) {
    ByteWriter out = new ByteWriter(64);
    if (spec.isScan() && spec.limit().isBounded()) {
      (position == null ? START : position).write(out);
      out.writeBoolean(stopped);
      int sizeBefore = out.size();
      ValueCodec.write(out, bound);
      if (out.size() - sizeBefore > MAX_BOUND_BYTES) {
        out.truncate(sizeBefore);
        ValueCodec.write(out, null);
      }
    } else if (position != null) {
      position.write(out);
    }
    if (spec.isStableScan()) {
      out.writeByte(Math.min(replies, GROWING_REPLIES));
    }
    return out.toArray();
  }
}
