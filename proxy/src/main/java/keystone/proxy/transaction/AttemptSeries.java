package keystone.proxy.transaction;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.RestoreFence;
import keystone.model.change.Change;
import keystone.model.change.KeyUse;
import keystone.model.io.Level;
import keystone.proxy.access.AuditTrail;
import keystone.proxy.access.Clearance;
import keystone.proxy.access.Identity;
import keystone.proxy.access.RightsWatch;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.attempt.AttemptMode;
import keystone.proxy.attempt.GraphServices;
import keystone.proxy.attempt.Inputs;
import keystone.proxy.attempt.SpeculativeWrite;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.feed.Author;
import keystone.proxy.locks.LockEscalation;
import keystone.proxy.locks.PendingWrites;
import keystone.proxy.management.AdministrativeCalls;
import keystone.proxy.management.ClientContext;
import keystone.proxy.management.LastingEffects;
import keystone.proxy.read.Speculation;
import keystone.proxy.read.SpeculativeRead;
import keystone.proxy.records.IdempotencyKey;
import keystone.proxy.retry.Conflict;
import keystone.proxy.retry.NoRoom;
import keystone.proxy.retry.RetryPolicy;
import keystone.proxy.retry.RetryPolicy.Retry;
import keystone.proxy.retry.RetryReason;
import keystone.proxy.retry.StaleSnapshot;
import keystone.proxy.system.Administration;
import keystone.proxy.waiting.Lifeline;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's {@link Attempt}s. When one cannot go on at its snapshot, because it lost a
 * conflict or the cluster changed under it, the next replays the {@link History} at a new one, and
 * the client notices only the delay.
 */
final class AttemptSeries {

  final Lifeline lifeline;
  final TransactionMeter meter;
  final Inputs inputs;
  final History history;
  final ClientContext client;
  final @Nullable IdempotencyKey idempotencyKey;

  private final TransactionServices services;
  private final GraphServices graph;
  private final @Nullable String checkpoint;
  private AttemptMode mode = AttemptMode.READ_ONLY;
  private @Nullable Attempt attempt;
  private DirectoryAccess.@Nullable Request nextSnapshot;
  private long version;
  private boolean hasCommand;

  /** Null until the current statement or commit has failed. */
  private @Nullable RetryPolicy retries;

  /** Null until it writes. */
  private @Nullable LockEscalation locks;

  /** Null until it prepares. */
  private @Nullable Overtaking overtaking;

  AttemptSeries(
      TransactionServices services,
      TransactionOptions options,
      Identity identity,
      AuditTrail audit,
      Clearance clearance) {
    this.services = services;
    this.graph = services.graph();
    this.checkpoint = options.checkpoint();
    this.inputs = new Inputs(graph);
    this.idempotencyKey = options.readOnly() ? null : keyOf(identity, options, graph);
    long timeoutMillis =
        options.timeoutMillis() == TransactionOptions.DEFAULT_TIMEOUT
            ? services.limits().defaultTimeoutMillis()
            : options.timeoutMillis();
    this.lifeline = services.watchdog().watch(timeoutMillis, this::release);
    this.client =
        new ClientContext(
            services.management(),
            identity,
            new Author(
                identity.user(),
                identity.authenticatedUser(),
                options.client().protocol(),
                options.metadata()),
            lifeline,
            new RightsWatch(services.rights(), lifeline, identity, audit, clearance),
            new AdministrativeCalls(options.readOnly(), idempotencyKey != null),
            new LastingEffects());
    this.history = new History(client.calls());
    this.meter = services.admission().open(identity.team(), lifeline);
  }

  private static @Nullable IdempotencyKey keyOf(
      Identity identity, TransactionOptions options, GraphServices graph) {
    IdempotencyKey key = IdempotencyKey.of(identity.team(), options.metadata());
    return key == null
            || identity.equals(Identity.ANONYMOUS)
            || !graph.loop().level().has(Level.THIRD)
        ? key
        : key.following(identity.idIn(graph.directory().latestCatalog()));
  }

  boolean hasIdempotencyKey() {
    return idempotencyKey != null;
  }

  /** The latest version that the transaction has read at or committed at, or 0. */
  long version() {
    return version;
  }

  long memoryBytes() {
    return attempt == null ? 0 : attempt.memoryBytes();
  }

  /** Even one that finds nothing to do uses up a key, since its repeat might find something. */
  void noteCommand() {
    hasCommand = true;
  }

  void noteVersion(long reached) {
    version = reached;
  }

  /** Comes before each statement, with the mode of any attempt that begins from now on. */
  void beginStatement(AttemptMode next) {
    mode = next;
    if (locks != null) {
      locks.pending().outdate();
    }
    Speculation speculation = speculation();
    if (speculation != null && !speculation.canBeValidated()) {
      // It is replayed at the version that it has waited for. Its writes stay pending meanwhile.
      requireNonNull(attempt).release();
      attempt = null;
    }
  }

