package keystone.store.read;

/**
 * How much one reply may take. The limits are soft: a reply ends after the step that passes one.
 *
 * @param rows rows in a reply
 * @param examinedRows stored rows looked at, so that no reply holds its thread for long
 * @param fetchBytes bytes asked of the blob store in one round
 * @param replyBytes what a reply's rows take, decoded or on the wire
 * @param coldLookups a {@link Shortcut}'s least allowance
 */
public record ReadLimits(
    int rows, long examinedRows, long fetchBytes, long replyBytes, long coldLookups) {
  public static final ReadLimits DEFAULT = new ReadLimits(16_384, 1 << 21, 8 << 20);

  /** Fetched bytes are dropped with the reply, so a read that has some is let use more of them. */
  static final int COLD_FACTOR = 8;

  private static final int SHARED_REPLY_DIVISOR = 8;

  /** For a thread that other teams wait for. A step cannot be cut short, so it must be small. */
  ReadLimits besideOthers() {
    return new ReadLimits(
        rows,
        examinedRows,
        fetchBytes,
        Math.ceilDiv(replyBytes, SHARED_REPLY_DIVISOR),
        coldLookups);
  }

  /** For the thread and the connection that writes need too. The rest is asked for elsewhere. */
  ReadLimits besideWrites() {
    return new ReadLimits(
        Math.ceilDiv(rows, 4),
        Math.ceilDiv(examinedRows, 16),
        Math.ceilDiv(fetchBytes, SHARED_REPLY_DIVISOR),
        Math.ceilDiv(replyBytes, SHARED_REPLY_DIVISOR),
        coldLookups);
  }

  /** Allows a reply 512 bytes for each of its rows, and a shortcut one round of blocks. */
  public ReadLimits(int rows, long examinedRows, long fetchBytes) {
    this(rows, examinedRows, fetchBytes, 512L * rows, Math.max(4, fetchBytes >> 12));
  }
}
