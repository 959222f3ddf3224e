package keystone.proxy.records;

import static java.util.concurrent.TimeUnit.HOURS;

import keystone.model.KeystoneException;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A proxy's background work, as endless fibers. Every proxy does it, with no leader: all of it is
 * ordinary transactions, so two that do the same thing only conflict.
 */
public final class Janitor {
  private static final Logger LOG = LoggerFactory.getLogger(Janitor.class);
  private static final long EXPIRY_PERIOD_NANOS = HOURS.toNanos(1);

  private final Loop loop;
  private final Transactor transactor;

  public Janitor(Loop loop, Transactor transactor) {
    this.loop = loop;
    this.transactor = transactor;
  }

  /** Takes over each staged delete that has no worker, as when its proxy has died. */
  public void resumeDeletes() {
    repeat(OrphanedDeletes.PERIOD_NANOS, new OrphanedDeletes(loop, transactor)::review);
  }

  /**
   * Opens an earlier release's graph if it has no unfinished delete, for work that needs no proxy.
   */
  public void passInheritedDeletes() {
    OrphanedDeletes.openIfInherited(transactor);
  }

  public void expireKeys() {
    repeat(EXPIRY_PERIOD_NANOS, () -> IdempotencyKey.expireAll(transactor));
  }

  /** Does some work about once in each period, for ever. */
  public void repeat(long periodNanos, Runnable work) {
    while (true) {
      Fiber.sleep(loop.random().nextLong(periodNanos / 2, periodNanos * 3 / 2));
      try {
        work.run();
      } catch (KeystoneException e) {
        LOG.info("Background work is put off: {}", e.getMessage());
      }
    }
  }
}
