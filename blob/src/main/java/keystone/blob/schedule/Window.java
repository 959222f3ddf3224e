package keystone.blob.schedule;

/**
 * How many bytes may be in flight: a floor, plus what was delivered in the last target latency.
 *
 * <p>By Little's law that grows each round trip while the store answers faster than the target, and
 * stops growing where the store's own queue makes it slower. So requests wait here, where they can
 * be ordered and dropped, without anyone knowing the store's bandwidth. Nodes that share a store
 * settle at equal shares, since each adds the same floor; and under pressure a window with a
 * shorter target shrinks to a few floors, which yields to the others without starving.
 */
final class Window {
  private long floorBytes;
  private long targetNanos = 1;
  private long updatedNanos;

  /** Deliveries, which fade with the target as their time constant. */
  private double deliveredBytes;

  void set(long newFloorBytes, long newTargetNanos) {
    floorBytes = newFloorBytes;
    // A shorter target takes effect at once, with the rate that the deliveries stand for.
    if (newTargetNanos < targetNanos / 2) {
      deliveredBytes *= (double) newTargetNanos / (double) targetNanos;
    }
    targetNanos = newTargetNanos;
  }

  long sizeBytes(long nowNanos) {
    fade(nowNanos);
    return floorBytes + (long) deliveredBytes;
  }

  void delivered(long bytes, long nowNanos) {
    fade(nowNanos);
    deliveredBytes += bytes;
  }

  private void fade(long nowNanos) {
    if (nowNanos > updatedNanos) {
      deliveredBytes *= StrictMath.exp((double) (updatedNanos - nowNanos) / targetNanos);
      updatedNanos = nowNanos;
    }
  }
}
