package keystone.proxy.commit;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The {@link ConflictKeys} of some reads, or of some writes. Beside the narrow ones it has those of
 * the whole labels and types that they lie in, which stand for them when they are too many.
 */
public final class KeySet {
  /** A megabyte. Most of a large batch's reads are dropped in the end, since it holds them. */
  private static final int MOST_KEPT = 1 << 16;

  final LongSet narrow = new LongOpenHashSet();
  final LongSet wide = new LongOpenHashSet(4);
  private boolean hasLostSome;

  public void add(long key) {
    if (narrow.size() < MOST_KEPT) {
      narrow.add(key);
    } else {
      hasLostSome = true;
    }
  }

  /** Every narrow key must lie within one that is added here. */
  public void addWide(long key) {
    wide.add(key);
  }

  /** A hash table is about half full. */
  public long sizeBytes() {
    return 2L * Long.BYTES * (narrow.size() + wide.size());
  }

  void addAll(KeySet other) {
    hasLostSome |= other.hasLostSome || narrow.size() + other.narrow.size() > MOST_KEPT;
    if (!hasLostSome) {
      narrow.addAll(other.narrow);
    }
    wide.addAll(other.wide);
  }

  /** Whether the narrow keys are all here, and no more than this. */
  boolean fits(int mostKeys) {
    return !hasLostSome && narrow.size() <= mostKeys;
  }
}
