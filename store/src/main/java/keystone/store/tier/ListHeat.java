package keystone.store.tier;

import java.util.Arrays;
import keystone.store.segment.ListMask;

/**
 * How often each type and direction of edge is read on this node, and how much memory it takes. A
 * workload that follows a type in one direction never needs the other half of its edges.
 *
 * <p>Readers race on the samples, and may lose counts. The rest is the worker's.
 */
public final class ListHeat {
  /**
   * A list is left out if its share of the lookups is under this part of its share of the bytes. It
   * comes back at twice that.
   */
  private static final double COLD = 0.25;

  // At each list's bit of a ListMask.
  private final long[] samples = new long[Long.SIZE];
  private final double[] levels = new double[Long.SIZE];
  private final long[] bytes = new long[Long.SIZE];

  private long lookupSamples;
  private long pageSamples;
  private double lookups;
  private double pages;
  private long segmentBytes;
  private Omission omission = Omission.NONE;

  /**
   * Counts a sampled read. Any thread.
   *
   * @param pageCount the pages of young segments that it needed, as a long list does
   */
  public void sample(long lists, int vertexCount, int pageCount) {
    for (long left = lists; left != 0; left &= left - 1) {
      samples[Long.numberOfTrailingZeros(left)] += vertexCount;
    }
    lookupSamples += vertexCount;
    pageSamples += pageCount;
  }

  /** Notes what a segment that is being loaded would take whole. */
  void noteSegment(long sizeBytes) {
    segmentBytes += sizeBytes;
  }

  /** Notes one of that segment's lists. */
  void noteList(int tag, int sizeBytes) {
    bytes[Long.numberOfTrailingZeros(ListMask.of(tag))] += sizeBytes;
  }

  /** What a segment that does not fit whole should leave out, as of the last round. */
  Omission omission() {
    return omission;
  }

  void endRound(long budgetBytes) {
    // An idle node keeps what it has learned.
    if (lookupSamples > 0) {
      Arrays.setAll(levels, list -> Heat.next(levels[list], samples[list]));
      lookups = Heat.next(lookups, lookupSamples);
      pages = Heat.next(pages, pageSamples);
      Arrays.fill(samples, 0);
      lookupSamples = 0;
      pageSamples = 0;
    }
    // The sizes are those of about the last memoryful of segments.
    if (segmentBytes > 2 * budgetBytes) {
      Arrays.setAll(bytes, list -> bytes[list] / 2);
      segmentBytes /= 2;
    }
    omission = choose();
  }

  private Omission choose() {
    long lists = 0;
    double freedShare = 0;
    // Pages are always left out.
    double misses = pages;
    for (long left = ~ListMask.ROWS; left != 0 && segmentBytes > 0; left &= left - 1) {
      int list = Long.numberOfTrailingZeros(left);
      double share = (double) bytes[list] / (double) segmentBytes;
      if (isCold(levels[list], share, (omission.lists() & 1L << list) != 0)) {
        lists |= 1L << list;
        freedShare += share;
        misses += levels[list];
      }
    }
    return isCold(misses, freedShare, !omission.isNone())
        ? new Omission(lists, freedShare)
        : Omission.NONE;
  }

  private boolean isCold(double level, double shareOfBytes, boolean wasCold) {
    return level < (wasCold ? 2 : 1) * COLD * shareOfBytes * lookups;
  }
}
