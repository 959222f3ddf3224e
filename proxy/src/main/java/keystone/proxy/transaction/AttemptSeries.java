package keystone.proxy.transaction;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Isolation;
import keystone.model.catalog.RestoreFence;
import keystone.model.change.Change;
import keystone.model.change.KeyUse;
import keystone.proxy.access.AuditTrail;
import keystone.proxy.access.Clearance;
import keystone.proxy.access.Identity;
import keystone.proxy.access.RightsWatch;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.attempt.AttemptMode;
import keystone.proxy.attempt.GraphServices;
import keystone.proxy.attempt.Inputs;
import keystone.proxy.attempt.SharedRows;
import keystone.proxy.attempt.SpeculativeWrite;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.combine.Combiner;
import keystone.proxy.feed.Author;
import keystone.proxy.locks.LockEscalation;
import keystone.proxy.locks.PendingWrites;
import keystone.proxy.management.AdministrativeCalls;
import keystone.proxy.management.ClientContext;
import keystone.proxy.management.LastingEffects;
import keystone.proxy.read.Speculation;
import keystone.proxy.read.SpeculativeRead;
import keystone.proxy.records.IdempotencyKey;
import keystone.proxy.retry.RetryPolicy;
import keystone.proxy.retry.StaleSnapshot;
import keystone.proxy.system.Administration;
import keystone.proxy.waiting.Lifeline;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's {@link Attempt}s. When one cannot go on at its snapshot, because it lost a
 * conflict or the cluster changed under it, the next replays the {@link History} at a new one, and
 * the client notices only the delay. {@link Tries} decides when. Only this class changes the {@link
 * Phase}.
 */
final class AttemptSeries {

  final Lifeline lifeline;
  final TransactionMeter meter;
  final Inputs inputs;
  final History history;
  final ClientContext client;
  final Releases releases = new Releases();
  final TransactionKey key;

  private final TransactionServices services;
  private final GraphServices graph;
  private final @Nullable String checkpoint;
  private final @Nullable Isolation isolation;
  private AttemptMode mode = AttemptMode.READ_ONLY;
  private Phase phase = Phase.Idle.INSTANCE;
  private Stake stake = Stake.None.INSTANCE;
  private long version;

