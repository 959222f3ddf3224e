package keystone.store.read;

import keystone.model.read.Limit;

/**
 * The worst values of an ordered limit's column that are still wanted.
 *
 * @param seconds for datetimes, in whole seconds since 1970
 */
record Cutoff(long integer, long seconds) {
  static final Cutoff LEAST = new Cutoff(Long.MIN_VALUE, Long.MIN_VALUE);
  private static final Cutoff GREATEST = new Cutoff(Long.MAX_VALUE, Long.MAX_VALUE);

  /** Lets everything through. */
  static Cutoff none(Limit limit) {
    return limit.descending() ? LEAST : GREATEST;
  }

  /** Lets next to nothing through. */
  static Cutoff strictest(Limit limit) {
    return limit.descending() ? GREATEST : LEAST;
  }
}
