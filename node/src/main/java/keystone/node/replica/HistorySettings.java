package keystone.node.replica;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How much history the bucket holds.
 *
 * @param span how far back a restore can reach. With none there is no archive, and no scheduled
 *     checkpoint
 * @param maxKeep the longest that any checkpoint lives
 * @param epoch how often the archive is added to
 */
public record HistorySettings(Duration span, Duration maxKeep, Duration epoch) {
  /** For a node that takes no part, as in most tests. */
  public static final HistorySettings NONE =
      new HistorySettings(Duration.ZERO, Duration.ZERO, Duration.ZERO);

  private static final int CHECKPOINTS_A_SPAN = 4;

  /**
   * The settings that fit a time for erasure. The default span is a day, or a seventh of that time
   * if that is less.
   *
   * @throws IllegalArgumentException if a chosen span does not fit
   */
  public static HistorySettings within(Duration eraseWithin, @Nullable Duration chosen) {
    Duration share = eraseWithin.dividedBy(7);
    Duration span = chosen != null ? chosen : Collections.min(List.of(Duration.ofDays(1), share));
    if (!span.isZero() && span.toMinutes() < 1) {
      throw new IllegalArgumentException("--history must be at least 1m, or 0s for none");
    }
    if (span.multipliedBy(3).compareTo(eraseWithin) > 0) {
      throw new IllegalArgumentException(
          "--history keeps deleted data, so --erase-within must be at least three times as long");
    }
    return new HistorySettings(
        span, lifetimeFor(Collections.max(List.of(span, share))), Duration.ofSeconds(1));
  }

  /** So short that a simulation sees several checkpoints come and go. */
  public static HistorySettings tiny() {
    return new HistorySettings(
        Duration.ofSeconds(16), Duration.ofSeconds(20), Duration.ofMillis(500));
  }

  /**
   * What purges may take of the time for erasure (K9). A checkpoint keeps what they replace, and a
   * restore in place then keeps that checkpoint for as long again. A deleted vertex's last labels
   * also wait for two: one before their record is deleted, and one after its purge.
   */
  public Duration timeForPurges(Duration eraseWithin) {
    return eraseWithin.minus(maxKeep.multipliedBy(2));
  }

  /** The time between scheduled checkpoints. */
  public Duration interval() {
    return span.dividedBy(CHECKPOINTS_A_SPAN);
  }

  /** A scheduled checkpoint is needed until the next is a whole span old. */
  public Duration lifetime() {
    return lifetimeFor(span);
  }

  private static Duration lifetimeFor(Duration span) {
    return span.plus(span.dividedBy(CHECKPOINTS_A_SPAN));
  }
}
