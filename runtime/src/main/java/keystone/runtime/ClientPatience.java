package keystone.runtime;

/**
 * The longest that a process may hold its clients' work back. All its loops share one, so the
 * answer does not depend on how the connections are spread. Thread-safe.
 *
 * <p>A client that waits for each answer before it asks again pays for a hold in throughput, and no
 * rate tells such clients from a pool's. So the limit is a part of the time that the clients
 * themselves leave between requests, and is zero while they are few.
 */
final class ClientPatience {
  /** A request is held two or three times in all, so this adds about what its client idled. */
  private static final double IDLE_SHARE = 1 / 2.0;

  /** And this adds a quarter to its latency. */
  private static final double BUSY_SHARE = 1 / 16.0;

  /** A hold must gather more than this many requests to be worth making. */
  private static final int FEW_REQUESTS = 6;

  private long addedNanos;

  // Sums that fade.
  private double elapsedNanos;
  private double requests;
  private double patienceNanos;

  ClientPatience(long nowNanos) {
    addedNanos = nowNanos;
  }

  /** What one request's client would bear. */
  static double of(long busyNanos, long idleNanos) {
    return BUSY_SHARE * (double) Math.min(busyNanos, Pacer.MEMORY_NANOS)
        + IDLE_SHARE * (double) Math.min(idleNanos, Pacer.MEMORY_NANOS);
  }

  /** Takes a loop's latest requests, with the sum of their patience, and returns the limit. */
  synchronized long add(int newRequests, double newPatienceNanos, long nowNanos) {
    long sinceNanos = Math.max(0, nowNanos - addedNanos);
    double kept = StrictMath.exp(-(double) sinceNanos / Pacer.MEMORY_NANOS);
    addedNanos += sinceNanos;
    elapsedNanos = kept * elapsedNanos + (double) sinceNanos;
    requests = kept * requests + newRequests;
    patienceNanos = kept * patienceNanos + newPatienceNanos;
    if (requests < FEW_REQUESTS) {
      return 0;
    }
    double bearable = Math.min(patienceNanos / requests, (double) Pacer.MAX_GAP_NANOS);
    return (long) Math.max(0, bearable - FEW_REQUESTS * elapsedNanos / requests);
  }
}
