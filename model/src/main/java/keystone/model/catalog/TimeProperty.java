package keystone.model.catalog;

import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The property by which an edge type's lists are ordered and aged.
 *
 * @param recentWindow edges this close to the latest, in the property's own unit, are stored apart
 *     so that they can stay in memory; 0 for no such window. Only a hint
 * @param retention null unless the directory moves the cutoff by the clock
 * @param refusesLateEdges whether no edge may be written with a time that has expired. A running
 *     retention has its own rule instead
 */
public record TimeProperty(
    int type,
    int property,
    long recentWindow,
    @Nullable Retention retention,
    Cutoffs cutoffs,
    boolean refusesLateEdges) {
  static final int FORMAT = 4;

  /** The same bytes, for one that refuses late edges. None does before the third level. */
  private static final int REFUSING_FORMAT = 5;

  public TimeProperty(int type, int property) {
    this(type, property, 0);
  }

  /** One by which nothing expires. */
  public TimeProperty(int type, int property, long recentWindow) {
    this(type, property, recentWindow, null, Cutoffs.NONE, false);
  }

  /**
   * Whether its retention last moved at a time that has yet to come, and so keeps edges that should
   * have expired. It does not if the clocks have only fallen behind since.
   */
  public boolean isHeldUp(long nowSeconds) {
    return retention != null
        && retention.clockSeconds() > nowSeconds
        && !cutoffs
            .raisedTo(retention.movedAt(nowSeconds).expiry(type, property), 0)
            .equals(cutoffs);
  }

  /** Whether whole floats expire, now or at the retention's next move. */
  public boolean countsFloats() {
    return expires() && kinds().contains(TimeKind.WHOLE_FLOAT);
  }

  /**
   * The kinds of time that a cutoff applies to: all, unless an earlier release began the expiry.
   */
  public Set<TimeKind> kinds() {
    if (!expires()) {
      return TimeKind.ALL;
    }
    Set<TimeKind> kinds = EnumSet.noneOf(TimeKind.class);
    Expiry current = cutoffs.current();
    kinds.addAll(current == null ? Set.of() : current.kinds());
    kinds.addAll(retention == null ? Set.of() : retention.rules().kinds());
    return kinds;
  }

  /** The kinds of time that its retention, or else its cutoffs, do not expire. In order. */
  public Set<TimeKind> keptKinds() {
    Set<TimeKind> kept = EnumSet.allOf(TimeKind.class);
    if (retention == null || !retention.isStopped()) {
      kept.removeAll(retention == null ? kinds() : retention.rules().kinds());
    }
    return kept;
  }

  /** Whether an edge with this time has expired. */
  public boolean hasExpired(@Nullable Object time) {
    Expiry current = cutoffs.current();
    return current != null && current.hasExpired(time);
  }

  /** Whether an edge may be written with a time that has expired. */
  public boolean dropsLateEdges() {
    return retention == null || retention.isStopped()
        ? !refusesLateEdges
        : retention.rules().dropsLateEdges();
  }

  /** Why no edge may be given this time, as the rest of a sentence about it; or else null. */
  public @Nullable String objectionTo(@Nullable Object time) {
    if (time == null) {
      return null;
    }
    if (retention == null || retention.isStopped()) {
      return hasExpired(time) ? objectionToLate(time) : null;
    }
    String misfit = retention.rules().allowsOtherTimes() ? null : retention.misfit(time);
    if (misfit != null) {
      return misfit + ". To take such times, set the retention with allowOtherTimes";
    }
    return !retention.rules().dropsLateEdges() && (retention.hasPassed(time) || hasExpired(time))
        ? "is before the cutoff, so the edge would expire at once. To take such edges and drop them, set the retention with dropLateEdges"
        : null;
  }

  /** A number in a coarser unit than the cutoff's only seems late, so it is never dropped. */
  private @Nullable String objectionToLate(Object time) {
    if (time instanceof Number) {
      long cutoff = cutoff(TimeKind.INTEGER).whole();
      long number = TimePoint.of(time).whole();
      Retention.Unit unit = NumberCutoff.of(cutoff).coarserUnitOf(number);
      if (unit != null) {
        return "looks like %s (%d), but the cutoff %d is in a finer unit, so the edge would expire at once"
            .formatted(unit.label(), number, cutoff);
      }
    }
    return refusesLateEdges
        ? "is before the cutoff, so the edge would expire at once. To take such edges and drop them, call keystone.expireBefore with dropLateEdges"
        : null;
  }

  /**
   * Whether its retention may object to a time that its earlier state took, other than because the
   * clock has run on. That is never so of an earlier release's retention, which takes every time.
   */
  public boolean isStricterThan(@Nullable TimeProperty earlier) {
    if (retention == null
        || retention.isStopped()
        || (retention.rules().dropsLateEdges() && retention.rules().allowsOtherTimes())) {
      return false;
    }
    if (earlier == null
        || earlier.retention == null
        || !earlier.retention.movedAt(retention.clockSeconds()).equals(retention)
        || earlier.retention.disbelieves(retention.clockSeconds())) {
      return true;
    }
    Cutoffs byTheClock = earlier.cutoffs.raisedTo(retention.expiry(type, property), 0);
    Expiry current = cutoffs.current();
    return !retention.rules().dropsLateEdges()
        && current != null
        && !byTheClock.raisedTo(current, 0).equals(byTheClock);
  }

  /** The cutoff on the scale of a kind of time. */
  public TimePoint cutoff(TimeKind kind) {
    Expiry current = cutoffs.current();
    return current == null
        ? TimePoint.NEVER
        : current.cutoff(kind.isNumber() ? TimeKind.INTEGER : TimeKind.DATETIME);
  }

  /** Whether a cutoff is the first on its scale, or so far on that it may be in another unit. */
  public boolean isLeapTo(TimeKind kind, TimePoint next) {
    TimePoint last = cutoff(kind);
    return last.equals(TimePoint.NEVER)
        ? !next.equals(TimePoint.NEVER)
        : kind.isNumber()
            && next.whole() >= Retention.Unit.SECONDS.firstApparent()
            && next.whole() / Retention.Unit.TOWARDS_NEXT > last.whole();
  }

  /**
   * Whether a cutoff has leapt since an earlier state, so that times in its unit may have expired.
   */
  public boolean hasLeaptFrom(@Nullable TimeProperty earlier) {
    TimeProperty before = earlier != null ? earlier : new TimeProperty(type, property);
    return Stream.of(TimeKind.INTEGER, TimeKind.DATETIME)
        .anyMatch(kind -> before.isLeapTo(kind, cutoff(kind)));
  }

  /** Itself, once the clock of its running retention has reached that of a later state. */
  public TimeProperty runOnTo(TimeProperty later) {
    return retention == null || retention.isStopped() || later.retention == null
        ? this
        : with(
            retention,
            cutoffs.raisedTo(
                retention.movedAt(later.retention.clockSeconds()).expiry(type, property), 0));
  }

  /** Whether a cutoff differs from an earlier state's. */
  public boolean hasMovedFrom(TimeProperty earlier) {
    return Stream.of(TimeKind.INTEGER, TimeKind.DATETIME)
        .anyMatch(kind -> !earlier.cutoff(kind).equals(cutoff(kind)));
  }

  /** Whether it has a retention, or anything has expired. */
  public boolean expires() {
    return retention != null || cutoffs.current() != null;
  }

  /** This one as it would be whatever the time, and however far its edges had expired. */
  public TimeProperty withoutCutoffs() {
    return with(
        retention == null || retention.isStopped() ? null : retention.movedAt(0), Cutoffs.NONE);
  }

  public TimeProperty with(@Nullable Retention newRetention, Cutoffs newCutoffs) {
    return new TimeProperty(
        type, property, recentWindow, newRetention, newCutoffs, refusesLateEdges);
  }

  public TimeProperty refusingLateEdges(boolean refuses) {
    return new TimeProperty(type, property, recentWindow, retention, cutoffs, refuses);
  }

  public TimeProperty withRecentWindow(long window) {
    return new TimeProperty(type, property, window, retention, cutoffs, refusesLateEdges);
  }

  /** Format 1 starts with the type. Later ones start with a token of none, and their number. */
  static TimeProperty read(ByteReader in) {
    int first = in.readVarInt();
    if (first != Catalog.UNKNOWN) {
      return new TimeProperty(first, in.readVarInt(), in.readVarLong());
    }
    int format = in.readFormat("a time property", REFUSING_FORMAT);
    return new TimeProperty(
        in.readVarInt(),
        in.readVarInt(),
        in.readVarLong(),
        in.readOptional(from -> Retention.read(from, format)),
        Cutoffs.read(in, format),
        format == REFUSING_FORMAT);
  }

  void write(ByteWriter out) {
    out.writeVarInt(Catalog.UNKNOWN);
    out.writeByte(refusesLateEdges ? REFUSING_FORMAT : FORMAT);
    out.writeVarInt(type);
    out.writeVarInt(property);
    out.writeVarLong(recentWindow);
    out.writeOptional(retention, Retention::write);
    cutoffs.write(out);
  }
}
