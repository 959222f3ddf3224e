package keystone.blob.lease;

import java.time.Duration;
import keystone.blob.Urgency;

/**
 * The times by which a {@link BucketLease} is kept.
 *
 * @param durationNanos how long it lasts after the start of the reading that renewed it. Uploads
 *     that cannot be confirmed are given up after as long
 * @param urgency that of each read
 * @param maxPauseNanos the most that a backoff waits
 */
public record LeaseTerms(long durationNanos, Urgency urgency, long maxPauseNanos) {
  public static LeaseTerms ofNode(Duration duration) {
    return new LeaseTerms(duration.toNanos(), Markers.PROMPT, duration.toNanos() / 4);
  }

  /**
   * How long a marker that has been read is fresh, and how long an endpoint is left alone for each
   * request of a periodic reading. It is a second for a node.
   */
  long stepNanos() {
    return durationNanos / 10;
  }
}
