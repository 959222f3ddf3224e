package keystone.wire.directory;

import java.util.ArrayList;
import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CommonValue;
import keystone.model.catalog.Index;
import keystone.model.change.Change;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Vertices that may have stopped having an index's {@link CommonValue} (R11).
 *
 * @param hashes theirs, or null if any vertex may have
 */
public record Outliers(int index, long @Nullable [] hashes) {
  /** A transaction lists at most this many for an index, which bounds the directory's entries. */
  public static final int MAX_LISTED = 4096;

  public static Outliers unlisted(int index) {
    return new Outliers(index, null);
  }

  /** Those that a transaction makes, if it was planned under this catalog. */
  public static List<Outliers> madeBy(Iterable<List<Change>> shares, Catalog catalog) {
    List<Outliers> made = new ArrayList<>(0);
    for (Index index : catalog.indexes()) {
      CommonValue common = index.common();
      Outliers outliers = common == null ? null : madeBy(shares, index, common);
      if (outliers != null) {
        made.add(outliers);
      }
    }
    return made;
  }

  private static @Nullable Outliers madeBy(
      Iterable<List<Change>> shares, Index index, CommonValue common) {
    List<Long> hashes = new ArrayList<>(0);
    for (List<Change> share : shares) {
      for (Change change : share) {
        if (change.vertex().label() == index.labelOrType()
            && common.isLeftBy(change, index.properties().getFirst())) {
          hashes.add(change.vertex().hash());
        }
        if (change instanceof Change.AttachSegment || hashes.size() > MAX_LISTED) {
          return unlisted(index.id());
        }
      }
    }
    return hashes.isEmpty()
        ? null
        : new Outliers(index.id(), hashes.stream().mapToLong(Long::longValue).toArray());
  }

  /** How many it lists, but at least one. */
  public int weight() {
    return hashes == null ? 1 : hashes.length;
  }

  public static Outliers read(ByteReader in) {
    return new Outliers(in.readVarInt(), in.readOptional(Outliers::readHashes));
  }

  private static long[] readHashes(ByteReader in) {
    long[] hashes = new long[in.readCount()];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = in.readLong();
    }
    return hashes;
  }

  public void write(ByteWriter out) {
    out.writeVarInt(index);
    out.writeOptional(
        hashes,
        (listed, to) -> {
          to.writeVarInt(listed.length);
          for (long hash : listed) {
            to.writeLong(hash);
          }
        });
  }
}
