package keystone.proxy.transaction;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Supplier;
import keystone.model.catalog.User;
import keystone.model.change.Change;
import keystone.proxy.access.Identity;
import keystone.proxy.access.Rights;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.cluster.StaleSnapshot;
import keystone.proxy.cluster.Unconfirmed;
import keystone.proxy.commit.Conflict;
import keystone.proxy.commit.Contention;
import keystone.proxy.commit.Declined;
import keystone.proxy.read.EarlyReads;
import keystone.proxy.records.IdempotencyKey;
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
  final Caller caller;
  final PendingWrites pending;
  final VertexDeletes deletes;
  private final OwnClosure closure;
  private final Starvation starvation;
  private final Lane lane;
  private final Identity identity;
  private final boolean readOnly;
  private final @Nullable IdempotencyKey idempotencyKey;
  private @Nullable Attempt attempt;
  private DirectoryAccess.@Nullable Request nextSnapshot;
  private Contention.@Nullable Turn turn;
  private long version;

  AttemptSeries(Lane lane, TransactionOptions options, Identity identity) {
    this.lane = lane;
    this.identity = identity;
    this.readOnly = options.readOnly();
    this.inputs = new Inputs(lane);
    this.idempotencyKey = readOnly ? null : IdempotencyKey.of(identity.team(), options.metadata());
    long timeoutMillis =
        options.timeoutMillis() == TransactionOptions.DEFAULT_TIMEOUT
            ? lane.shared.limits().defaultTimeoutMillis()
            : options.timeoutMillis();
    this.lifeline = lane.watchdog.watch(timeoutMillis, this::releaseAll);
    this.caller =
        new Caller(
            identity,
            new RightsWatch(lane, lifeline, identity),
            new AdministrativeCalls(readOnly),
            new LastingEffects());
    this.history = new History(caller.calls());
    this.pending = new PendingWrites(lane, lifeline);
    this.closure = new OwnClosure(lane, lifeline, false);
    this.deletes = new VertexDeletes(lane, lifeline, closure);
    this.starvation = new Starvation(lane, lifeline);
    this.meter = lane.admission.open(identity.team(), lifeline);
  }

  boolean hasIdempotencyKey() {
    return idempotencyKey != null;
  }

  /** The attempt that has begun, if there is one. */
  @Nullable Attempt begun() {
    return attempt;
  }

  /** The latest version that the transaction has read at or committed at, or 0. */
  long version() {
    return version;
  }

  /** Notes the version that has confirmed an early attempt. */
  void confirmedAt(long confirmed) {
    version = confirmed;
  }

  /** Does some work on the current attempt, or on as many new ones as it takes. */
  <T> T untilItHolds(Supplier<T> work) {
    Retries retries = null;
    meter.beginStep();
    try {
      while (true) {
        long begunNanos = lane.loop.nowNanos();
        try {
          lifeline.check();
          return deletes.stagingWhatIsTooLarge(work);
        } catch (StaleSnapshot failure) {
          long ranNanos = lane.loop.nowNanos() - begunNanos;
          meter.stop();
          if (!(failure instanceof Unconfirmed)) {
            cancelNextSnapshot();
          }
          dropAttempt();
          if (!history.isReplayable()) {
            throw failure;
          }
          boolean longLoss = starvation.noteLongLoss(failure, ranNanos);
          retries =
              retries == null || longLoss || failure instanceof WaitEnded
                  ? new Retries(lane.loop, lifeline)
                  : retries;
          retries.pauseAfter(failure);
          lane.outcomes.replays++;
          if (failure instanceof Conflict conflict) {
            deletes.noteConflict();
            starvation.noteConflict(conflict, ranNanos);
            queueAt(holdsClosure() ? Contention.NONE : conflict.element());
          } else if (failure instanceof Declined) {
            starvation.noteDecline();
          }
        }
      }
    } finally {
      meter.endStep();
      starvation.endStep();
      deletes.endStep();
      queueAt(Contention.NONE);
    }
  }

  /** The attempt at an up-to-date snapshot, which is begun if need be. */
  Attempt current() {
    if (attempt != null) {
      if (attempt.view().isEarly()) {
        // Another statement has followed after all.
        attempt.view().settle();
        version = attempt.snapshot().version();
      }
      return attempt;
    }
    Snapshot snapshot = requestSnapshot().await();
    nextSnapshot = null;
    version = snapshot.version();
    return begin(snapshot, false);
  }

  /** Asks for the next attempt's snapshot, unless that has been done. */
  DirectoryAccess.Request requestSnapshot() {
    if (nextSnapshot == null) {
      nextSnapshot = lane.directory.requestSnapshot(lifeline);
    }
    return nextSnapshot;
  }

  /** Begins an early read (T7), which takes over the request for the snapshot. */
  Attempt beginEarlyRead(Snapshot known) {
    Attempt early = begin(known, false);
    early.view().startEarly(new EarlyReads(lane.reads, known, requestSnapshot(), meter));
    nextSnapshot = null;
    return early;
  }

  /** Begins a short write (W11). A later attempt runs at the snapshot that confirms it. */
  Attempt beginShortWrite(Snapshot known) {
    return begin(known, true);
  }

  /** Comes before each statement. */
  void outdate() {
    pending.outdate();
    if (attempt != null && attempt.isShort()) {
      // Its premises cover only its own reads. It is replayed at the version that confirmed it.
      attempt.release();
      attempt = null;
    }
  }

  /** A new attempt outside the series, which only reads. The caller releases it. */
  Attempt readerAtNewVersion() {
    Snapshot snapshot = lane.directory.awaitSnapshot(lifeline);
    version = snapshot.version();
    Attempt latest =
        new Attempt(lane, snapshot, lifeline, new Inputs(lane), identity, meter::noteColdRead);
    latest.actFor(caller);
    latest.view().willOnlyRead();
    return latest;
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

  /** Returns false if there are none. */
  boolean prepareWrites(Attempt current) {
    meter.stop();
    List<Change> changes = current.finalChanges(idempotencyKey);
    if (changes.isEmpty()) {
      return false;
    }
    deletes.pass(current, changes, starvation.reservation().ticket(), this::leaveLine);
    starvation.noteChanges(changes);
    // One that holds locks or a closure is what the line is waiting for.
    if (turn == null && !holdsClosure() && history.isReplayable() && !pending.exist()) {
      lane.shared.contention().giveWay(changes, lane.loop, lifeline);
    }
    pending.prepare(current, changes);
    return true;
  }

  /** Whether a commit has anything to do. */
  boolean hasChanges() {
    return attempt != null && (!attempt.writes().isEmpty() || attempt.changesCatalog());
  }

  long publish(SettingGuard guard) {
    // It may wait, and an early prepare lapse meanwhile.
    caller.rights().review();
    boolean writes = pending.areReady() || prepareWrites(current());
    boolean edits = requireNonNull(attempt).changesCatalog();
    caller.calls().requireNoneLeftOut();
    if (writes) {
      // The prepare may have taken long.
      requireNonNull(attempt).checkWrites(pending.changes());
    }
    if (writes || edits) {
      version = edits ? publishCatalog(requireNonNull(attempt), guard) : pending.publish();
      caller.effects().note(LastingEffects.Extent.COMMIT);
      releaseAll();
      meter.payForWrites();
    }
    return version;
  }

  void dropAttempt() {
    releaseAttempt();
    attempt = null;
  }

  void close() {
    releaseAll();
    attempt = null;
    closure.leave();
    meter.close();
    lane.watchdog.forget(lifeline);
  }

  private long publishCatalog(Attempt current, SettingGuard guard) {
    CatalogDraft draft = current.draft();
    try (Administration administration = lane.administer()) {
      CatalogCommit commit =
          new CatalogCommit(administration, draft, guard, lifeline, caller.rights()::review);
      if (pending.exist()) {
        return caller.publish(
            draft, () -> commit.publishWith(pending.prepared(), pending::publish));
      }
      // A build may take hours, and the attempt reads nothing more.
      current.view().close();
      meter.excuseStep();
      return caller.publish(draft, commit::publishAlone);
    }
  }

  private Attempt begin(Snapshot snapshot, boolean isShort) {
    Attempt fresh = new Attempt(lane, snapshot, lifeline, inputs, identity, meter::noteColdRead);
    attempt = fresh;
    fresh.actFor(caller);
    if (isShort) {
      fresh.makeShort();
    }
    if (starvation.forgoesBlindness()) {
      fresh.writes().noteCatalogRead();
    }
    if (readOnly) {
      fresh.view().willOnlyRead();
    }
    Administration.requireFormed(snapshot);
    meter.start();
    if (idempotencyKey != null) {
      Rights.of(identity, snapshot.catalog()).require(User.Role.WRITE, "write");
      idempotencyKey.requireUnused(fresh);
    }
    history.replay(fresh);
    return fresh;
  }

  private boolean holdsClosure() {
    return closure.isHeld() || starvation.reservation().isHeld();
  }

  private void leaveLine() {
    starvation.reservation().openAll();
    queueAt(Contention.NONE);
  }

  private void queueAt(long element) {
    if (turn != null && turn.element() != element) {
      turn.close();
      turn = null;
    }
    if (turn == null && element != Contention.NONE) {
      turn = lane.shared.contention().awaitTurn(element, lane.loop, lifeline);
    }
    meter.setHoldsOthersUp(turn != null);
  }

  private void releaseAll() {
    cancelNextSnapshot();
    releaseAttempt();
  }

  private void cancelNextSnapshot() {
    if (nextSnapshot != null) {
      nextSnapshot.cancel();
      nextSnapshot = null;
    }
  }

  private void releaseAttempt() {
    pending.abort();
    if (attempt != null) {
      attempt.release();
    }
  }
}
