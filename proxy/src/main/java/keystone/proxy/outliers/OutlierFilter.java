package keystone.proxy.outliers;

import keystone.model.catalog.CommonValue;
import keystone.wire.filters.FilterPoll;

/**
 * At least the vertices that lack an index's common value, at every version from the one that it
 * was built at to the newest that the process has heard of.
 *
 * <p>Any thread may call. Tests take no lock: bits are only ever set, and those of a version are
 * set before that version is handed to a reader.
 */
final class OutlierFilter {
  final CommonValue common;
  private final long capacity;
  private final BlockedBloomFilter hashes;
  private long count;
  private volatile long builtAt = Long.MAX_VALUE;
  private volatile boolean missedSome;

  OutlierFilter(CommonValue common, long capacity) {
    this.common = common;
    this.capacity = capacity;
    this.hashes = new BlockedBloomFilter(capacity);
  }

  synchronized void add(long[] outliers) {
    for (long hash : outliers) {
      hashes.add(hash);
    }
    count += outliers.length;
  }

  synchronized void addBits(int firstWord, byte[] copied) {
    hashes.addAll(firstWord, copied);
  }

  /** For reading only. */
  BlockedBloomFilter bits() {
    return hashes;
  }

  FilterPoll.Copy describe(long name, long through) {
    return new FilterPoll.Copy(name, capacity, count(), builtAt, through);
  }

  /** Says that it has all of a copy's bits. */
  synchronized void markLoaded(FilterPoll.Copy copy) {
    count += copy.count();
    markBuilt(copy.builtAt());
  }

  boolean mayContain(long hash) {
    return hashes.mayContain(hash);
  }

  void markBuilt(long version) {
    builtAt = version;
  }

  /** Says that a version is about to be handed out whose outliers it may lack. */
  void invalidate() {
    missedSome = true;
  }

  boolean isValid() {
    return !missedSome;
  }

  boolean holdsAt(long version) {
    return version >= builtAt && !missedSome;
  }

  /** How many hashes it has taken, repeats included. */
  synchronized long count() {
    return count;
  }

  /** It is still right then, but lets more and more vertices through. */
  boolean isOverfull() {
    return count() > capacity;
  }
}
