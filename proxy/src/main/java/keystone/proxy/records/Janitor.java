package keystone.proxy.records;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import keystone.directory.client.FailedJobs;
import keystone.model.KeystoneException;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;

/**
 * A proxy's background work, as endless fibers. Every proxy does it, with no leader: all of it is
 * ordinary transactions, so two that do the same thing only conflict.
 */
public final class Janitor {
  public static final long EXPIRY_PERIOD_NANOS = HOURS.toNanos(1);

  /**
   * A job that has failed is tried again this soon, and has recovered after so long without
   * failing.
   */
  private static final long RETRY_NANOS = SECONDS.toNanos(10);

  private final Loop loop;
  private final Transactor transactor;

  public Janitor(Loop loop, Transactor transactor) {
    this.loop = loop;
    this.transactor = transactor;
  }

  /** Takes over each staged delete that has no worker, as when its proxy has died. */
  public void resumeDeletes() {
    repeat(
        "The search for unfinished deletes",
        OrphanedDeletes.PERIOD_NANOS,
        new OrphanedDeletes(loop, transactor)::review);
  }

  /**
   * Opens an earlier release's graph if it has no unfinished delete, for work that needs no proxy.
   */
  public void passInheritedDeletes() {
    OrphanedDeletes.openIfInherited(transactor);
  }

  public void expireKeys() {
    repeat(
        "The expiry of idempotency keys",
        EXPIRY_PERIOD_NANOS,
        () -> IdempotencyKey.expireAll(transactor));
  }

  /**
   * Does some work about once in each period, for ever.
   *
   * @param job its name, as the subject of a sentence
   */
  public void repeat(String job, long periodNanos, Runnable work) {
    repeat(job, () -> periodNanos, work);
  }

  /** The same, with a period that can change. */
  public void repeat(String job, LongSupplier nextPeriodNanos, Runnable work) {
    AtomicBoolean failing = new AtomicBoolean();
    long failedAtNanos = 0;
    while (true) {
      long periodNanos = nextPeriodNanos.getAsLong();
      long pauseNanos = failing.get() ? Math.min(periodNanos, RETRY_NANOS) : periodNanos;
      Fiber.sleep(loop.random().nextLong(pauseNanos / 2, pauseNanos * 3 / 2));
      try {
        work.run();
        failing.set(failing.get() && loop.nowNanos() - failedAtNanos < RETRY_NANOS);
      } catch (KeystoneException e) {
        failedAtNanos = loop.nowNanos();
        failing.set(true);
        transactor.report(new FailedJobs.Failure(job, e, _ -> failing.get()));
      }
    }
  }
}
