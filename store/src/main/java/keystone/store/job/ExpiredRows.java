package keystone.store.job;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.TimePoint;
import keystone.model.catalog.TimeProperty;
import keystone.store.column.RowBuffer;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.TimeNotes;
import keystone.store.manifest.TimeSpread;
import keystone.store.segment.ListTag;
import org.jspecify.annotations.Nullable;

/** The edges that no reader at or after some version can see, and that a merge may so drop (E3). */
public final class ExpiredRows {
  static final ExpiredRows NONE = new ExpiredRows(Catalog.EMPTY, 0);

  /** A merged segment covers at most this share of the time that its newest part has left. */
  private static final double SHARE_OF_LIFE = 0.25;

  private final Int2ObjectMap<Expiry> byType = new Int2ObjectOpenHashMap<>(0);
  private final Catalog catalog;

  public ExpiredRows(Catalog catalog, long version) {
    this(catalog, version, List.of());
  }

  /** The catalog keeps only a sample of past cutoffs, so a caller may know of later ones. */
  public ExpiredRows(Catalog catalog, long version, List<Expiry> known) {
    known.forEach(expiry -> byType.put(expiry.type(), expiry));
    this.catalog = catalog;
    for (TimeProperty time : catalog.timeProperties()) {
      Expiry expiry = catalog.expiry(time.type(), version);
      if (expiry != null) {
        byType.merge(time.type(), expiry, Expiry::orLater);
      }
    }
  }

  /** False only if the segment certainly has none. */
  public boolean mayBeIn(SegmentRef segment) {
    return areUnknownIn(segment) || countIn(segment) > 0;
  }

  /** Whether the segment's notes lack a type that expires, so that it needs a {@link SurveyJob}. */
  boolean areUnknownIn(SegmentRef segment) {
    return !byType
        .keySet()
        .intStream()
        .mapToObj(catalog::time)
        .allMatch(time -> time != null && segment.notes(time));
  }

  /** An estimate, which is none or all of the segment's rows only if its notes show just that. */
  long countIn(SegmentRef segment) {
    return spreadsOf(segment)
        .filter(times -> byType.containsKey(times.type()))
        .mapToLong(times -> times.expiredRows(byType.get(times.type())))
        .sum();
  }

  /** Those of another property than a type's time property would say nothing. */
  private Stream<TimeSpread> spreadsOf(SegmentRef segment) {
    TimeNotes notes = segment.contents().times();
    return notes == null || byType.isEmpty() || areUnknownIn(segment)
        ? Stream.of()
        : notes.spreads().stream();
  }

  /** Whether the segment has nothing else, so that it can be dropped unread. */
  boolean fill(SegmentRef segment) {
    SegmentRef.Contents contents = segment.contents();
    return contents.rows() > 0 && contents.tombstones() == 0 && countIn(segment) == contents.rows();
  }

  @Nullable Expiry of(int type) {
    return byType.isEmpty() ? null : byType.get(type);
  }

  boolean include(int tag, RowBuffer rows, int row) {
    Expiry expiry = of(ListTag.type(tag));
    return expiry != null && expiry.hasExpired(rows.value(row, expiry.property()));
  }

  /**
   * Whether two segments are so far apart in time that, once merged, their edges would expire a
   * little at a time, and be rewritten for each step. It goes by the older one's main type.
   */
  boolean partsWays(SegmentRef older, SegmentRef newer) {
    TimeSpread early =
        spreadsOf(older).max(Comparator.comparingLong(TimeSpread::rows)).orElse(null);
    Expiry expiry = early == null ? null : byType.get(early.type());
    if (early == null || expiry == null || 2 * early.rows() < older.contents().rows()) {
      return false;
    }
    TimePoint cutoff = expiry.cutoff(early.kind());
    return !cutoff.equals(TimePoint.NEVER)
        && spreadsOf(newer)
            .filter(late -> late.type() == early.type() && late.kind() == early.kind())
            .mapToDouble(late -> (double) late.median())
            .anyMatch(late ->
                late - (double) early.median()
                    > SHARE_OF_LIFE * Math.abs(late - (double) cutoff.whole()));
  }
}