  /** Comes after each statement of an explicit transaction, before any wait for the client. */
  void expectClient() {
    if (locks != null) {
      locks.pending().startExpiry();
    }
    Speculation speculation = speculation();
    if (speculation != null) {
      speculation.expectAnotherStatement();
    }
  }

  /** Does one statement or commit, on the current attempt or on as many new ones as it takes. */
  <T> T untilItHolds(Supplier<T> work) {
    meter.beginStep();
    IdempotencyKey.Unfinished awaited = null;
    try {
      while (true) {
        long begunNanos = graph.loop().nowNanos();
        try {
          lifeline.check();
          return work.get();
        } catch (RetryReason reason) {
          awaitRetry(reason, graph.loop().nowNanos() - begunNanos);
        } catch (IdempotencyKey.Unfinished unfinished) {
          awaited = unfinished;
          awaitFirstCall(unfinished);
        }
      }
    } catch (KeystoneException e) {
      // "Rolled back" would seem to be said of the first call too.
      throw awaited != null && e.code() == ErrorCode.TIMED_OUT ? awaited : e;
    } finally {
      retries = null;
      meter.endStep();
      if (locks != null) {
        locks.endStep();
      }
      if (overtaking != null) {
        overtaking.endStep();
      }
    }
  }

  /** The attempt that a statement or a commit may build on, which is begun if need be. */
  Attempt current() {
    if (attempt == null) {
      Snapshot snapshot =
          checkpoint == null
              ? requestSnapshot().await()
              : services.checkpoints().open(checkpoint, lifeline);
      nextSnapshot = null;
      version = snapshot.version();
      return begin(snapshot, null);
    }
    Speculation speculation = attempt.speculation();
    if (speculation != null && speculation.canBeValidated()) {
      // Another statement has followed after all.
      speculation.validate();
      version = attempt.snapshot().version();
    }
    return attempt;
  }

  /**
   * Asks for the version. Returns a way to run without it, for {@link #begin}, if one would gain.
   */
  @Nullable Speculation speculate(boolean writes) {
    if (checkpoint != null) {
      return null;
    }
    DirectoryAccess.Request request = requestSnapshot();
    meter.start();
    Snapshot known = graph.directory().newestKnown();
    if (known == null) {
      meter.stop();
      return null;
    }
    if (writes) {
      return new SpeculativeWrite(known, request);
    }
    if (request.hasArrived()) {
      return null;
    }
    nextSnapshot = null;
    return new SpeculativeRead(graph.reads(), known, request, meter);
  }

  Attempt begin(Speculation speculation) {
    return begin(speculation.known(), speculation);
  }

  boolean readsCheckpoint() {
    return checkpoint != null;
  }

  /**
   * An attempt outside the series, which reads a new version or the same checkpoint. The caller
   * releases it.
   */
  Attempt newReader() {
    Snapshot snapshot;
    if (readsCheckpoint()) {
      snapshot = latest().snapshot();
      snapshot.hold();
    } else {
      snapshot = graph.directory().awaitSnapshot(lifeline);
    }
    version = snapshot.version();
    return new Attempt(graph, client, new Inputs(graph), snapshot, AttemptMode.READ_ONLY, null);
  }

  /** Does something without counting as running. From then on there can be no replay. */
  <T> T standAside(Supplier<T> work) {
    history.lose();
    meter.stop();
    meter.excuseStep();
    try {
      return work.get();
    } finally {
      meter.start();
    }
  }

  LockEscalation locks() {
    if (locks == null) {
      locks =
          new LockEscalation(
              graph.loop(),
              graph.directory(),
              services.committer(),
              services.contention(),
              lifeline,
              meter);
    }
    return locks;
  }

  boolean mayPrepareEarly() {
    return history.isReplayable() && locks().pending().mayPrepareEarly();
  }

  /** Returns false if there are none. */
  boolean prepareWrites(Attempt current) {
    meter.stop();
    if (idempotencyKey != null) {
      idempotencyKey.unmark(current);
    }
    boolean usesKey =
        idempotencyKey != null
            && (!current.writes().cancelsOut()
                || (usesKeyForCommand() && !preparesKeyLast(current)));
    List<Change> changes = current.finalChanges().all(usesKey ? idempotencyKey : null);
    if (changes.isEmpty()) {
      return false;
    }
    if (overtaking == null) {
      overtaking = new Overtaking(graph.loop(), meter, locks());
    }
    overtaking.prepare(current, changes, history.isReplayable());
    return true;
  }

  /** A prepare would not outlast a constraint's build, or its fence (W9). */
  boolean preparesKeyLast(Attempt current) {
    return usesKeyForCommand() && current.draft().changesConstraints();
  }

