package keystone.wire.directory;

import java.util.ArrayList;
import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CommonValue;
import keystone.model.catalog.Index;
import keystone.model.change.Change;
import org.jspecify.annotations.Nullable;

/** Lists, by their hashes, the vertices that may have lost an index's {@link CommonValue} (R11). */
public final class Outliers {
  /** A transaction lists at most this many for an index, which bounds the directory's entries. */
  public static final int MAX_LISTED = 4096;

  private Outliers() {}

  /** Those that a transaction makes, if it was planned under this catalog. */
  public static List<Listing> madeBy(Iterable<List<Change>> shares, Catalog catalog) {
    List<Listing> made = new ArrayList<>(0);
    for (Index index : catalog.indexes()) {
      CommonValue common = index.common();
      Listing outliers = common == null ? null : madeBy(shares, index, common);
      if (outliers != null) {
        made.add(outliers);
      }
    }
    return made;
  }

  private static @Nullable Listing madeBy(
      Iterable<List<Change>> shares, Index index, CommonValue common) {
    List<Long> hashes = new ArrayList<>(0);
    for (List<Change> share : shares) {
      for (Change change : share) {
        if (change.vertex().label() == index.labelOrType()
            && common.isLeftBy(change, index.properties().getFirst())) {
          hashes.add(change.vertex().hash());
        }
        if (change instanceof Change.AttachSegment || hashes.size() > MAX_LISTED) {
          return Listing.unlisted(index.id());
        }
      }
    }
    return hashes.isEmpty()
        ? null
        : new Listing(index.id(), hashes.stream().mapToLong(Long::longValue).toArray());
  }
}
