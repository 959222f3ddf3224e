package keystone.blob.service;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Draws the delays and errors that {@link Faults} describe. Any thread may call. */
final class FaultInjector {
  /** How many standard deviations a normal distribution's 99th percentile is from its median. */
  private static final double P99_DEVIATIONS = 2.3263;

  private static final int LEAST_SLICE_BYTES = 64 << 10;
  private static final int MOST_SLICE_BYTES = 256 << 10;
  private static final int SLICES_PER_SECOND = 400;

  private final AtomicLong linkFreeAtNanos = new AtomicLong(System.nanoTime());
  private volatile Faults faults;

  FaultInjector(Faults faults) {
    this.faults = faults;
  }

  Faults faults() {
    return faults;
  }

  void set(Faults faults) {
    this.faults = faults;
  }

  boolean drawError() {
    return ThreadLocalRandom.current().nextDouble() < faults.errorRate();
  }

  long drawLatencyNanos() {
    Faults now = faults;
    if (now.medianLatencyMillis() == 0) {
      return 0;
    }
    double sigma = Math.log(now.p99LatencyMillis() / now.medianLatencyMillis()) / P99_DEVIATIONS;
    double factor = Math.exp(sigma * ThreadLocalRandom.current().nextGaussian());
    return (long) (now.medianLatencyMillis() * factor * 1e6);
  }

  /**
   * Bodies cross the link in slices, so that a large one does not hold up small ones. Each wakes
   * both ends, so a fast link takes larger ones.
   */
  int sliceBytes() {
    long bytesPerSecond = faults.bytesPerSecond();
    return bytesPerSecond == 0
        ? MOST_SLICE_BYTES
        : Math.clamp(bytesPerSecond / SLICES_PER_SECOND, LEAST_SLICE_BYTES, MOST_SLICE_BYTES);
  }

  /** Queues bytes on the one shared link, and says how long it is until they have crossed it. */
  long reserveNanos(long bytes) {
    long bytesPerSecond = faults.bytesPerSecond();
    if (bytesPerSecond == 0) {
      return 0;
    }
    long nowNanos = System.nanoTime();
    long costNanos = (long) (bytes * 1e9 / bytesPerSecond);
    return linkFreeAtNanos.updateAndGet(
            freeAt -> (freeAt - nowNanos > 0 ? freeAt : nowNanos) + costNanos)
        - nowNanos;
  }
}
