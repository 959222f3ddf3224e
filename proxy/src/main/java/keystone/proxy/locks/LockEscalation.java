package keystone.proxy.locks;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import keystone.model.ErrorCode;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.model.change.Change;
import keystone.model.change.RowChanges;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.attempt.Caller;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.commit.Certification;
import keystone.proxy.commit.Committer;
import keystone.proxy.commit.Contention;
import keystone.proxy.retry.Conflict;
import keystone.proxy.retry.RetryPolicy;
import keystone.proxy.retry.StaleSnapshot;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.WriteSet;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * All that one transaction holds against its rivals. Each step up costs them more, so a statement
 * or a commit takes it only after the one before has failed.
 *
 * <pre>
 * It holds                     Once                                Until
 * its pending writes           they are prepared (W2, W12)         they are decided, or lapse
 * a turn in this proxy's queue it has lost a conflict              the step ends, or it lapses
 * locks on its rows            it has lost two, and a second (I4)  the step ends, or they lapse
 * locks on their labels        it has lost even so (I4)            the same
 * locks on what it deletes     it has lost three, or stages (I3)   the vertices are gone
 * </pre>
 *
 * <p>A run that is too long for rivals to wait out both a turn and a lock gets the lock at once.
 *
 * <p>It releases its turn and its locks before it waits for another's, so there is no deadlock.
 */
public final class LockEscalation {
  /** A lock takes two entries in the directory's log, so it is not for a passing conflict. */
  private static final long STARVED_NANOS = SECONDS.toNanos(1);

  private static final int LOSSES_BEFORE_ROWS = 2;
  private static final int LOSSES_BEFORE_VERTICES = 3;
  private static final int MOST_VERTICES_WHEN_STARVED = 4_096;

  private final Loop loop;
  private final DirectoryAccess directory;
  private final Contention queues;
  private final Lifeline lifeline;
  private final TransactionMeter meter;
  private final PendingWrites pending;
  private final RowLocks rows;
  private final OwnLock vertices;
  private final OwnTurn turn;

  /**
   * Whether a commit may have listed the locked vertices for deletion, so that they stay locked.
   */
  private boolean mayBeListed;

  // These are about the current statement or commit.
  private List<Change> lastPrepared = List.of();
  private int losses;
  private long firstLossNanos;
  private long lostNanos;

  public LockEscalation(
      Loop loop,
      DirectoryAccess directory,
      Committer committer,
      Contention queues,
      Caller caller,
      TransactionMeter meter) {
    this.loop = loop;
    this.directory = directory;
    this.queues = queues;
    this.lifeline = caller.lifeline();
    this.meter = meter;
    this.pending = new PendingWrites(loop, directory, committer, lifeline, caller.clearance());
    this.rows = new RowLocks(loop, directory, lifeline);
    this.vertices = new OwnLock(loop, directory, lifeline, false);
    this.turn = new OwnTurn(loop, queues, lifeline);
  }

  public PendingWrites pending() {
    return pending;
  }

  /**
   * Prepares an attempt's changes, if nothing is in their way and it has the locks that they need.
   *
   * @param mayGiveWay whether it could be replayed behind those who are queued already
   * @throws RetryReason after any wait for a lock, since it must decide on what can no longer
   *     change
   */
  public void prepare(Attempt attempt, List<Change> changes, boolean mayGiveWay) {
    Certification certification = attempt.reads().certification(changes);
    mayBeListed = false;
    passOthersLocks(attempt, changes);
    lockVertices(attempt, changes);
    mayBeListed = !attempt.stagedVertices().isEmpty();
    lastPrepared = changes;
    // One that holds anything is what the queue is waiting for.
    if (mayGiveWay && !turn.isHeld() && !holdsLock() && !pending.exist()) {
      if (certification != null) {
        queues.giveWay(certification);
      }
      queues.giveWay(changes, loop, lifeline);
    }
    pending.prepare(attempt, changes, certification);
  }

  /** Prepares a group's shares, none of whose changes {@link #isHeldBack}. */
  public void prepareGroup(
      Snapshot snapshot,
      SortedMap<Integer, List<Change>> shares,
      @Nullable Certification certification) {
    lastPrepared =
        shares.values().stream().flatMap(List::stream).filter(RowChanges::isOne).toList();
    pending.prepare(snapshot, shares, List.of(), certification);
  }

  /** Whether a fence, or another's lock, keeps out changes that were planned under this catalog. */
  public boolean isHeldBack(Catalog planned, WriteSet writes, List<Change> changes) {
    return fencesFor(writes, changes).obstacleIn(planned, directory.latestCatalog()) != null;
  }

  /** The changes that the current statement or commit last tried to prepare. */
  public List<Change> lastPrepared() {
    return lastPrepared;
  }

  /** Whether it has a turn or a lock. */
  public boolean holdsOthersUp() {
    return turn.isHeld() || holdsLock();
  }

