package keystone.store.job;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongSupplier;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;

/**
 * Keeps a node's long jobs behind its queries. An idle node works as fast as it can. On one that is
 * serving reads, the jobs of each kind share a rate, so that no kind holds up another.
 *
 * <p>It mainly paces rows rather than this thread's time, because most of what a row costs is spent
 * elsewhere: in the upload, the blob service, the other replicas and the collector. Call it on the
 * worker loop.
 */
public final class JobPace {

  /** About a quarter of a core. */
  static final long MOST_ROWS_PER_SECOND = 1_000_000;

  /** An index build starts on every node at once, in code that may not have been compiled. */
  static final long FIRST_ROWS_PER_SECOND = 250_000;

  /** After so many rows, its rate grows with the square of those that it has done. */
  private static final double SLOW_ROWS = 1_000_000;

  /**
   * Beyond {@link #MOST_ROWS_PER_SECOND}, a build takes one part in so many of the worker's time.
   */
  private static final int BUILD_DUTY = 3;

  static final long BUSY_READS_PER_SECOND = 500;

  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(200);

  /** Jobs let loose in a lull would still be running flat out when the queries came back. */
  private static final long LULL_NANOS = SECONDS.toNanos(10);

  private final Loop worker;
  private final LongSupplier readCount;
  private long windowStartNanos;
  private long readsBeforeWindow;
  private volatile long busyUntilNanos;
  private final Map<JobKind, Long> nextFreeNanos = new EnumMap<>(JobKind.class);
  private int newestIndex;
  private long indexedRows;

  /** Takes the number of reads that the node has served, which other threads raise. */
  public JobPace(Loop worker, LongSupplier readCount) {
    this.worker = worker;
    this.readCount = readCount;
    windowStartNanos = worker.nowNanos();

    busyUntilNanos = windowStartNanos;
  }

  /** Notes whether reads have been arriving. To be called at least about once a second. */
  public void observe() {
    long elapsedNanos = worker.nowNanos() - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      long reads = readCount.getAsLong();
      if ((reads - readsBeforeWindow) * 1e9 / (double) elapsedNanos >= BUSY_READS_PER_SECOND) {
        busyUntilNanos = worker.nowNanos() + LULL_NANOS;
      }
      readsBeforeWindow = reads;
      windowStartNanos += elapsedNanos;
    }
  }

  /** Whether they have lately. Any thread may call. */
  public boolean isServing() {
    return worker.nowNanos() - busyUntilNanos < 0;
  }

  /**
   * Makes the calling fiber wait until these rows of a purge or a large merge have been paid for.
   */
  public void spend(JobKind kind, long rows) {
    pause(kind, nanosFor(rows, MOST_ROWS_PER_SECOND), 0);
  }

  /**
   * The same for a build, given the highest id of any index.
   *
   * @param busyNanos for how long these rows have held the worker
   * @param waitedNanos for how long they have waited for anything else, which counts as paid
   */
  void spendOnIndex(int newest, long rows, long busyNanos, long waitedNanos) {
    indexedRows = (newest > newestIndex ? 0 : indexedRows) + rows;
    newestIndex = Math.max(newestIndex, newest);
    double rate =
        FIRST_ROWS_PER_SECOND * Math.pow(Math.max(1, (double) indexedRows / SLOW_ROWS), 2);
    long leastNanos = Math.min(BUILD_DUTY * busyNanos, nanosFor(rows, MOST_ROWS_PER_SECOND));
    pause(JobKind.INDEX, Math.max(leastNanos, nanosFor(rows, (long) rate)), waitedNanos);
  }

  private static long nanosFor(long rows, long rowsPerSecond) {
    return rows * SECONDS.toNanos(1) / rowsPerSecond;
  }

  private void pause(JobKind kind, long nanos, long waitedNanos) {
    observe();
    long now = worker.nowNanos();
    if (isServing() && nanos > 0) {
      long queuedNanos = nextFreeNanos.getOrDefault(kind, now - waitedNanos) - now;
      long waitNanos = Math.max(-waitedNanos, queuedNanos) + nanos;
      nextFreeNanos.put(kind, now + waitNanos);
      if (waitNanos > 0) {
        Fiber.sleep(waitNanos);
      }
    }
  }
}
