package keystone.wire.directory;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Fingerprints;
import keystone.model.catalog.Index;
import keystone.model.change.Change;
import org.jspecify.annotations.Nullable;

/**
 * Lists the values that a transaction gives selective indexes (N5). Each is one number: its
 * fingerprint, below its partition.
 */
public final class WrittenValues {
  /** A transaction lists at most this many in all, which bounds the directory's entries. */
  public static final int MAX_LISTED = 16_384;

  private WrittenValues() {}

  /** Those of a transaction that was planned under this catalog, from its changes by partition. */
  public static List<Listing> madeBy(Map<Integer, List<Change>> shares, Catalog catalog) {
    List<Listing> made = new ArrayList<>(0);
    int room = MAX_LISTED;
    long written = tokenMask(shares.values());
    for (Index index : catalog.indexes()) {
      boolean concerned = index.selective() && (written & 1L << index.labelOrType()) != 0;
      Listing listing = concerned ? madeBy(shares, index, room) : null;
      if (listing != null) {
        made.add(listing);
        room = Math.max(0, room - listing.weight());
      }
    }
    return made;
  }

  public static long fingerprintOf(long value) {
    return value & Fingerprints.MAX_PARTIAL;
  }

  public static int partitionOf(long value) {
    return (int) (value >>> (Fingerprints.BITS + 1));
  }

  /**
   * A bit for each label and type that the changes may write, so that most indexes cost nothing.
   */
  private static long tokenMask(Collection<List<Change>> shares) {
    long mask = 0;
    for (List<Change> share : shares) {
      for (Change change : share) {
        mask |=
            change instanceof Change.AttachSegment
                ? -1
                : 1L
                    << (change instanceof Change.EdgeChange half
                        ? half.type()
                        : change.vertex().label());
      }
    }
    return mask;
  }

  private static @Nullable Listing madeBy(
      Map<Integer, List<Change>> shares, Index index, int room) {
    List<Long> values = new ArrayList<>(0);
    for (Map.Entry<Integer, List<Change>> share : shares.entrySet()) {
      long partition = (long) share.getKey() << (Fingerprints.BITS + 1);
      LongConsumer list = fingerprint -> values.add(partition | fingerprint);
      for (Change change : share.getValue()) {
        Fingerprints.ofChange(index, change, list);
        if (change instanceof Change.AttachSegment || values.size() > room) {
          return Listing.unlisted(index.id());
        }
      }
    }
    return values.isEmpty()
        ? null
        : new Listing(index.id(), values.stream().mapToLong(Long::longValue).toArray());
  }
}