  /**
   * Takes the next step up, after a lost conflict. Call it before the replay asks for a snapshot.
   */
  public void escalate(Conflict conflict, long ranNanos) {
    firstLossNanos = losses++ == 0 ? loop.nowNanos() : firstLossNanos;
    lostNanos += ranNanos;
    boolean isTooLongForBoth = !isWorthAWait(2 * ranNanos);
    if (isTooLongForBoth || (losses >= LOSSES_BEFORE_ROWS && lostNanos >= STARVED_NANOS)) {
      lockRows(conflict.changes(), ranNanos);
    }
    queueAt(isWorthAWait(ranNanos) && !holdsLock() ? conflict.element() : Conflict.NO_ELEMENT);
  }

  /** Locks the rows that it has lost on, for work that took so long before, if they would last. */
  public void lockRows(List<Change> refused, long workNanos) {
    if (isWorthAWait(workNanos)) {
      rows.widen(refused, lastPrepared, turn.makeTimeFor(2 * workNanos));
    } else {
      rows.release();
    }
    if (holdsLock()) {
      queueAt(Conflict.NO_ELEMENT);
    }
  }

  /** As {@link #lockRows}, unless it has them. It keeps them only if a step then succeeds. */
  public void lockRowsIf(List<Change> refused, long workNanos, BooleanSupplier step) {
    if (rows.areHeld()) {
      return;
    }
    lockRows(refused, workNanos);
    if (rows.areHeld()) {
      // A write that is still on its way would cost a whole run, so it gets one more round trip.
      directory.awaitSnapshot(lifeline).release();
      if (!step.getAsBoolean()) {
        rows.release();
        tellMeter();
      }
    }
  }

  public void releaseRows() {
    rows.release();
  }

  /** Call it when a statement or a commit has ended, in whatever way. */
  public void endStep() {
    rows.reset();
    if (!mayBeListed) {
      vertices.release();
    }
    queueAt(Conflict.NO_ELEMENT);
    lastPrepared = List.of();
    losses = 0;
    lostNanos = 0;
  }

  /**
   * Runs the stages of committed deletes, which get the ticket of their lock, and releases that.
   */
  public void completeDeletes(LongConsumer stages) {
    stages.accept(vertices.ticket());
    vertices.release();
  }

  /** Call it when the transaction ends. Background jobs take over any delete that is unfinished. */
  public void close() {
    vertices.leave();
  }

  private void passOthersLocks(Attempt attempt, List<Change> changes) {
    Catalog planned = attempt.snapshot().catalog();
    if (isHeldBack(planned, attempt.writes(), changes)) {
      attempt.requireUpToDate();
      releaseBeforeWaiting();
      attempt.releaseSnapshot();
      fencesFor(attempt.writes(), changes).pass(planned, loop, directory, lifeline);
      throw new StaleSnapshot(ErrorCode.CONFLICT, "What the transaction writes was reserved");
    }
  }

  private Fences fencesFor(WriteSet writes, List<Change> changes) {
    return new Fences(writes, changes, vertices.ticket(), rows.ticket(), false);
  }

  private void releaseBeforeWaiting() {
    vertices.release();
    rows.release();
    queueAt(Conflict.NO_ELEMENT);
  }

  private void lockVertices(Attempt attempt, List<Change> changes) {
    Set<VertexId> needed = verticesToLock(attempt.stagedVertices(), changes);
    if (needed.isEmpty()) {
      return;
    }
    CatalogLock own = attempt.snapshot().catalog().lock(vertices.ticket());
    if (own == null || !needed.stream().allMatch(own::closes)) {
      attempt.requireUpToDate();
      vertices.acquire(CatalogLock.digestsOf(needed));
      tellMeter();
      throw new StaleSnapshot(ErrorCode.CONFLICT, "The vertices to delete kept changing");
    }
  }

  private Set<VertexId> verticesToLock(Set<VertexId> staged, List<Change> changes) {
    if (losses < LOSSES_BEFORE_VERTICES || loop.nowNanos() - firstLossNanos < STARVED_NANOS) {
      return staged;
    }
    Set<VertexId> all = new HashSet<>(staged);
    changes.stream()
        .filter(Change.DeleteVertex.class::isInstance)
        .map(Change::vertex)
        .filter(vertex -> vertex.label() < Catalog.FIRST_INTERNAL_LABEL)
        .limit(MOST_VERTICES_WHEN_STARVED)
        .forEach(all::add);
    return all;
  }

  private static boolean isWorthAWait(long workNanos) {
    return workNanos < RetryPolicy.LONGEST_LOCK_NANOS;
  }

  private boolean holdsLock() {
    return vertices.isHeld() || rows.areHeld();
  }

  /** Waits for the turn at an element, in place of any other. */
  public void queueAt(long element) {
    if (element == Conflict.NO_ELEMENT) {
      turn.release();
    } else {
      turn.take(element);
    }
    tellMeter();
  }

  /** It must not sleep for its team's quota while other teams may be waiting for it. */
  private void tellMeter() {
    meter.setHoldsOthersUp(holdsOthersUp());
  }
}
