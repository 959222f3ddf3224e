package keystone.proxy.admission;

/** A balance that fills at a rate, up to a burst, and may be overdrawn. Not thread-safe. */
final class Bucket {
  static final double UNLIMITED = Double.POSITIVE_INFINITY;

  private final double burstSeconds;
  private double perSecond = UNLIMITED;
  private double balance;
  private long filledAtNanos;

  Bucket(double burstSeconds) {
    this.burstSeconds = burstSeconds;
  }

  boolean isLimited() {
    return perSecond != UNLIMITED;
  }

  /** A new limit starts with a full burst. A changed one keeps the debt. */
  void setRate(double newPerSecond, long nowNanos) {
    if (isLimited()) {
      fill(nowNanos);
    } else {
      balance = newPerSecond * burstSeconds;
      filledAtNanos = nowNanos;
    }
    perSecond = newPerSecond;
  }

  /** Takes an amount, or gives back a negative one. */
  void take(double amount, long nowNanos) {
    if (isLimited()) {
      fill(nowNanos);
      balance -= amount;
    }
  }

  /** How long until it is out of debt. */
  long waitNanos(long nowNanos) {
    return waitNanos(nowNanos, 0);
  }

  /** How long until it also has what it gains in so many seconds. */
  long waitNanos(long nowNanos, double savedSeconds) {
    if (!isLimited()) {
      return 0;
    }
    fill(nowNanos);
    return (long) Math.ceil(Math.max(0, savedSeconds - balance / perSecond) * 1e9);
  }

  private void fill(long nowNanos) {
    // Threads read the clock before they take the lock, so it can seem to run backwards.
    long elapsedNanos = Math.max(0, nowNanos - filledAtNanos);
    filledAtNanos += elapsedNanos;
    balance = Math.min(perSecond * burstSeconds, balance + perSecond * elapsedNanos / 1e9);
  }
}
