package keystone.model.catalog;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.Locale;
import java.util.Set;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.value.ValueType;
import org.jspecify.annotations.Nullable;

/**
 * For how long a type's edges are kept, by which the directory moves their cutoff (E2).
 *
 * @param unit that in which a number counts from 1970
 * @param clockSeconds the time, since 1970, as of which the cutoff was last moved
 */
public record Retention(long seconds, Unit unit, long clockSeconds, Rules rules) {
  /** A longer gap since the last move is closed only by an operator. */
  public static final long MAX_GAP_SECONDS = DAYS.toSeconds(1);

  /** Clocks that are so little ahead are believed, so that a restart leaves no lag. */
  public static final long SLACK_SECONDS = 60;

  /** A hundred years, which keeps every cutoff within a long in any unit. */
  public static final long MAX_SECONDS = DAYS.toSeconds(36_525);

  /** So far behind any clock that the directory never moves it. */
  private static final long STOPPED = 0;

  private static final long YEAR_10000_SECONDS = 253_402_300_800L;
  private static final int STEPS = 1_000;
  private static final long MAX_STEP_SECONDS = MINUTES.toSeconds(10);

  /** The ordinals are stored, so new ones go last. */
  public enum Unit {
    SECONDS(1),
    MILLISECONDS(1_000),
    MICROSECONDS(1_000_000),
    NANOSECONDS(1_000_000_000);

    /** Halfway, on a scale of powers, from the last time in one unit to the first in the next. */
    public static final int TOWARDS_NEXT = 16;

    private final long perSecond;

    Unit(long perSecond) {
      this.perSecond = perSecond;
    }

    /**
     * The unit in which a number is a time from 2001 to 2096, or null. Those years span a factor of
     * four, and the units differ by a thousand, so there is at most one.
     */
    public static @Nullable Unit apparentIn(long number) {
      for (Unit unit : values()) {
        if (number >= unit.firstApparent() && number <= unit.lastApparent()) {
          return unit;
        }
      }
      return null;
    }

    public long firstApparent() {
      return of(1_000_000_000);
    }

    public long lastApparent() {
      return of(4_000_000_000L);
    }

    /** So many seconds in this unit, or as many as fit. */
    public long of(long seconds) {
      long limit = Long.MAX_VALUE / perSecond;
      return Math.clamp(seconds, -limit, limit) * perSecond;
    }

    /** As users write it. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * What a retention expires, and which writes it takes.
   *
   * @param kinds all of them, unless an earlier release set it
   * @param dropsLateEdges whether an edge may be written with a time that has expired
   * @param allowsOtherTimes whether an edge may have a time that is a {@link #misfit}
   */
  public record Rules(Set<TimeKind> kinds, boolean dropsLateEdges, boolean allowsOtherTimes) {
    public static final Rules DEFAULT = of(false, false);

    public static Rules of(boolean dropsLateEdges, boolean allowsOtherTimes) {
      return new Rules(TimeKind.ALL, dropsLateEdges, allowsOtherTimes);
    }

    /** Those of a retention that was stored before format 4. */
    public static Rules ofEarlierReleases(boolean wholeFloats) {
      return new Rules(TimeKind.ofEarlierReleases(wholeFloats), true, true);
    }

    private static Rules read(ByteReader in) {
      return new Rules(
          Set.copyOf(in.readList(from -> from.readEnum(TimeKind.values()))),
          in.readBoolean(),
          in.readBoolean());
    }

    private void write(ByteWriter out) {
      out.writeList(kinds.stream().sorted().toList(), (kind, to) -> to.writeEnum(kind));
      out.writeBoolean(dropsLateEdges);
      out.writeBoolean(allowsOtherTimes);
    }
  }

  /** One whose first move is due at once, even by a clock that is a moment behind this one. */
  public static Retention declared(long seconds, Unit unit, long nowSeconds) {
    return new Retention(seconds, unit, nowSeconds - usualLagSeconds(seconds), Rules.DEFAULT);
  }

  /** One that expires nothing and refuses no write, until it is set again. */
  public static Retention stopped(long seconds, Unit unit, Rules rules) {
    return new Retention(seconds, unit, STOPPED, rules);
  }

  public boolean isStopped() {
    return clockSeconds == STOPPED;
  }

  /** How far {@link #clockSeconds} may be behind the clock while all is well. */
  public long usualLagSeconds() {
    return usualLagSeconds(seconds);
  }

  private static long usualLagSeconds(long seconds) {
    return 2 * stepSeconds(seconds);
  }

  public Retention with(Rules newRules) {
    return new Retention(seconds, unit, clockSeconds, newRules);
  }

  public Retention dueAt(long nowSeconds) {
    return movedAt(declared(seconds, unit, nowSeconds).clockSeconds);
  }

  public boolean isDue(long nowSeconds) {
    return nowSeconds - clockSeconds >= stepSeconds(seconds) && !disbelieves(nowSeconds);
  }

  public boolean disbelieves(long nowSeconds) {
    return nowSeconds - clockSeconds > MAX_GAP_SECONDS;
  }

  public Retention movedAt(long nowSeconds) {
    return new Retention(seconds, unit, nowSeconds, rules);
  }

  /** What has expired as of {@link #clockSeconds}. */
  public Expiry expiry(int type, int property) {
    long before = clockSeconds - seconds;
    return Expiry.of(
        type, property, rules.kinds, new TimePoint(unit.of(before), 0), new TimePoint(before, 0));
  }

  /** Whether a time is before the cutoff that the next move will bring at the least. */
  boolean hasPassed(Object time) {
    long before = clockSeconds - seconds;
    TimeKind kind = TimeKind.of(time);
    return kind != null
        && TimePoint.of(time).whole() < (kind.isNumber() ? unit.of(before) : before);
  }

  /**
   * What is wrong with a time that would never expire, or would far too soon, as the rest of a
   * sentence about it. Null if it fits.
   */
  public @Nullable String misfit(Object time) {
    TimeKind kind = TimeKind.of(time);
    if (kind == null) {
      return "can never expire, being %s"
          .formatted(
              time instanceof Double ? time : "of the type " + ValueType.of(time).displayName());
    }
    long number = kind.isNumber() ? TimePoint.of(time).whole() : 0;
    Unit apparent = numberCutoff().unitOf(number);
    if (apparent != null && apparent != unit) {
      return "looks like %s (%d), though the retention counts in %s"
          .formatted(apparent.label(), number, unit.label());
    }
    return number / unit.perSecond > YEAR_10000_SECONDS
        ? "is after the year 9999 in %s (%d)".formatted(unit.label(), number)
        : null;
  }

  /** As of {@link #clockSeconds}. */
  public NumberCutoff numberCutoff() {
    return new NumberCutoff(unit, clockSeconds - seconds);
  }

  /** Each move sends the catalog to every process, so there are few. */
  private static long stepSeconds(long seconds) {
    return Math.clamp(seconds / STEPS, 1, MAX_STEP_SECONDS);
  }

  public static Retention read(ByteReader in, int format) {
    return new Retention(
        in.readVarLong(),
        in.readEnum(Unit.values()),
        in.readSignedVarLong(),
        format < 4 ? Rules.ofEarlierReleases(format == 3 && in.readBoolean()) : Rules.read(in));
  }

  public void write(ByteWriter out) {
    out.writeVarLong(seconds);
    out.writeEnum(unit);
    out.writeSignedVarLong(clockSeconds);
    rules.write(out);
  }
}
