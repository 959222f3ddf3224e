package keystone.proxy.schema;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.Comparator;
import java.util.function.Consumer;
import java.util.function.Function;
import keystone.directory.client.FailedJobs;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.Unique;
import keystone.model.change.KeyUse;
import keystone.proxy.records.KeyedBuilds;
import keystone.proxy.retry.StaleSnapshot;
import keystone.proxy.system.Administration;
import keystone.proxy.waiting.Lifeline;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.UniqueCommand;
import org.jspecify.annotations.Nullable;

/**
 * Builds constraints. The commit that creates one works on its build and waits for it. Every proxy
 * also takes slices of it in {@link #helpAny}, as it does to delete the entries of one that was
 * dropped.
 */
public final class UniqueBuilds {
  /** For how long a build that nobody waited for is reported to have found duplicates. */
  private static final Duration DUPLICATES_REPORTED = Duration.ofHours(1);

  /** Between looks for unfinished work, and between tries when the cluster refuses it. */
  public static final long PAUSE_NANOS = SECONDS.toNanos(1);

  private final Administration administration;

  private final Lifeline statement;
  private final Finders finders;

  /** Asks the proxies whether one has found data that breaks a constraint. */
  public interface Finders {
    /** Null if none has. It throws as unavailable if one that may have does not answer. */
    @Nullable String reasonFor(int constraint, Lifeline lifeline);
  }

  /** Whether it has asked to be the worker of the build that it has joined. */
  private boolean hasTakenOver;

  /** Takes the lifeline of the statement that waits, whose end stops the wait. */
  UniqueBuilds(Administration administration, Lifeline statement, Finders finders) {
    this.administration = administration;

    this.statement = statement;
    this.finders = finders;
  }

  /** For a command, whose waits nothing ends, and whose builds nobody else ends. */
  public static UniqueBuilds forCommand(Administration administration) {
    return new UniqueBuilds(administration, administration.lifeline(), (_, _) -> null);
  }

  /** Returns its id once the constraint is ready. The sender throws unless it has been declared. */
  int create(
      UniqueCommand.DeclareUnique declaration, Function<SessionCommand, CommandResult> sender) {
    int id = declare(declaration, sender);
    try {
      finish(id);
      return id;
    } finally {
      release(id);
    }
  }

  /**
   * As {@link #create}, under an idempotency key. Its record must name the constraint's id, so that
   * is hidden until the commit reveals it.
   */
  void createWithKey(UniqueCommand.DeclareUnique declaration, Consumer<KeyUse.Build> commit) {
    int id = declare(declaration.asTentative(), administration::change);
    KeyUse.Build build = new KeyUse.Build(id, declaration.name());
    try {
      commit.accept(build);
      finish(id);
    } catch (KeystoneException e) {
      if (e.code() == ErrorCode.CONSTRAINT_CREATION_FAILED) {
        // It may have been ready for a moment, or be begun anew by a rebuild.
        KeyedBuilds.revoke(build, administration);
      }
      throw e;
    } finally {
      release(id);
    }
  }

  /** Builds one that is hidden, and returns its id, for the caller to publish and to release. */
  public int buildTentatively(UniqueCommand.DeclareUnique declaration) {
    int id = declare(declaration.asTentative(), administration::change);
    try {
      build(id, Unique.State.TENTATIVE);
      return id;
    } catch (KeystoneException e) {
      release(id);
      throw e;
    }
  }

  /** Ends this session's work on a constraint, which drops it if it is still tentative. */
  public void release(int id) {
    administration.submit(new UniqueCommand.AssignUnique(id, false));
  }

  private int declare(
      UniqueCommand.DeclareUnique declaration, Function<SessionCommand, CommandResult> sender) {
    try {
      return Math.toIntExact(sender.apply(declaration).value());
    } catch (KeystoneException e) {
      if (e.code() == ErrorCode.OUTCOME_UNKNOWN || statement.isTerminated()) {
        // A declaration that got through has this session as its worker, and nobody at work.
        administration.afterCommands(() ->
            administration.latestCatalog().enforcedUniques().stream()
                .filter(unique ->
                    unique.name().equals(declaration.name())
                        && unique.isTentative() == declaration.tentative())
                .forEach(unique -> release(unique.id())));
      }
      throw e;
    }
  }

  /**
   * Works on a constraint that another statement has declared, until it is ready.
   *
   * @throws StaleSnapshot if it fails for what may have been put right before this statement began
   */
  void join(int id) {
    boolean wasDoomed = mayBeDoomed(id);
    try {
      finish(id);
    } catch (KeystoneException e) {
      throw wasDoomed && e.code() == ErrorCode.CONSTRAINT_CREATION_FAILED
          ? new StaleSnapshot(ErrorCode.CONFLICT, "An earlier build of the constraint has failed")
          : e;
    }
  }

