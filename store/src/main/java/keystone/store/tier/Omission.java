package keystone.store.tier;

/**
 * The lists that a <em>partly resident</em> segment leaves to the cache and the disk. It keeps all
 * its vertices' rows, and none of its pages.
 *
 * @param lists a {@link keystone.store.segment.ListMask}
 * @param freedShare what they are expected to take of a whole segment's memory
 */
record Omission(long lists, double freedShare) {
  static final Omission NONE = new Omission(0, 0);

  boolean isNone() {
    return lists == 0;
  }
}
