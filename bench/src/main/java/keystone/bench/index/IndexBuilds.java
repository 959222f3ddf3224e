package keystone.bench.index;

import java.io.IOException;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import keystone.bench.load.BoltClient;

/** Builds and drops an index again and again, through whatever faults the cluster has. */
public final class IndexBuilds {
  private static final String CREATE =
      "CREATE INDEX churn IF NOT EXISTS FOR (a:Account) ON (a.risk)";
  private static final String AWAIT = "CALL db.awaitIndex('churn', 2)";
  private static final String DROP = "DROP INDEX churn IF EXISTS";
  private static final Duration RETRY_GAP = Duration.ofMillis(200);

  private final BoltClient client;
  private final DoubleSummaryStatistics seconds = new DoubleSummaryStatistics();
  private final Completions completions = new Completions(System.nanoTime());
  private final CompletableFuture<Void> builder;
  private volatile boolean stopped;
  private double unfinishedSeconds;

  /** Returns once the first build has begun, so that no run is without one. */
  public IndexBuilds(BoltClient client) throws IOException {
    this.client = client;
    client.run(DROP);
    client.run(CREATE);
    this.builder = CompletableFuture.runAsync(this::buildUntilStopped, Thread::startVirtualThread);
  }

  /** The longest time without a completed build that reaches into this span of time. */
  public Duration longestGap(long fromNanos, long toNanos) {
    return completions.longestGap(fromNanos, toNanos);
  }

  /** Abandons the build under way, and describes them all. */
  public String stop() throws IOException {
    stopped = true;
    builder.join();
    client.run(DROP);
    return String.format(
        Locale.ROOT,
        "Index builds: %d, of %.1f s on average and %.1f s at most; one more was dropped after %.0f s",
        seconds.getCount(),
        seconds.getAverage(),
        Math.max(0, seconds.getMax()),
        unfinishedSeconds);
  }

  private void buildUntilStopped() {
    while (true) {
      long startNanos = System.nanoTime();
      boolean built = untilItSucceeds(CREATE) && untilItSucceeds(AWAIT);
      unfinishedSeconds = (System.nanoTime() - startNanos) / 1e9;
      if (!built) {
        return;
      }
      seconds.accept(unfinishedSeconds);
      completions.add(System.nanoTime());
      untilItSucceeds(DROP);
    }
  }

  /** Returns false if the builds were stopped first. */
  private boolean untilItSucceeds(String cypher) {
    while (!stopped) {
      try {
        client.run(cypher);
        return true;
      } catch (IOException _) {
        // The wait has timed out, or a fault has broken in.
        LockSupport.parkNanos(RETRY_GAP.toNanos());
      }
    }
    return false;
  }
}
