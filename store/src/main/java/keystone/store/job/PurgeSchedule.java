package keystone.store.job;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import keystone.model.VertexHash;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.store.manifest.Hiding;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.store.partition.Layer;
import keystone.store.partition.Partition;

/**
 * When a partition must be <em>purged</em>: merged whole, so that what its segments hide leaves the
 * bucket. For the node's loop.
 */
public final class PurgeSchedule {
  /**
   * A purge falls due between these shares of the time for erasure, by partition, so that they do
   * not all come together. The rest is for the flush before it, and for the work itself.
   */
  private static final double SOONEST = 0.5;

  private static final double LATEST = 0.7;

  private final long withinMillis;
  private long hurriedVersion;
  private List<Expiry> hurriedCutoffs = List.of();

  public PurgeSchedule(Duration eraseWithin) {
    withinMillis = eraseWithin.toMillis();
  }

  /**
   * Has whatever was hidden through a version purged as soon as it is flushed.
   *
   * @param cutoffs those that held at the version
   */
  public void hurry(long version, List<Expiry> cutoffs) {
    if (version >= hurriedVersion) {
      hurriedVersion = version;
      hurriedCutoffs = cutoffs;
    }
  }

  /** What a merge may drop. No reader of a manifest is older than it. */
  public ExpiredRows expiredIn(Partition partition, Catalog catalog) {
    long flushed = partition.manifest().version();
    return new ExpiredRows(
        catalog, flushed, flushed >= hurriedVersion ? hurriedCutoffs : List.of());
  }

  /** Whether a merge of all the segments that may be merged now is due, and would be enough. */
  public boolean isDue(Partition partition, Catalog catalog, long epochMillis) {
    List<Layer> all = partition.view().layers();
    List<Layer> claimed = all.subList(partition.mergeableLayers().size(), all.size());
    boolean hurried = hurriedVersion > 0 && partition.manifest().version() >= hurriedVersion;
    ExpiredRows expired =
        hurried ? new ExpiredRows(catalog, hurriedVersion, hurriedCutoffs) : ExpiredRows.NONE;
    ExpiredRows droppable = expiredIn(partition, catalog);
    Predicate<Layer> due =
        layer ->
            isScheduled(partition.id(), layer.ref(), droppable, epochMillis)
                || (hurried && !isPurged(layer.ref(), hurriedVersion, expired));
    return all.stream().anyMatch(due) && claimed.stream().noneMatch(due);
  }

  /**
   * Whether its objects hold nothing that was deleted, overwritten or expired at a version (X1).
   */
  public static boolean isPurged(Manifest manifest, long version, ExpiredRows expired) {
    return manifest.version() >= version
        && manifest.segments().stream().allMatch(segment -> isPurged(segment, version, expired));
  }

  private static boolean isPurged(SegmentRef segment, long version, ExpiredRows expired) {
    boolean importedLater = segment.isImported() && segment.version() > version;
    return segment.contents().hiding().version() > version
        && (importedLater || !expired.mayBeIn(segment));
  }

  /** A delete does not see its vertex's expired edges, whose far halves hold the vertex's key. */
  private boolean isScheduled(
      int partition, SegmentRef segment, ExpiredRows expired, long epochMillis) {
    Hiding hiding = segment.contents().hiding();
    return (hiding.isAnything() && hasWaited(partition, hiding.epochMillis(), epochMillis))
        || (hasWaited(partition, segment.contents().writtenMillis(), epochMillis)
            && expired.mayBeIn(segment));
  }

  private boolean hasWaited(int partition, long sinceMillis, long epochMillis) {
    double place = (double) (VertexHash.mix(partition) >>> 11) / (1L << 53);
    double waitMillis = (double) withinMillis * (SOONEST + (LATEST - SOONEST) * place);
    // A stamp from a clock that was ahead must not put the purge off for as long.
    return Math.abs((double) epochMillis - (double) sinceMillis) >= waitMillis;
  }
}