  AttemptSeries(
      TransactionServices services,
      TransactionOptions options,
      Identity identity,
      AuditTrail audit,
      Clearance clearance) {
    this.services = services;
    this.graph = services.graph();
    this.checkpoint = options.checkpoint();
    this.isolation = options.isolation();
    this.inputs = new Inputs(graph);
    this.key = new TransactionKey(identity, options, graph);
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
            new AdministrativeCalls(options.readOnly(), key.idempotencyKey),
            new LastingEffects());
    this.history = new History(client.calls());
    this.meter = services.admission().open(identity.team(), lifeline);
  }

  /** The latest version that the transaction has read at or committed at, or 0. */
  long version() {
    return version;
  }

  long memoryBytes() {
    return phase instanceof Phase.Begun begun ? begun.attempt().memoryBytes() : 0;
  }

  void noteVersion(long reached) {
    version = reached;
  }

  /** Comes before each statement, with the mode of any attempt that begins from now on. */
  void beginStatement(AttemptMode next) {
    mode = next;
    releases.forget();
    stake.beginStatement();
    if (phase instanceof Phase.WritingEarly) {
      // It is replayed at the version that it has waited for. Its writes stay pending meanwhile.
      releaseAttempt();
    }
  }

  /** Comes after each statement of an explicit transaction, before any wait for the client. */
  void expectClient() {
    stake.expectClient();
    if (phase instanceof Phase.ReadingEarly(_, SpeculativeRead read)) {
      read.expectAnotherStatement();
    }
  }

  /** The attempt that a statement or a commit may build on, which is begun if need be. */
  Attempt current() {
    return switch (phase) {
      case Phase.Running(Attempt attempt) -> attempt;
      case Phase.WritingEarly(Attempt attempt, _) -> attempt;
      case Phase.ReadingEarly(Attempt attempt, SpeculativeRead speculation) -> {
        // Another statement has followed after all.
        speculation.validate();
        version = attempt.snapshot().version();
        phase = new Phase.Running(attempt);
        yield attempt;
      }
      case Phase.Idle _, Phase.Asking _ -> catchUp(begin());
      case Phase.Retrying(RetryPolicy retries) -> catchUp(heeding(retries, begin()));
      case Phase.Released _, Phase.Closed _ -> {
        lifeline.check();
        throw new IllegalStateException("the transaction has ended");
      }
    };
  }

  /**
   * Asks for the first statement's version. If that would gain, it begins an attempt without it,
   * for {@link #earlyAttempt}, and returns what must validate that.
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
      SpeculativeWrite write = new SpeculativeWrite(known, request);
      phase = new Phase.WritingEarly(newAttempt(known, write), request);
      return write;
    }
    if (request.hasArrived()) {
      return null;
    }
    SpeculativeRead read = new SpeculativeRead(graph.reads(), known, request, meter);
    phase = new Phase.ReadingEarly(newAttempt(known, read), read);
    return read;
  }

  /** Readies the attempt that {@link #speculate} has begun. A failure needs validating too. */
  Attempt earlyAttempt() {
    return catchUp(latest());
  }

  /** Begins an attempt at a group's version, in place of any other (W40). */
  Attempt beginInGroup(Snapshot snapshot, SharedRows.Reads rows) {
    lifeline.check();
    releaseAttempt();
    client.clearance().forgetNeeds();
    snapshot.hold();
    Attempt fresh = newAttempt(snapshot, null);
    fresh.reads().readOnlyFrom(rows);
    phase = new Phase.Running(fresh);
    return catchUp(fresh);
  }

  Combiner combiner() {
    return services.combiner();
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
    return held().locks();
  }

  boolean mayPrepareEarly() {
    return history.isReplayable() && locks().pending().mayPrepareEarly();
  }

  /** Returns false if there are none. */
  boolean prepareWrites(Attempt current) {
    meter.stop();
    List<Change> changes = key.finalChanges(current);
    if (changes.isEmpty()) {
      return false;
    }
    held().overtaking().prepare(current, changes, history.isReplayable());
    return true;
  }

  /** Prepares the key's record alone, in an attempt that takes the current one's place. */
  PendingWrites.Claim prepareKey(KeyUse.@Nullable Build build) {
    IdempotencyKey given = requireNonNull(key.idempotencyKey);
    release();
    Snapshot snapshot = graph.directory().awaitSnapshot(lifeline);
    Attempt alone = new Attempt(graph, client, inputs, snapshot, AttemptMode.READ_WRITE, null);
    phase = new Phase.Running(alone);
    given.requireUnused(alone);
    locks().prepare(alone, alone.finalChanges().all(given, build), history.isReplayable());
    return requireNonNull(locks().pending().claim());
  }

  /** The attempt in which a statement has just succeeded. */
  Attempt latest() {
    if (phase instanceof Phase.Begun begun) {
      return begun.attempt();
    }
    throw new IllegalStateException("no statement has succeeded");
  }

  /** Whether a commit has anything to do. */
  boolean hasChanges() {
    return phase instanceof Phase.Begun begun
        && !(begun instanceof Phase.Released)
        && (!begun.attempt().writes().isEmpty()
            || begun.attempt().changesCatalog()
            || key.isUsedByCommand());
  }

  /** Lets go of snapshots, memory and pending writes. It never blocks. */
  void release() {
    leaveFor(phase.released());
  }

  void close() {
    leaveFor(Phase.Closed.INSTANCE);
    stake.close();
    client.calls().forgetGraphs();
    meter.close();
    services.watchdog().forget(lifeline);
  }

  /** The next attempt is guarded against what made the earlier ones fail. */
  void beginRetrying(RetryPolicy retries) {
    // Only a first failure leaves a version on request, and that one teaches nothing.
    if (phase instanceof Phase.Idle) {
      phase = new Phase.Retrying(retries);
    }
  }

  Stake stake() {
    return stake;
  }

  void dropAttempt() {
    meter.stop();
    stake.abortWrites();
    releaseAttempt();
  }

  private void releaseAttempt() {
    if (phase instanceof Phase.Begun begun) {
      phase = begun.withoutAttempt();
      begun.attempt().release();
    }
  }

  /** The phase changes first, since a termination may wake the transaction's own fiber in here. */
  private void leaveFor(Phase next) {
    Phase left = phase;
    phase = next;
    stake.abortWrites();
    left.letGo();
  }

  /** Waits for a version, and begins an attempt at it. */
  private Attempt begin() {
    Snapshot snapshot =
        checkpoint == null
            ? requestSnapshot().await()
            : services.checkpoints().open(checkpoint, lifeline);
    version = snapshot.version();
    Attempt fresh = newAttempt(snapshot, null);
    phase = new Phase.Running(fresh);
    return fresh;
  }

  private Attempt newAttempt(Snapshot snapshot, @Nullable Speculation speculation) {
    Attempt fresh = new Attempt(graph, client, inputs, snapshot, mode, speculation);
    // A snapshot is a point in the serial order, so one that only reads needs nothing more (W50).
    if (!(mode instanceof AttemptMode.ReadOnly)
        && isolationAt(snapshot) == Isolation.SERIALIZABLE) {
      fresh.reads().makeSerializable();
    }
    return fresh;
  }

  /**
   * The snapshot's catalog has every setting that was acknowledged before the transaction began.
   */
  private Isolation isolationAt(Snapshot snapshot) {
    Identity identity = client.identity();
    return isolation != null
        ? isolation
        : Isolation.byDefault(snapshot.catalog(), identity.user(), identity.team());
  }

  /** Guards a new attempt against what made the earlier ones fail. */
  private static Attempt heeding(RetryPolicy retries, Attempt fresh) {
    if (retries.forgoesBlindness()) {
      fresh.writes().noteCatalogRead();
    }
    if (retries.expectsLongRun()) {
      fresh.reads().logReads();
    }
    return fresh;
  }

  /** Brings a new attempt to where the client believes the transaction to be. */
  private Attempt catchUp(Attempt fresh) {
    Administration.requireFormed(fresh.snapshot());
    requireRestored(fresh.snapshot().catalog(), fresh.speculation() != null);
    meter.start();
    stake.guide(fresh);
    key.requireUnused(fresh, client.clearance());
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

  private DirectoryAccess.Request requestSnapshot() {
    return switch (phase) {
      case Phase.Asking(DirectoryAccess.Request request) -> request;
      case Phase.Idle _, Phase.Retrying _ -> {
        DirectoryAccess.Request request = graph.directory().requestSnapshot(lifeline);
        phase = new Phase.Asking(request);
        yield request;
      }
      case Phase.Begun _, Phase.Closed _ ->
          throw new IllegalStateException("it has had its version");
    };
  }

  private Stake.Held held() {
    if (stake instanceof Stake.Held held) {
      return held;
    }
    LockEscalation locks =
        new LockEscalation(
            graph.loop(),
            graph.directory(),
            services.committer(),
            services.contention(),
            client,
            meter);
    Stake.Held held = new Stake.Held(locks, new Overtaking(graph.loop(), meter, locks));
    stake = held;
    return held;
  }
}
