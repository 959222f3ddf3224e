package keystone.directory.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A proxy's background jobs whose last try failed, which its ticks report to the leader. */
public final class FailedJobs {
  /** The time between two reports. */
  public static final long REPORT_NANOS = SECONDS.toNanos(1);

  private static final Logger LOG = LoggerFactory.getLogger(FailedJobs.class);
  private static final int MOST_REPORTED = 16;

  /**
   * One failure of a job.
   *
   * @param job its name, as the subject of a sentence
   * @param reason without any of users' data
   * @param life for how long it is reported, unless the job fails again
   * @param stands whether it still holds under a later catalog. Another proxy may do the job
   */
  public record Failure(String job, String reason, Duration life, Predicate<Catalog> stands) {
    /** Longer than it takes for a job to be tried, and to fail, again. */
    private static final Duration USUAL_LIFE = Duration.ofMinutes(5);

    /** Of a job that will be tried again. */
    public Failure(String job, KeystoneException cause, Predicate<Catalog> stands) {
      this(job, String.valueOf(cause.getMessage()), USUAL_LIFE, stands);
    }

    String describe() {
      return job + " has failed: " + reason;
    }
  }

  private record Noted(Failure failure, long atNanos) {}

  private final Loop loop;
  private final Map<String, Noted> byJob = new LinkedHashMap<>();
  private long reportedAtNanos;

  FailedJobs(Loop loop) {
    this.loop = loop;
    reportedAtNanos = loop.nowNanos();
  }

  void add(Failure failure) {
    if (byJob.put(failure.job, new Noted(failure, loop.nowNanos())) == null) {
      LOG.warn(failure.describe());
    }
  }

  /** A sentence for each, if a report is due. */
  List<String> report(Catalog latest) {
    if (byJob.isEmpty() || loop.nowNanos() - reportedAtNanos < REPORT_NANOS) {
      return List.of();
    }
    reportedAtNanos = loop.nowNanos();
    byJob
        .values()
        .removeIf(noted ->
            reportedAtNanos - noted.atNanos > noted.failure.life.toNanos()
                || !noted.failure.stands.test(latest));
    return byJob.values().stream()
        .limit(MOST_REPORTED)
        .map(noted -> noted.failure.describe())
        .toList();
  }
}
