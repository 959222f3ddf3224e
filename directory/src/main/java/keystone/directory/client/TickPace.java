package keystone.directory.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.IntSupplier;
import keystone.runtime.Pacer;
import keystone.runtime.PacketGap;

/**
 * How far apart a session's ticks leave. The packets to spare are the leader's.
 *
 * <p>Among a few proxies each lane has its own pace. Among many, both lanes leave together and the
 * leader answers them together (T13). The gap then follows the leader's round trip, so one that
 * falls behind gets fewer ticks. See journal/leader-packets.md.
 */
final class TickPace {
  /** Both lanes of so many proxies, in every period, make 8,000 answers a second. */
  private static final int FEW_PROXIES = 12;

  /** No tick waits for longer, even to follow one that is late. */
  static final long MAX_GAP_NANOS = MILLISECONDS.toNanos(30);

  private final Pacer pacer;
  private final IntSupplier proxies;
  private final PacketGap gap;
  private long lastOfEitherNanos;

  TickPace(Pacer pacer, IntSupplier proxies, long nowNanos) {
    this.pacer = pacer;
    this.proxies = proxies;
    gap = new PacketGap(pacer);
    lastOfEitherNanos = nowNanos;
  }

  /** Takes that of a tick for a version. */
  void noteRoundTrip(long nanos) {
    gap.noteRoundTrip(nanos);
  }

  void noteSent(long nowNanos) {
    lastOfEitherNanos = nowNanos;
  }

  /** Never on a loop that is not paced, whose few clients would only wait for each other. */
  boolean joinsLanes() {
    return proxies.getAsInt() > FEW_PROXIES && pacer.periodNanos() > 0;
  }

  /** How long a tick must have been out, for the leader's sake, before another joins it. */
  long sharedGapNanos() {
    int count = proxies.getAsInt();
    return count > FEW_PROXIES ? Math.min(gap.bestNanos(2 * count), MAX_GAP_NANOS) : 0;
  }

  /** The earliest time for a tick for a version, given that of the last. */
  long versionAfter(long lastNanos) {
    int lanes = 2 * proxies.getAsInt();
    return joinsLanes() ? bothAfter() : gap.after(lastNanos, lanes, lanes);
  }

  /**
   * The same for work. An entry costs the members several times what a version does, so a lone
   * proxy's leaves in every second period (journal/directory-cost.md). Several would fill each
   * other's gaps, and nothing hides a commit's wait (journal/commit-time.md).
   */
  long workAfter(long lastNanos) {
    if (joinsLanes()) {
      return bothAfter();
    }
    long nextNanos = pacer.periodAfter(lastNanos);
    return proxies.getAsInt() == 1 ? pacer.periodAfter(nextNanos) : nextNanos;
  }

  /** A short period shows that the clients bear little. */
  private long bothAfter() {
    long periodNanos = pacer.periodNanos();
    long gapNanos = Math.max(periodNanos, sharedGapNanos() * periodNanos / Pacer.MAX_PERIOD_NANOS);
    // An alarm rounds up to a turn, so with half a turn less this is the nearest.
    return lastOfEitherNanos + gapNanos - periodNanos / 6;
  }
}
