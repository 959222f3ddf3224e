package keystone.wire.directory;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/** All the outliers that were committed after a version, and up to that of the reply (R11). */
public record RecentOutliers(long afterVersion, List<Committed> committed) {
  /** Vouches for no version. */
  public static final RecentOutliers UNKNOWN = new RecentOutliers(Long.MAX_VALUE, List.of());

  /** Outliers, and the version of the entry that held them. */
  public record Committed(long version, Outliers outliers) {}

  public static RecentOutliers read(ByteReader in) {
    return new RecentOutliers(
        in.readVarLong(),
        in.readList(from -> new Committed(from.readVarLong(), Outliers.read(from))));
  }

  public void write(ByteWriter out) {
    out.writeVarLong(afterVersion);
    out.writeList(
        committed,
        (each, to) -> {
          to.writeVarLong(each.version);
          each.outliers.write(to);
        });
  }
}
