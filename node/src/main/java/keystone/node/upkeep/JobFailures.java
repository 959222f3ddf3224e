package keystone.node.upkeep;

import java.util.concurrent.TimeUnit;
import keystone.blob.BlobException;
import keystone.model.io.FormatException;
import keystone.store.job.JobKind;
import org.jspecify.annotations.Nullable;

/**
 * When one kind of job may next start on one partition. After an outage of the blob store that is
 * soon. A job that fails for any other reason is <em>set aside</em>: it is reported, and tried at
 * longer and longer intervals, since it will most likely fail again.
 */
final class JobFailures {
  private static final long FIRST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LONGEST_WAIT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final JobKind kind;
  private final int partition;
  private boolean hasFailed;
  private long notBeforeNanos;
  private long waitNanos = FIRST_WAIT_NANOS;
  private @Nullable String setAside;

  JobFailures(JobKind kind, int partition, long nowNanos) {
    this.kind = kind;
    this.partition = partition;
    notBeforeNanos = nowNanos;
  }

  boolean mayStart(long nowNanos) {
    return nowNanos - notBeforeNanos >= 0;
  }

  /** Whether the last try failed. */
  boolean hasFailed() {
    return hasFailed;
  }

  /** Which job is set aside and why, if it is. */
  @Nullable String setAside() {
    return setAside;
  }

  /** Says that the job has succeeded, or is no longer needed. */
  void clear() {
    hasFailed = false;
    setAside = null;
    waitNanos = FIRST_WAIT_NANOS;
  }

  void failed(Throwable failure, long nowNanos) {
    hasFailed = true;
    Throwable cause = BlobException.unwrap(failure);
    if (cause instanceof BlobException blob && blob.retryable()) {
      notBeforeNanos = nowNanos + FIRST_WAIT_NANOS;
      return;
    }
    // Other errors may quote stored values.
    boolean isPlain =
        cause instanceof BlobException
            || cause instanceof FormatException
            || cause instanceof IllegalStateException;
    setAside =
        kind.of(partition) + ": " + (isPlain ? cause.getMessage() : cause.getClass().getName());
    notBeforeNanos = nowNanos + waitNanos;
    waitNanos = Math.min(LONGEST_WAIT_NANOS, 2 * waitNanos);
  }
}