  /** Whether some proxy has found duplicates, and has yet to drop the constraint. */
  private boolean mayBeDoomed(int id) {
    try {
      return finders.reasonFor(id, statement) != null;
    } catch (KeystoneException _) {
      return true;
    }
  }

  private void finish(int id) {
    Unique joined = administration.latestCatalog().unique(id);
    try {
      build(id, joined != null && joined.isRestoring() ? joined.state() : Unique.State.BUILDING);
    } catch (KeystoneException e) {
      throw e.code() == ErrorCode.CONSTRAINT_CREATION_FAILED
          ? e
          : new KeystoneException(
              ErrorCode.OUTCOME_UNKNOWN,
              "The constraint is still being built, and SHOW INDEXES tells how far it is. The wait ended: "
                  + e.reason(),
              e);
    } finally {
      if (hasTakenOver) {
        hasTakenOver = false;
        release(id);
      }
    }
    Unique built = administration.image().catalog().unique(id);
    if (built == null || !built.isReady()) {
      throw new KeystoneException(
          ErrorCode.CONSTRAINT_CREATION_FAILED,
          requireNonNullElse(
              reasonFoundElsewhere(id),
              "The constraint was dropped while it was being built, or another proxy found duplicates"));
    }
  }

  /** Its entries are being deleted, and the duplicates may have gone, so only the finder knows. */
  private @Nullable String reasonFoundElsewhere(int id) {
    try {
      while (true) {
        try {
          return finders.reasonFor(id, statement);
        } catch (KeystoneException _) {
          statement.sleep(PAUSE_NANOS);
        }
      }
    } catch (KeystoneException _) {
      // The statement has ended, but its build has failed all the same.
      return null;
    }
  }

  /** Does the slices of builds and deletions that no other proxy has taken. */
  public static void helpAny(Administration administration) {
    Catalog catalog = administration.image().catalog();
    // A constraint lets duplicates in until it is built, so clean-ups come last.
    for (Unique unique :
        catalog.uniques().stream().sorted(Comparator.comparing(Unique::isDropped)).toList()) {
      if (unique.isReady() || catalog.isClosed(unique.entryLabel())) {
        continue;
      }
      UniquePass pass = new UniquePass(administration, unique.id(), unique.state(), () -> {});
      try {
        pass.work(false);
      } catch (KeystoneException e) {
        if (e.code() == ErrorCode.CONSTRAINT_CREATION_FAILED) {
          // The example is users' data, which neither the log nor the status gets.
          administration.report(
              new FailedJobs.Failure(
                  unique.job(),
                  "it found %s, so the constraint is dropped"
                      .formatted(
                          unique.type().kind() == ConstraintType.Kind.UNIQUE
                              ? "duplicates"
                              : "data that breaks it"),
                  DUPLICATES_REPORTED,
                  latest -> !isDeclaredAgain(unique, latest)));
        } else {
          report(administration, unique.id(), pass, e);
        }
      }
    }
  }

  private static boolean isDeclaredAgain(Unique dropped, Catalog catalog) {
    Unique namesake = catalog.unique(dropped.name());
    return namesake != null && namesake.id() != dropped.id();
  }

  /** It is reported until some proxy has done the slices that failed. */
  private static void report(
      Administration administration, int id, UniquePass pass, KeystoneException cause) {
    Unique failed = administration.latestCatalog().unique(id);
    if (failed != null && !failed.isReady()) {
      administration.report(new FailedJobs.Failure(failed.job(), cause, pass.unfinished()));
    }
  }

  private void build(int id, Unique.State state) {
    UniquePass pass =
        new UniquePass(
            administration,
            id,
            state,
            () -> {
              statement.check();
              takeOverIfUnawaited(id);
            });
    while (!tryToFinish(id, pass)) {
      statement.sleep(PAUSE_NANOS);
    }
  }

  /** Other proxies leave duplicates to be found again only while a build has a worker (U5). */
  private void takeOverIfUnawaited(int id) {
    Unique unique = administration.latestCatalog().unique(id);
    if (!hasTakenOver
        && unique != null
        && unique.state() == Unique.State.BUILDING
        && unique.worker() == Unique.NO_WORKER) {
      hasTakenOver = true;
      administration.submit(new UniqueCommand.AssignUnique(id, true));
    }
  }

  private boolean tryToFinish(int id, UniquePass build) {
    try {
      while (!build.work(true)) {
        statement.sleep(PAUSE_NANOS / 10);
      }
      return true;
    } catch (KeystoneException e) {
      if (e.code() != ErrorCode.CONSTRAINT_CREATION_FAILED) {
        // The statement's end is no failure of the build.
        statement.check();
      }
      if (!e.code().isTransient() && e.code() != ErrorCode.OUTCOME_UNKNOWN) {
        throw e;
      }
      report(administration, id, build, e);
      return false;
    }
  }
}
