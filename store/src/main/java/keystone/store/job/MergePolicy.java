package keystone.store.job;

import java.util.List;
import keystone.model.VertexHash;
import keystone.model.catalog.Catalog;

/**
 * Trades rewriting against the number of segments that a read looks into, for a partition that is
 * laid out by time. {@code keystone bench merge-policies} compares several.
 *
 * @param fresh for the flushes above the recent window
 * @param refillShare the flushes are merged into the window once they are this share of it, on
 *     average. Memory holds both
 * @param old for the slices that have left it
 * @param absorbedBytesPerVertex a flush rewrites the one before it, rather than add a segment, if
 *     that has at most this much for each vertex that has changed
 */
public record MergePolicy(
    Tiering fresh, double refillShare, Tiering old, long absorbedBytesPerVertex) {
  private static final double REFILL_SPREAD = 0.5;

  /**
   * For the fewest segments, and for any partition without a window, all of whose segments every
   * read meets. A changed vertex adds about 25 bytes, so a flush may write twenty times its own.
   */
  public static final MergePolicy EAGER =
      new MergePolicy(new Tiering(3, 2, 4 << 20), 0.5, new Tiering(3, 2, 4 << 20), 512);

  /** Uploads half as much as {@link #EAGER}, for twice as many segments. */
  public static final MergePolicy DEFAULT =
      new MergePolicy(Tiering.byFanIn(7), 0.75, Tiering.byFanIn(7), 0);

  /**
   * Adjacent runs are merged once the oldest is small enough beside the rest.
   *
   * @param leastInputs the fewest runs that are worth a merge
   * @param ratio the most that the oldest may be of the rest together
   * @param cheapBytes up to this size, even two segments are worth merging
   */
  public record Tiering(int leastInputs, double ratio, long cheapBytes) {
    /** Below this size a segment costs less to rewrite than to keep looking into. */
    static final long SMALL_BYTES = 16 * 1024;

    /** Merges about this many segments of one size at a time. */
    public static Tiering byFanIn(int fanIn) {
      return new Tiering(fanIn, 1.4 / (fanIn - 1), 4 * SMALL_BYTES);
    }

    /** The start of the widest merge up to the last of these that is due, or their count. */
    int startOfMerge(List<Run> runs, ExpiredRows expired) {
      int start = runs.size();
      long restBytes = 0;
      for (int oldest = runs.size() - 1; oldest >= 0; oldest--) {
        if (expired.partsWays(runs.get(oldest).largest(), runs.getLast().largest())) {
          break;
        }
        long bytes = runs.get(oldest).sizeBytes();
        int least = bytes + restBytes <= cheapBytes ? 2 : leastInputs;
        if (runs.size() - oldest >= least
            && bytes <= Math.max(SMALL_BYTES, ratio * (double) restBytes)) {
          start = oldest;
        }
        restBytes += bytes;
      }
      return start;
    }
  }

  /**
   * How much of flushes a window takes in at a time. Partitions fill at the same rate, so with one
   * share for all they would be at their largest together, and then all merge at once. A window's
   * name is new each time, and serves as a random number that every replica knows.
   */
  double refillBytes(Run window) {
    double draw = (double) VertexHash.ofText(window.largest().name()) / Long.MAX_VALUE;
    return refillShare * (1 + REFILL_SPREAD * draw) * (double) window.sizeBytes();
  }

  /** The policy for a partition under a catalog. */
  public MergePolicy under(Catalog catalog) {
    return RecentWindow.isDeclared(catalog) ? this : EAGER;
  }
}
