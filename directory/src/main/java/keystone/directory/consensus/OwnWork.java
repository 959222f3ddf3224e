package keystone.directory.consensus;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How late this member may be because of its own work (T5). Any other leader would have the same
 * work, so the followers wait that out. A member that is paused, or waits for a core, does none.
 */
final class OwnWork {
  /** Applying a failover and telling the nodes, uncompiled and with a collection. */
  private static final long NANOS_PER_PLACEMENT = MICROSECONDS.toNanos(6);

  private static final long MEMORY_NANOS = SECONDS.toNanos(30);

  private boolean sampled;
  private long sampledAtNanos;
  private long sampledCpuNanos;
  private long excusedNanos;
  private long excusedAtNanos;

  /** Takes the processor time of the member's loop. Call it about ten times a second. */
  void sample(long cpuNanos, long nowNanos) {
    long workedNanos = cpuNanos - sampledCpuNanos;
    boolean wasBusy = sampled && workedNanos > (nowNanos - sampledAtNanos) / 2;
    excuse(wasBusy ? workedNanos : 0, nowNanos);
    sampled = true;
    sampledAtNanos = nowNanos;
    sampledCpuNanos = cpuNanos;
  }

  /** An entry is coming that may change every placement. */
  void expect(int placements, long nowNanos) {
    excuse(placements * NANOS_PER_PLACEMENT, nowNanos);
  }

  long excusedNanos() {
    return excusedNanos;
  }

  /** Work of about the same length keeps the excuse up. */
  private void excuse(long nanos, long nowNanos) {
    if (nowNanos - excusedAtNanos > MEMORY_NANOS) {
      excusedNanos = 0;
    }
    if (nanos > excusedNanos / 2) {
      excusedNanos = Math.max(nanos, excusedNanos);
      excusedAtNanos = nowNanos;
    }
  }
}
