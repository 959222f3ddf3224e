package keystone.proxy.schema;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.KeyInTheWay;
import keystone.model.catalog.Unique;
import keystone.model.io.Level;
import keystone.proxy.system.Administration;
import keystone.proxy.waiting.Lifeline;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.UniqueCommand;

/**
 * Turns a key into an ordinary constraint, for a statement that it is in the way of (U12). Once
 * begun, that goes on whatever becomes of the statement.
 *
 * @param statement its end stops the wait
 */
public record KeyRelease(Administration administration, Lifeline statement) {
  private static final long PAUSE_NANOS = UniqueBuilds.PAUSE_NANOS / 10;

  /** Throws what the client is to get if the key stays. */
  public static void requireAllowed(KeyInTheWay refusal, ClusterImage cluster) {
    if (!refusal.givesWay()) {
      throw refusal;
    }
    if (!cluster.has(Level.THIRD)) {
      throw new KeystoneException(
          refusal.code(),
          refusal.getMessage() + ". The key can be released after 'admin finalize'",
          refusal);
    }
  }

  /** Returns once the label no longer has that key. */
  public void complete(Catalog.Key key) {
    Catalog catalog = administration.latestCatalog();
    for (; catalog.keys().contains(key); catalog = administration.latestCatalog()) {
      statement.check();
      int started = catalog.successorOfKey(key.label()) == null ? begin(key) : 0;
      if (started == 0 || !tryToBuild(started)) {
        statement.sleepForJob(PAUSE_NANOS);
      }
    }
  }

  /** Returns the id of the constraint to build, or 0 if another has begun it. */
  private int begin(Catalog.Key key) {
    CommandResult result = administration.call(new UniqueCommand.ReleaseKey(key));
    return Math.toIntExact(result.orThrow().value());
  }

  /** What it leaves undone is done by every proxy's background job, which also reports failures. */
  private boolean tryToBuild(int id) {
    try {
      return new UniquePass(administration, id, Unique.State.BUILDING, statement::check).work(true);
    } catch (KeystoneException e) {
      if (!e.code().isTransient() && e.code() != ErrorCode.OUTCOME_UNKNOWN) {
        throw e;
      }
      return false;
    }
  }
}
