package keystone.store.job;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.TimeProperty;
import keystone.store.column.RowBuffer;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.TimeSpread;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentWriter;

/** The edges that no reader at or after some version can see, and that a merge may so drop (E3). */
public final class ExpiredRows {
  static final ExpiredRows NONE = new ExpiredRows(Catalog.EMPTY, 0);

  /** A merged segment covers at most this share of the time that its newest part has left. */
  private static final double SHARE_OF_LIFE = 0.25;

  private final Int2ObjectMap<Expiry> byType = new Int2ObjectOpenHashMap<>(0);
  private final int layout;

  /** Whether segments count floats among times that, at this version, do not yet expire. */
  private boolean countsLiveFloats;

  public ExpiredRows(Catalog catalog, long version) {
    this(catalog, version, List.of());
  }

  /** The catalog keeps only a sample of past cutoffs, so a caller may know of later ones. */
  public ExpiredRows(Catalog catalog, long version, List<Expiry> known) {
    known.forEach(expiry -> byType.put(expiry.type(), expiry));
    layout = SegmentWriter.layoutOf(catalog);
    for (TimeProperty time : catalog.timeProperties()) {
      Expiry expiry = catalog.expiry(time.type(), version);
      if (expiry != null) {
        byType.merge(time.type(), expiry, Expiry::orLater);
      }
      Expiry held = byType.get(time.type());
      countsLiveFloats |= held != null && !held.floats() && time.countsFloats();
    }
  }

  /** False only if the segment certainly has none. */
  public boolean mayBeIn(SegmentRef segment) {
    boolean mayLackTimes =
        segment.contents().writtenMillis() == SegmentRef.Contents.EARLIER_RELEASE;
    return areUnknownIn(segment) || notedIn(segment) > 0 || (mayLackTimes && !byType.isEmpty());
  }

  /** Whether the segment's times were noted under other declarations, and so say nothing. */
  boolean areUnknownIn(SegmentRef segment) {
    return !byType.isEmpty() && segment.layout() != layout;
  }

  /** An estimate, which is all of the segment's rows only if that is exactly so. */
  long countIn(SegmentRef segment) {
    return areUnknownIn(segment) || countsLiveFloats ? 0 : notedIn(segment);
  }

  private long notedIn(SegmentRef segment) {
    return segment.contents().times().stream()
        .mapToLong(times -> times.rowsBefore(cutoff(times)))
        .sum();
  }

  /** Whether the segment has nothing else, so that it can be dropped unread. */
  boolean fill(SegmentRef segment) {
    SegmentRef.Contents contents = segment.contents();
    return contents.rows() > 0 && contents.tombstones() == 0 && countIn(segment) == contents.rows();
  }

  boolean include(int tag, RowBuffer rows, int row) {
    Expiry expiry = byType.isEmpty() ? null : byType.get(ListTag.type(tag));
    if (expiry == null) {
      return false;
    }
    long time = rows.time(row, expiry.property());
    if (time == RowBuffer.NO_TIME) {
      return expiry.hasExpired(rows.value(row, expiry.property()));
    }
    return rows.isInteger(row, expiry.property())
        ? time < expiry.integersBefore()
        : time < expiry.secondsBefore();
  }

  /**
   * Whether two segments are so far apart in time that, once merged, their edges would expire a
   * little at a time, and be rewritten for each step. It goes by the older one's main type.
   */
  boolean partsWays(SegmentRef older, SegmentRef newer) {
    TimeSpread early =
        older.contents().times().stream()
            .max(Comparator.comparingLong(TimeSpread::rows))
            .orElse(null);
    if (early == null
        || 2 * early.rows() < older.contents().rows()
        || cutoff(early) == Expiry.NEVER) {
      return false;
    }
    return newer.contents().times().stream()
        .filter(late -> late.type() == early.type() && late.datetimes() == early.datetimes())
        .mapToDouble(late -> (double) late.median())
        .anyMatch(late ->
            late - (double) early.median()
                > SHARE_OF_LIFE * Math.abs(late - (double) cutoff(early)));
  }

  private long cutoff(TimeSpread times) {
    Expiry expiry = byType.get(times.type());
    return expiry == null
        ? Expiry.NEVER
        : times.datetimes() ? expiry.secondsBefore() : expiry.integersBefore();
  }
}
