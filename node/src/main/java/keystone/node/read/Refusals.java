package keystone.node.read;

import java.util.Locale;
import java.util.concurrent.atomic.AtomicLongArray;
import keystone.blob.BlobException;
import keystone.runtime.Readings;
import keystone.wire.storage.ReadReply.Reason;
import org.jspecify.annotations.Nullable;

/** Counts the reads that a node has turned away, whole or in part. Any thread may call. */
public final class Refusals {
  private final AtomicLongArray counts = new AtomicLongArray(Cause.values().length);

  /** The rule that refused. docs/monitoring.md explains each. */
  enum Cause {
    DEADLINE,
    ALL_LOOPS_FULL,
    WAITING_ROOM,
    DISPLACED,
    UNSENT_REPLIES,
    TEAM_COLD_SHARE,
    FETCH_MEMORY,
    DISK_QUEUE,
    BUCKET_QUEUE,
    BUCKET_THROTTLED,
    BUCKET_TIMEOUT,
    UNAVAILABLE,
    WRONG_COPY,
    TOO_OLD,
    TOO_LARGE,
    FAILED;

    /** For a target that the store refused, after this failure to fetch if there was one. */
    static Cause of(Reason reason, @Nullable Throwable failure) {
      return switch (reason) {
        case WRONG_COPY -> WRONG_COPY;
        case TOO_OLD -> TOO_OLD;
        case UNAVAILABLE -> UNAVAILABLE;
        case TOO_LARGE -> TOO_LARGE;
        case FAILED -> FAILED;
        case OVERLOADED -> failure instanceof BlobException blob ? of(blob) : BUCKET_THROTTLED;
      };
    }

    private static Cause of(BlobException failure) {
      return switch (failure.fullQueue()) {
        case MEMORY -> FETCH_MEMORY;
        case DISK -> DISK_QUEUE;
        case BUCKET -> BUCKET_QUEUE;
        case null ->
            failure.kind() == BlobException.Kind.TIMED_OUT ? BUCKET_TIMEOUT : BUCKET_THROTTLED;
      };
    }
  }

  void count(Cause cause) {
    counts.incrementAndGet(cause.ordinal());
  }

  public void addTo(Readings out) {
    Readings.Metric refused =
        out.counters("storage_refused_reads", "Reads turned away, whole or in part.", "cause");
    for (Cause cause : Cause.values()) {
      refused.add(cause.name().toLowerCase(Locale.ROOT), (double) counts.get(cause.ordinal()));
    }
  }
}
