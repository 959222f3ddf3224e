package keystone.proxy.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Bounds what one loop asks of standbys in place of an unhealthy primary, when data is cold.
 *
 * <p>A standby may lack even a partition's footers, so a read costs it many times as much. Given
 * all of a busy node's reads it would be late in its turn, without end. So only so many targets are
 * out at once. Warm standbys answer quickly and get through everything, while cold ones get little.
 * The bound grows for as long as the primary stays unhealthy.
 */
final class StandbyLimit {
  private static final long FIRST_TARGETS = 64;
  private static final long DOUBLING_NANOS = MILLISECONDS.toNanos(50);
  private static final int MAX_DOUBLINGS = 32;

  private long targetsOut;
  private boolean anyWaiting;

  /** Counts targets that have been sent to a standby, or if negative are no longer there. */
  void add(int targets) {
    targetsOut += targets;
  }

  /** Says whether requests that an unhealthy node already has are waiting for room. */
  void setAnyWaiting(boolean waiting) {
    anyWaiting = waiting;
  }

  boolean isAnyWaiting() {
    return anyWaiting;
  }

  /** Whether a request that the primary already has may be hedged. */
  boolean mayHedge(ReadLink primary, long nowNanos) {
    long doublings = primary.health.unhealthyNanos(nowNanos) / DOUBLING_NANOS;
    return primary.health.isBroken()
        || targetsOut < FIRST_TARGETS << Math.min(doublings, MAX_DOUBLINGS);
  }

  /** Whether a new request may pass the primary over. If not, it queues there for its hedge. */
  boolean mayPassOver(ReadLink primary, long nowNanos) {
    return primary.health.isBroken() || (!anyWaiting && mayHedge(primary, nowNanos));
  }
}
