package keystone.wire.settings;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * The cluster's settings (K15). Each is stored in whole seconds.
 *
 * @param eraseWithin how long deleted data may stay in the bucket and on disks
 * @param history how far back a restore can reach. With none there is no archive, and no scheduled
 *     checkpoint
 * @param maxKeep the longest that any checkpoint lives, which follows from the other two
 */
public record ClusterSettings(Duration eraseWithin, Duration history, Duration maxKeep) {
  private static final Duration DEFAULT_ERASE_WITHIN = Duration.ofDays(7);
  private static final Duration DEFAULT_HISTORY = Duration.ofDays(1);
  private static final int CHECKPOINTS_A_SPAN = 4;

  /** The time for erasure is at least so many times the history. */
  private static final int LEAST_SPANS = 3;

  /** A checkpoint may always live as long as if the history were one of so many parts of it. */
  private static final int SHARES = 7;

  public ClusterSettings {
    eraseWithin = Duration.ofSeconds(eraseWithin.toSeconds());
    history = Duration.ofSeconds(history.toSeconds());
    maxKeep = Duration.ofSeconds(maxKeep.toSeconds());
  }

  /**
   * Fills a choice up with the defaults. The history's is a day, or a seventh of the time for
   * erasure if that is less.
   *
   * @throws IllegalArgumentException if the choice cannot be kept to
   */
  public static ClusterSettings of(SettingsChoice choice) {
    Duration eraseWithin =
        choice.eraseWithin() != null ? choice.eraseWithin() : DEFAULT_ERASE_WITHIN;
    Duration share = Duration.ofSeconds(Math.ceilDiv(eraseWithin.toSeconds(), SHARES));
    Duration history =
        choice.history() != null
            ? choice.history()
            : Collections.min(List.of(DEFAULT_HISTORY, share));
    // Replaced objects outlive their manifests, so no shorter time could be kept to.
    if (eraseWithin.toMinutes() < 10) {
      throw new IllegalArgumentException("--erase-within must be at least 10m");
    }
    if (!history.isZero() && history.toMinutes() < 1) {
      throw new IllegalArgumentException("--history must be at least 1m, or 0s for none");
    }
    if (history.multipliedBy(LEAST_SPANS).compareTo(eraseWithin) > 0) {
      throw new IllegalArgumentException(
          "--history keeps deleted data, so --erase-within must be at least three times as long, and they would be "
              + new SettingsChoice(eraseWithin, history));
    }
    return new ClusterSettings(
        eraseWithin, history, lifetimeFor(longer(history, eraseWithin.dividedBy(SHARES))));
  }

  /** The least settings under which checkpoints live so long: scheduled ones, and any at all. */
  public static ClusterSettings leastFor(long lifetimeSeconds, long maxKeepSeconds) {
    long historySeconds =
        Math.ceilDiv(lifetimeSeconds * CHECKPOINTS_A_SPAN, CHECKPOINTS_A_SPAN + 1);
    long eraseSeconds = maxKeepSeconds > lifetimeSeconds ? eraseSecondsFor(maxKeepSeconds) : 0;
    return new ClusterSettings(
        Duration.ofSeconds(Math.max(eraseSeconds, historySeconds * LEAST_SPANS)),
        Duration.ofSeconds(historySeconds),
        Duration.ofSeconds(maxKeepSeconds));
  }

  /** Several give the same life in whole seconds. One in whole minutes is the likeliest. */
  private static long eraseSecondsFor(long maxKeepSeconds) {
    long factor = CHECKPOINTS_A_SPAN * SHARES;
    long least = Math.ceilDiv(maxKeepSeconds * factor, CHECKPOINTS_A_SPAN + 1);
    long most = Math.ceilDiv((maxKeepSeconds + 1) * factor, CHECKPOINTS_A_SPAN + 1) - 1;
    return Math.max(least, most - most % 60);
  }

  /**
   * Changes what was chosen, and keeps the rest.
   *
   * @throws IllegalArgumentException as {@link #of} does
   */
  public ClusterSettings with(SettingsChoice choice) {
    return of(
        new SettingsChoice(
            choice.eraseWithin() != null ? choice.eraseWithin() : eraseWithin,
            choice.history() != null ? choice.history() : history));
  }

  /** The least settings that delete nothing sooner than either. */
  public ClusterSettings orLonger(ClusterSettings other) {
    return new ClusterSettings(
        longer(eraseWithin, other.eraseWithin),
        longer(history, other.history),
        longer(maxKeep, other.maxKeep));
  }

  /**
   * What purges may take of the time for erasure (K9). A checkpoint keeps what they replace, and a
   * restore in place then keeps that checkpoint for as long again. A deleted vertex's last labels
   * also wait for two: one before their record is deleted, and one after its purge.
   */
  public Duration timeForPurges() {
    return eraseWithin.minus(maxKeep.multipliedBy(2));
  }

  /** The time between scheduled checkpoints. */
  public Duration interval() {
    return history.dividedBy(CHECKPOINTS_A_SPAN);
  }

  /** A scheduled checkpoint is needed until the next is as old as the history is long. */
  public Duration lifetime() {
    return lifetimeFor(history);
  }

  /** As a sentence for operators. */
  public String describe() {
    return "%s, and deleted data is erased within %s"
        .formatted(
            history.isZero()
                ? "No history is kept"
                : "History reaches back " + SettingsChoice.format(history),
            SettingsChoice.format(eraseWithin));
  }

  private static Duration lifetimeFor(Duration history) {
    return history.plus(history.dividedBy(CHECKPOINTS_A_SPAN));
  }

  private static Duration longer(Duration one, Duration other) {
    return one.compareTo(other) >= 0 ? one : other;
  }

  public static ClusterSettings read(ByteReader in) {
    return new ClusterSettings(readTime(in), readTime(in), readTime(in));
  }

  public void write(ByteWriter out) {
    writeTime(eraseWithin, out);
    writeTime(history, out);
    writeTime(maxKeep, out);
  }

  static Duration readTime(ByteReader in) {
    return Duration.ofSeconds(in.readVarLong());
  }

  static void writeTime(Duration time, ByteWriter out) {
    out.writeVarLong(time.toSeconds());
  }
}
