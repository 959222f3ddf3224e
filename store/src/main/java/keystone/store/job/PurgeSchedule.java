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
import keystone.store.manifest.TimeNotes;
import keystone.store.partition.Layer;
import keystone.store.partition.Partition;

/**
 * When a partition must be <em>purged</em>: merged whole, so that what its segments hide leaves the
 * bucket. Expired edges hide nothing, so only the segments that have them are rewritten. For the
 * node's loop.
 */
public final class PurgeSchedule {
  /**
   * A purge falls due between these shares of the time for erasure, by partition, so that they do
   * not all come together. The rest is for the flush before it, and for the work itself.
   */
  private static final double SOONEST = 0.5;

  private static final double LATEST = 0.7;

  private Duration within;
  private long hurriedVersion;
  private List<Expiry> hurriedCutoffs = List.of();

  public PurgeSchedule(Duration eraseWithin) {
    within = eraseWithin;
  }

  public Duration within() {
    return within;
  }

  public void setWithin(Duration time) {
    within = time;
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

  /** Whether a merge of so many of the oldest segments is due, and would be enough. */
  boolean isDue(Partition partition, int layers, long epochMillis) {
    List<Layer> all = partition.view().layers();
    Predicate<Layer> due =
        layer -> {
          Hiding hiding = layer.ref().contents().hiding();
          return hiding.isAnything()
              && ((isHurried(partition) && hiding.version() <= hurriedVersion)
                  || hasWaited(partition.id(), hiding.epochMillis(), epochMillis));
        };
    return all.stream().anyMatch(due) && all.stream().skip(layers).noneMatch(due);
  }

  /**
   * Tests for the segments whose expired edges are due for erasure. A delete does not see its
   * vertex's expired edges, whose far halves hold the vertex's key.
   */
  public Predicate<SegmentRef> mustLoseExpiredEdges(
      Partition partition, Catalog catalog, long epochMillis) {
    ExpiredRows hurried =
        isHurried(partition)
            ? new ExpiredRows(catalog, hurriedVersion, hurriedCutoffs)
            : ExpiredRows.NONE;
    return segment -> {
      TimeNotes notes = segment.contents().times();
      return !lacksExpired(segment, hurriedVersion, hurried)
          || (notes != null
              && notes.isExpiring()
              && hasWaited(partition.id(), notes.expiringSinceMillis(), epochMillis));
    };
  }

  private boolean isHurried(Partition partition) {
    return hurriedVersion > 0 && partition.manifest().version() >= hurriedVersion;
  }

  /**
   * Whether its objects hold nothing that was deleted, overwritten or expired at a version (X1).
   */
  public static boolean isPurged(Manifest manifest, long version, ExpiredRows expired) {
    return manifest.version() >= version
        && manifest.segments().stream().allMatch(segment -> isPurged(segment, version, expired));
  }

  private static boolean isPurged(SegmentRef segment, long version, ExpiredRows expired) {
    return segment.contents().hiding().version() > version
        && lacksExpired(segment, version, expired);
  }

  private static boolean lacksExpired(SegmentRef segment, long version, ExpiredRows expired) {
    boolean importedLater = segment.isImported() && segment.version() > version;
    return importedLater || !expired.mayBeIn(segment);
  }

  private boolean hasWaited(int partition, long sinceMillis, long epochMillis) {
    double place = (double) (VertexHash.mix(partition) >>> 11) / (1L << 53);
    double waitMillis = (double) within.toMillis() * (SOONEST + (LATEST - SOONEST) * place);
    // A stamp from a clock that was ahead must not put the purge off for as long.
    return Math.abs((double) epochMillis - (double) sinceMillis) >= waitMillis;
  }
}
