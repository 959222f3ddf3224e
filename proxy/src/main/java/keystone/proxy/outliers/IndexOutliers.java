package keystone.proxy.outliers;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.atomic.LongAdder;
import keystone.model.catalog.CommonValue;
import keystone.model.column.VertexColumn;
import keystone.model.column.VertexSet;
import keystone.wire.directory.Listing;
import keystone.wire.directory.Outliers;
import org.jspecify.annotations.Nullable;

/** What the process knows of one index's outliers, and of who asks. Any thread may call. */
final class IndexOutliers {
  static final int SAMPLE_VERTICES = 512;

  /** How many outliers have been committed since upkeep last reset it. */
  final LongAdder written = new LongAdder();

  /** The filter that readers use. */
  volatile @Nullable OutlierFilter current;

  /** One that is being built. */
  volatile @Nullable OutlierFilter next;

  /** Whether a fetch could have used a filter since upkeep last cleared this. */
  volatile boolean wanted;

  /** All outliers since the process began to wait for a filter, or null if it lacks some. */
  private @Nullable LongArrayList backlog;

  private volatile boolean sampling = true;
  private VertexSet sample = new VertexSet(0);

  /** The filter, if it can answer for this value at this version. */
  @Nullable OutlierFilter filterFor(CommonValue common, long version) {
    if (!wanted) {
      wanted = true;
    }
    OutlierFilter filter = current;
    return filter != null && filter.common.equals(common) && filter.holdsAt(version)
        ? filter
        : null;
  }

  /** Takes outliers before their version is handed out. */
  synchronized void add(Listing outliers) {
    long[] hashes = outliers.hashes();
    written.add(hashes == null ? Outliers.MAX_LISTED : hashes.length);
    if (hashes == null) {
      invalidate();
      return;
    }
    if (backlog != null) {
      backlog.addElements(backlog.size(), hashes);
    }
    for (OutlierFilter filter : new OutlierFilter[] {current, next}) {
      if (filter != null) {
        filter.add(hashes);
      }
    }
  }

  /** Starts to keep the outliers that another proxy's filter may lack. */
  synchronized void startBacklog() {
    backlog = new LongArrayList();
  }

  synchronized boolean hasBacklog() {
    return backlog != null;
  }

  synchronized void dropBacklog() {
    backlog = null;
  }

  /** Makes a filter the next, with the backlog in it. Returns false if there is none. */
  synchronized boolean endBacklogIn(OutlierFilter filter) {
    if (backlog == null) {
      return false;
    }
    filter.add(backlog.toLongArray());
    backlog = null;
    next = filter;
    return true;
  }

  synchronized void invalidate() {
    dropBacklog();
    for (OutlierFilter filter : new OutlierFilter[] {current, next}) {
      if (filter != null) {
        filter.invalidate();
      }
    }
  }

  /**
   * Replaces both filters in one step, so that no outlier passes between them. A read that waits
   * for its version may still hold the old one, which hears of no more outliers.
   */
  synchronized void setFilters(@Nullable OutlierFilter inUse, @Nullable OutlierFilter building) {
    OutlierFilter old = current;
    if (old != null && !old.equals(inUse)) {
      old.invalidate();
    }
    current = inUse;
    next = building;
  }

  /** Hears of vertices whose property is being fetched, while it has no common value. */
  void offer(VertexColumn vertices) {
    if (sampling) {
      synchronized (this) {
        for (int row = 0; row < vertices.size() && sample.size() < SAMPLE_VERTICES; row++) {
          sample.add(vertices, row);
        }
        sampling = sample.size() < SAMPLE_VERTICES;
      }
    }
  }

  /** Returns the sample if it is complete, and then starts another. */
  synchronized @Nullable VertexColumn takeSample() {
    if (sampling) {
      return null;
    }
    VertexColumn taken = sample.vertices();
    sample = new VertexSet(0);
    sampling = true;
    return taken;
  }
}
