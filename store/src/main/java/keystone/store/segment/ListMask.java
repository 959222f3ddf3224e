package keystone.store.segment;

/**
 * A set of {@link ListTag}s, as the bits of a long. A list and its tombstones have the same bit,
 * and so do types that are 32 apart.
 */
public final class ListMask {
  public static final long ROWS = 1;
  public static final long OUTGOING = 0xAAAAAAAAAAAAAAAAL;
  public static final long INCOMING = ~OUTGOING;

  private ListMask() {}

  /** Takes a tag, or {@link ListTag#ALL}. */
  public static long of(int tag) {
    return tag == ListTag.ALL ? -1 : 1L << (tag >>> 1);
  }
}
