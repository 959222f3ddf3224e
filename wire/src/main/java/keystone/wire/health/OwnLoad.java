package keystone.wire.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import keystone.runtime.Loop;

/**
 * How much of its time a storage node's core loop has lately worked, which stands for its peers'
 * too (P10i). A benching gives them more work, on cold caches, and the less time they have to spare
 * the longer their backlog lasts. So a busy node is slower to ask for one. See
 * journal/bad-seconds.md.
 */
public final class OwnLoad {
  /** What a loop that never rests would wait. It is well short of being suspected. */
  private static final long MOST_PATIENCE_NANOS = 2 * Thresholds.TOGETHER_NANOS;

  /** Longer than a lapse, in which the loop may have little to do. */
  private static final double MEMORY_NANOS = SECONDS.toNanos(1);

  private final Loop loop;
  private long sampledAtNanos;
  private long cpuNanos;
  private double share;

  public OwnLoad(Loop loop) {
    this.loop = loop;
    sampledAtNanos = loop.nowNanos();
  }

  /** Call it on the loop, about ten times a second. */
  public void sample() {
    long elapsedNanos = loop.nowNanos() - sampledAtNanos;
    long workedNanos = loop.cpuNanos() - cpuNanos;
    sampledAtNanos += elapsedNanos;
    cpuNanos += workedNanos;
    share = Math.min(1, (share * MEMORY_NANOS + workedNanos) / (MEMORY_NANOS + elapsedNanos));
  }

  /** For how long a peer may be late before this node complains. A light load adds little. */
  public long patienceNanos() {
    return (long) (share * share * MOST_PATIENCE_NANOS);
  }
}
