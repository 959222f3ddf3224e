package keystone.wire.storage;

/**
 * Something that a request waited for on a storage node. A reply carries all of them in one {@code
 * long}, which is 0 if it waited for nothing, and which they make together by {@code |}.
 *
 * <p>Each has 12 bits of it, from the lowest up: milliseconds as an IEEE half-precision number
 * without its sign and its last three bits. That is exact to 1%, and reaches a minute.
 */
public enum NodeTime {
  /** The stall of the node's loop just before the request was read, for some of which it waited. */
  STALL(0),

  /** A read's wait for its team's turn. */
  QUEUE(1),
  /** A read's wait for the disk cache alone. */
  DISK(2),
  /** A read's wait for the bucket. */
  BUCKET(3),

  /** From a prepare's arrival until it was logged. Cold data makes that long. */
  CHECK(1),
  /** From then until it was on the primary's disk. */
  SYNC(2),
  /** From then until it was on a backup's too. */
  FIRST_BACKUP(3),
  /** From then until every copy had it. */
  SLOWER_BACKUP(4);

  private static final int BITS = 12;
  private static final int DROPPED_BITS = 3;
  private static final float MOST_MILLIS = 60_000;

  private final int shift;

  NodeTime(int place) {
    shift = BITS * place;
  }

  public long of(long nanos) {
    if (nanos <= 0) {
      return 0;
    }
    short half = Float.floatToFloat16(Math.min((float) nanos / 1e6f, MOST_MILLIS));
    return (long) (half >> DROPPED_BITS) << shift;
  }

  public long nanosIn(long times) {
    long bits = (times >>> shift) & ((1 << BITS) - 1);
    return (long) (1e6f * Float.float16ToFloat((short) (bits << DROPPED_BITS)));
  }
}
