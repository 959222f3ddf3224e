package keystone.model.catalog;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MINUTES;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * For how long a type's edges are kept, by which the directory moves their cutoff (E2).
 *
 * @param unit that in which an integer time counts from 1970
 * @param clockSeconds the time, since 1970, as of which the cutoff was last moved
 * @param floats as in {@link Expiry}
 */
public record Retention(long seconds, Unit unit, long clockSeconds, boolean floats) {
  /** A longer gap since the last move is closed only by an operator. */
  public static final long MAX_GAP_SECONDS = DAYS.toSeconds(1);

  /** A hundred years, which keeps every cutoff within a long in any unit. */
  public static final long MAX_SECONDS = DAYS.toSeconds(36_525);

  private static final int STEPS = 1_000;
  private static final long MAX_STEP_SECONDS = MINUTES.toSeconds(10);

  /** The ordinals are stored, so new ones go last. */
  public enum Unit {
    SECONDS(1),
    MILLISECONDS(1_000),
    MICROSECONDS(1_000_000),
    NANOSECONDS(1_000_000_000);

    private final long perSecond;

    Unit(long perSecond) {
      this.perSecond = perSecond;
    }
  }

  /** One whose first move is due at once, even by a clock that is a moment behind this one. */
  public static Retention declared(long seconds, Unit unit, long nowSeconds) {
    return new Retention(seconds, unit, nowSeconds - usualLagSeconds(seconds), false);
  }

  /** How far {@link #clockSeconds} may be behind the clock while all is well. */
  public long usualLagSeconds() {
    return usualLagSeconds(seconds);
  }

  private static long usualLagSeconds(long seconds) {
    return 2 * stepSeconds(seconds);
  }

  public Retention withFloats(boolean count) {
    return new Retention(seconds, unit, clockSeconds, count);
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
    return new Retention(seconds, unit, nowSeconds, floats);
  }

  /** What has expired as of {@link #clockSeconds}. */
  public Expiry expiry(int type, int property) {
    long before = clockSeconds - seconds;
    long limit = Long.MAX_VALUE / unit.perSecond;
    return new Expiry(
        type, property, Math.clamp(before, -limit, limit) * unit.perSecond, before, floats);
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
        format >= 3 && in.readBoolean());
  }

  public void write(ByteWriter out) {
    out.writeVarLong(seconds);
    out.writeEnum(unit);
    out.writeSignedVarLong(clockSeconds);
    out.writeBoolean(floats);
  }
}
