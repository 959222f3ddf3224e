package keystone.proxy.read;

import keystone.wire.health.PeerHealth;

/**
 * Bounds what one loop asks of standbys in place of an unhealthy primary, when data is cold (R9).
 *
 * <p>A standby may lack even a partition's footers, so a read costs it many times as much. Given
 * all of a busy node's reads it would be late in its turn, without end. So only so many targets are
 * out at once. Each that a standby answers sooner than the primary would have makes room for one
 * more, and any other for one less. Warm standbys soon get everything, while cold or busy ones get
 * little for as long as the primary answers at all.
 */
final class StandbyLimit {
  private static final long LEAST_TARGETS = 64;

  private long limit = LEAST_TARGETS;
  private long targetsOut;
  private long endedAtNanos;
  private boolean anyWaiting;

  void sent(int targets) {
    targetsOut += targets;
  }

  /** Targets that passed a primary over were answered, or else refused or withdrawn. */
  void ended(ReadLink primary, int targets, boolean answered, long sentAtNanos, long nowNanos) {
    limit = limitBeside(primary.health, nowNanos);
    if (!answered || nowNanos - sentAtNanos > primary.health.likelyWaitNanos()) {
      limit = Math.max(LEAST_TARGETS, limit - targets);
    } else if (anyWaiting || 2 * targetsOut > limit) {
      limit += targets;
    }
    targetsOut -= targets;
    endedAtNanos = nowNanos;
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
    return primary.health.isBroken() || targetsOut < limitBeside(primary.health, nowNanos);
  }

  /** Whether a new request may pass the primary over. If not, it queues there for its hedge. */
  boolean mayPassOver(ReadLink primary, long nowNanos) {
    return primary.health.isBroken() || (!anyWaiting && mayHedge(primary, nowNanos));
  }

  /** What standbys did before this trouble began says little of them now. */
  private long limitBeside(PeerHealth primary, long nowNanos) {
    return nowNanos - endedAtNanos > primary.unhealthyNanos(nowNanos) ? LEAST_TARGETS : limit;
  }
}
