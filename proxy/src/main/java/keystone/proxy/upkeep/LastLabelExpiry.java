package keystone.proxy.upkeep;

import static java.util.concurrent.TimeUnit.SECONDS;

import keystone.directory.client.HistoryErasure;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.proxy.records.Janitor;
import keystone.proxy.records.NeedlessEndings;
import keystone.proxy.system.Administration;
import keystone.query.graph.EntryTable;
import keystone.runtime.Fiber;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryState;

/**
 * Says when deleted vertices' last labels may go: once every checkpoint has their records (K13).
 */
public final class LastLabelExpiry {
  /** In the life of a checkpoint, which follows the time for erasure. */
  private static final int ROUNDS = 30;

  private static final long LEAST_PERIOD_NANOS = SECONDS.toNanos(5);

  private final Administration own;
  private long maxKeepSeconds;

  public LastLabelExpiry(Administration own) {
    this.own = own;
  }

  long periodNanos() {
    return Math.clamp(
        SECONDS.toNanos(maxKeepSeconds / ROUNDS), LEAST_PERIOD_NANOS, Janitor.EXPIRY_PERIOD_NANOS);
  }

  public void review() {
    Catalog catalog = own.latestCatalog();
    if (!LabelMarks.all(catalog.labels(), catalog.properties()).isEmpty()) {
      maxKeepSeconds = own.history().maxKeepSeconds();
      tryToExpire();
    }
  }

  /**
   * Deletes all that there are, and first the checkpoints that need them. It comes before an
   * erasure takes its version (K9).
   *
   * @param waiting may throw to give up
   */
  public void expireAll(HistoryErasure history, Runnable waiting) {
    if (own.readPinned(today -> endingsAt(today).areAnyStored())) {
      long version = own.readPinned(Administration.Pinned::version);
      // An entry after the version, which an idle cluster needs to pass it.
      own.leaseIds(0);
      history.renew(version);
      while (!tryToExpire()) {
        waiting.run();
        Fiber.sleep(LEAST_PERIOD_NANOS);
      }
    }
  }

  /** Returns false if the earliest checkpoint is not ready yet, or is dropped meanwhile. */
  private boolean tryToExpire() {
    return own.readPinned(today -> {
      // Asked after that version was taken, so a checkpoint that it lacks is a later one.
      HistoryState history = own.history();
      for (Checkpoint checkpoint : history.listed()) {
        try {
          if (!checkpoint.isReady()) {
            return false;
          }
          if (!precedesRestore(checkpoint, history)) {
            return own.readCheckpoint(
                checkpoint.name(),
                then -> then.version() == checkpoint.version() && expire(today, then));
          }
        } catch (KeystoneException e) {
          if (own.history().listed().contains(checkpoint)) {
            throw e;
          }
          return false;
        }
      }
      return expire(today, today);
    });
  }

  /**
   * One from before a restore in place lacks the records that came with the graph, and needs none.
   * They have had their wait in the earlier cluster.
   */
  private boolean precedesRestore(Checkpoint checkpoint, HistoryState history) {
    return checkpoint.version() < history.inheritance().version()
        && own.readCheckpoint(checkpoint.name(), then -> !then.catalog().hasNames());
  }

  private boolean expire(Administration.Pinned today, Administration.Pinned earliest) {
    endingsAt(today).deleteAsOf(readerOf(earliest), earliest.version());
    return true;
  }

  private NeedlessEndings endingsAt(Administration.Pinned today) {
    return new NeedlessEndings(own, readerOf(today), today.version());
  }

  private static EntryTable.Reader readerOf(Administration.Pinned version) {
    Administration.Reader reader = version.reader();
    return (spec, input, _) -> reader.open(spec, input);
  }
}
