package keystone.store.manifest;

import org.jspecify.annotations.Nullable;

/** A range of vertex hashes, compared unsigned, ends included. */
public record HashRange(long from, long to) {
  public static final long LAST_HASH = -1;
  public static final HashRange ALL = new HashRange(0, LAST_HASH);

  public boolean contains(long hash) {
    return Long.compareUnsigned(hash - from, to - from) <= 0;
  }

  public boolean isLast() {
    return to == LAST_HASH;
  }

  /** The hashes that are in both, or null if there is none. */
  public @Nullable HashRange and(HashRange other) {
    long first = Long.compareUnsigned(from, other.from) > 0 ? from : other.from;
    long last = Long.compareUnsigned(to, other.to) < 0 ? to : other.to;
    return Long.compareUnsigned(first, last) <= 0 ? new HashRange(first, last) : null;
  }

  /** Its hashes from one on, or null if there is none. */
  public @Nullable HashRange startingAt(long hash) {
    return and(new HashRange(hash, LAST_HASH));
  }

  /** Its hashes below one, or null if there is none. */
  public @Nullable HashRange below(long hash) {
    return hash == 0 ? null : and(new HashRange(0, hash - 1));
  }
}
