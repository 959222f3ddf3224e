package keystone.node.upkeep;

/**
 * How far a flush may reach (F1). Usually that is the oldest running snapshot. When writes are
 * about to be refused for lack of memory, it is the version of two seconds ago if that is later:
 * one idle transaction must not stop everyone's writes. It can go on reading at its pin (F5).
 */
public final class FlushHorizon {
  private static final int GRACE_TICKS = 20;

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

  long reach(boolean desperate) {
    return desperate ? Math.max(oldestSnapshot, recentVersions[oldest]) : oldestSnapshot;
  }
}
