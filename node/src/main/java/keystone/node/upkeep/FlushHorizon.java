package keystone.node.upkeep;

import keystone.node.primary.Pace;

/**
 * How far a flush may reach (F1). Usually that is the oldest running snapshot. When writes are
 * about to be refused for lack of memory, it is the version of two seconds ago if that is later:
 * one idle transaction must not stop everyone's writes. It can go on reading at its pin (F5).
 */
public final class FlushHorizon {
  private static final int GRACE_TICKS = 20;

  /** A quicker write gets about a hundred tries for room before it fails. */
  private static final int SLOW_TICKS = 2;

  private final long[] recentVersions = new long[GRACE_TICKS];
  private int oldest;
  private long oldestSnapshot;
  private long version;

  /** Takes the directory's latest word. */
  public void moved(long newOldestSnapshot, long newVersion) {
    oldestSnapshot = newOldestSnapshot;
    version = newVersion;
  }

  /** The latest version that the directory has told of. */
  public long version() {
    return version;
  }

  public void tick() {
    recentVersions[oldest] = version;
    oldest = (oldest + 1) % GRACE_TICKS;
  }

  /** That of a write of one round, by its snapshot. */
  public Pace paceOf(long snapshot) {
    long slowBelow = recentVersions[Math.floorMod(oldest - SLOW_TICKS, GRACE_TICKS)];
    if (snapshot < slowBelow) {
      return Pace.SLOW;
    }
    return oldestSnapshot < slowBelow ? Pace.OVERTAKING : Pace.QUICK;
  }

  long reach(boolean desperate) {
    return desperate ? Math.max(oldestSnapshot, recentVersions[oldest]) : oldestSnapshot;
  }
}