  /** Prepares the key's record alone, in an attempt that takes the current one's place. */
  PendingWrites.Claim prepareKey(KeyUse.@Nullable Build build) {
    IdempotencyKey key = requireNonNull(idempotencyKey);
    releaseAttempt();
    Snapshot snapshot = graph.directory().awaitSnapshot(lifeline);
    Attempt alone = new Attempt(graph, client, inputs, snapshot, AttemptMode.READ_WRITE, null);
    attempt = alone;
    key.requireUnused(alone);
    locks().prepare(alone, alone.finalChanges().all(key, build), history.isReplayable());
    return requireNonNull(locks().pending().claim());
  }

  private boolean usesKeyForCommand() {
    return idempotencyKey != null && hasCommand;
  }

  /** The attempt in which a statement has just succeeded. */
  Attempt latest() {
    return requireNonNull(attempt);
  }

  /** Whether a commit has anything to do. */
  boolean hasChanges() {
    return attempt != null
        && (!attempt.writes().isEmpty() || attempt.changesCatalog() || usesKeyForCommand());
  }

  /** Lets go of snapshots, memory and pending writes. It never blocks. */
  void release() {
    cancelNextSnapshot();
    releaseAttempt();
  }

  void close() {
    release();
    attempt = null;
    if (locks != null) {
      locks.close();
    }
    meter.close();
    services.watchdog().forget(lifeline);
  }

  /** Drops the attempt, and returns when the next may begin. Otherwise it throws the reason. */
  private void awaitRetry(RetryReason reason, long ranNanos) {
    dropAttempt();
    if (retries == null) {
      retries = new RetryPolicy(graph.loop());
    }
    boolean mayRetry =
        history.isReplayable()
            && (!(reason instanceof NoRoom full) || meter.tryToWaitForRoom(full.isLasting()));
    switch (mayRetry ? retries.next(reason, ranNanos) : new Retry.GiveUp()) {
      case Retry.Now() -> {}
      case Retry.After(long nanos) -> pause(nanos);
      case Retry.Behind(Conflict conflict, long nanos) -> {
        pause(nanos);
        locks().escalate(conflict, ranNanos);
      }
      case Retry.GiveUp() -> {
        cancelNextSnapshot();
        throw reason;
      }
    }
    client.clearance().forgetNeeds();
    services.outcomes().replays++;
  }

  /** Returns when a repeat may look at its key again (W30). It holds nobody up meanwhile. */
  private void awaitFirstCall(IdempotencyKey.Unfinished unfinished) {
    if (!history.isReplayable()) {
      throw unfinished;
    }
    dropAttempt();
    cancelNextSnapshot();
    retries = null;
    if (locks != null) {
      locks.endStep();
    }
    lifeline.sleepForJob(IdempotencyKey.Unfinished.PAUSE_NANOS);
    client.clearance().forgetNeeds();
  }

  private void dropAttempt() {
    meter.stop();
    releaseAttempt();
    attempt = null;
  }

  private void pause(long nanos) {
    cancelNextSnapshot();
    RetryPolicy.pause(nanos, lifeline);
  }

  private Attempt begin(Snapshot snapshot, @Nullable Speculation speculation) {
    Attempt fresh = new Attempt(graph, client, inputs, snapshot, mode, speculation);
    attempt = fresh;
    if (retries != null && retries.forgoesBlindness()) {
      fresh.writes().noteCatalogRead();
    }

    Administration.requireFormed(snapshot);
    requireRestored(snapshot.catalog(), speculation != null);
    meter.start();
    client.reviewRights();
    if (retries != null && retries.expectsLongRun()) {
      fresh.logReads();
    }
    if (overtaking != null) {
      overtaking.guide(fresh);
    }
    if (idempotencyKey != null) {
      client.clearance().admitKey();
      fresh.requireUnused(idempotencyKey);
    }
    history.replay(fresh);
    return fresh;
  }

  /** A restore that still has its own fence is about to end, so the statement waits for it. */
  private static void requireRestored(Catalog catalog, boolean mayBeOutdated) {
    if (RestoreFence.standsIn(catalog) && (mayBeOutdated || catalog.isClosed(Catalog.UNLABELLED))) {
      throw new StaleSnapshot(ErrorCode.UNAVAILABLE, RestoreFence.REASON);
    }
    RestoreFence.requireLifted(catalog);
  }

  private @Nullable Speculation speculation() {
    return attempt == null ? null : attempt.speculation();
  }

  private DirectoryAccess.Request requestSnapshot() {
    if (nextSnapshot == null) {
      nextSnapshot = graph.directory().requestSnapshot(lifeline);
    }
    return nextSnapshot;
  }

  private void cancelNextSnapshot() {
    if (nextSnapshot != null) {
      nextSnapshot.cancel();
      nextSnapshot = null;
    }
  }

  private void releaseAttempt() {
    if (locks != null) {
      locks.pending().abort();
    }
    if (attempt != null) {
      attempt.release();
    }
  }
}
