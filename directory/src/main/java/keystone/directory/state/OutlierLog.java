package keystone.directory.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import keystone.wire.directory.Outliers;
import keystone.wire.directory.RecentOutliers;
import keystone.wire.directory.RecentOutliers.Committed;

/**
 * The outliers in the latest entries, for proxies to catch up from (R11). Snapshots leave it out,
 * since a proxy that has missed some only has to build its filters again.
 */
public final class OutlierLog {
  /** Half a megabyte, or minutes of a property that is rarely written. */
  private static final int MAX_HASHES = 65_536;

  private final ArrayDeque<Committed> log = new ArrayDeque<>();
  private long completeAfter;
  private long hashes;

  /** Those after a version, unless the log does not reach back so far. */
  public RecentOutliers after(long version) {
    if (version < completeAfter) {
      return RecentOutliers.UNKNOWN;
    }
    List<Committed> found = new ArrayList<>(0);
    for (Committed logged : log.reversed()) {
      if (logged.version() <= version) {
        break;
      }
      found.add(logged);
    }
    return new RecentOutliers(version, found);
  }

  void startAfter(long version) {
    completeAfter = version;
  }

  void add(long version, Outliers outliers) {
    log.add(new Committed(version, outliers));
    hashes += outliers.weight();
    while (hashes > MAX_HASHES) {
      Committed oldest = log.remove();
      hashes -= oldest.outliers().weight();
      completeAfter = oldest.version();
    }
  }
}
