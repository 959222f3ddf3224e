package keystone.proxy.schema;

import java.util.function.Consumer;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.KeyInTheWay;
import keystone.model.catalog.Unique;
import keystone.model.io.Level;
import keystone.proxy.access.Audit;
import keystone.proxy.access.Clearance;
import keystone.proxy.access.Identity;
import keystone.proxy.access.SchemaRights;
import keystone.proxy.system.Administration;
import keystone.proxy.waiting.Lifeline;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.UniqueCommand;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a key into an ordinary constraint, for a statement that it is in the way of (U12). Once
 * begun, that goes on whatever becomes of the statement.
 *
 * @param statement its end stops the wait
 * @param user who ran it, with these rights
 */
public record KeyRelease(
    Administration administration, Lifeline statement, Identity user, Clearance rights) {
  private static final Logger LOG = LoggerFactory.getLogger(KeyRelease.class);
  private static final long PAUSE_NANOS = UniqueBuilds.PAUSE_NANOS / 10;

  /** For a command that asks for a release. It runs again afterwards, and then returns. */
  public static void demand(String name, Catalog committed, Catalog drafted) {
    for (Catalog.Key key : committed.keys()) {
      if (key.name().equals(name) && drafted.keys().contains(key)) {
        throw new KeyInTheWay(
            key, ErrorCode.CONSTRAINT_DROP_FAILED, "The constraint " + name + " is still a key");
      }
    }
    if (drafted.unique(name) == null) {
      throw new KeystoneException(ErrorCode.ARGUMENT, "There is no committed key named " + name);
    }
  }

  /** Throws what the client is to get if the key stays. */
  public static void requireAllowed(KeyInTheWay refusal, ClusterImage cluster) {
    if (!refusal.givesWay()) {
      throw new KeystoneException(
          refusal.code(),
          "%s. CALL keystone.releaseKey('%s') turns the key into an ordinary constraint, which makes lookups slower"
              .formatted(
                  refusal.getMessage(),
                  refusal.key().name().replace("\\", "\\\\").replace("'", "\\'")),
          refusal);
    }
    if (!cluster.has(Level.THIRD)) {
      throw new KeystoneException(
          refusal.code(),
          refusal.getMessage() + ". The key can be released after 'admin finalize'",
          refusal);
    }
  }

  /**
   * Returns once the label no longer has that key.
   *
   * @param client hears of the release as soon as that has begun, since the wait may fail
   */
  public void complete(KeyInTheWay refusal, Consumer<String> client) {
    Catalog.Key key = refusal.key();
    Catalog catalog = administration.latestCatalog();
    for (; catalog.keys().contains(key); catalog = administration.latestCatalog()) {
      statement.check();
      String told =
          "The constraint `%s` stops being the key of `%s` for good, so lookups by `%s` are slower, and ranges need an index."
              .formatted(
                  key.name(),
                  catalog.labels().name(key.label()),
                  catalog.properties().name(key.property()));
      Runnable tell = () -> client.accept(told);
      int started = catalog.successorOfKey(key.label()) == null ? begin(refusal, tell) : 0;
      tell.run();
      if (started != 0) {
        LOG.warn("{} A statement of the user '{}' met this: {}", told, user, refusal.getMessage());
      }
      if (started == 0 || !tryToBuild(started)) {
        statement.sleepForJob(PAUSE_NANOS);
      }
    }
  }

  /** Returns the id of the constraint to build, or 0 if another has begun it. */
  private int begin(KeyInTheWay refusal, Runnable ifInDoubt) {
    requireRight(refusal);
    String action = "released the key " + refusal.key().name();
    CommandResult result;
    try {
      result = administration.call(new UniqueCommand.ReleaseKey(refusal.key()));
    } catch (KeystoneException silence) {
      Audit.recordInDoubt(user, action);
      ifInDoubt.run();
      throw silence;
    }
    if (result.error() == ErrorCode.OUTCOME_UNKNOWN) {
      Audit.recordInDoubt(user, action);
    } else if (result.value() != 0) {
      Audit.record(user, action);
    }
    return Math.toIntExact(result.orThrow().value());
  }

  /** For any other user the key holds, so that its write breaks a constraint. */
  private void requireRight(KeyInTheWay refusal) {
    // The loss of a right that the statement has used is told as such.
    rights.requireKept();
    try {
      SchemaRights.requireDrop(refusal.key(), administration.latestCatalog(), rights);
    } catch (KeystoneException forbidden) {
      throw new KeystoneException(
          refusal.code(),
          "%s. Only a user who may drop the constraint `%s` can release the key"
              .formatted(refusal.getMessage(), refusal.key().name()),
          forbidden);
    }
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
