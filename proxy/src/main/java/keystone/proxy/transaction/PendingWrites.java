package keystone.proxy.transaction;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import keystone.model.change.Change;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.commit.Commit;
import keystone.proxy.commit.Committer;
import keystone.proxy.waiting.Lifeline;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's writes, from their prepare until they are published. An explicit transaction may
 * prepare them before its client asks to commit (W12). They then act as locks, until a later
 * prepare takes their place.
 */
final class PendingWrites {
  /** A client that takes longer to commit loses its locks, so that others' writes go on. */
  private static final long MAX_LOCK_NANOS = MILLISECONDS.toNanos(500);

  /** Each statement may renew the locks, but not once they have been held for so long in all. */
  private static final long MAX_RENEWED_NANOS = SECONDS.toNanos(2);

  /** Once this many changes have been prepared in vain, nothing more is prepared early. */
  private static final int MAX_WASTED_CHANGES = 64;

  private final Lane lane;
  private final Lifeline lifeline;
  private @Nullable Commit commit;
  private Loop.@Nullable Timer expiry;
  private List<Change> changes = List.of();
  private long preparedChanges;
  private long lockedAtNanos;
  private long lockedBeforeNanos;
  private long schemaEdition;
  private boolean whole;

  PendingWrites(Lane lane, Lifeline lifeline) {
    this.lane = lane;
    this.lifeline = lifeline;
  }

  boolean exist() {
    return commit != null;
  }

  boolean mayPrepareEarly() {
    return preparedChanges < MAX_WASTED_CHANGES && lockedNanos() < MAX_RENEWED_NANOS;
  }

  /** Whether they are all of the transaction's writes, and were checked against today's rights. */
  boolean areReady() {
    return commit != null && whole && schemaEdition == lane.shared.hub().schemaEdition();
  }

  /** Another statement runs, which may write more, or make a shared hold exclusive. */
  void outdate() {
    whole = false;
  }

  /** They take the place of any earlier ones, with no gap for a rival. */
  void prepare(Attempt attempt, List<Change> changes) {
    Snapshot snapshot = attempt.snapshot();
    var shares = Committer.byPartition(changes, snapshot.partitionCount(), lifeline);
    schemaEdition = lane.shared.hub().schemaEdition();
    commit = lane.committer.prepare(snapshot, shares, attempt.premises(), take(), lifeline);
    preparedChanges += changes.size();
    this.changes = changes;
    whole = true;
  }

  /** Call it before waiting for the client. */
  void startExpiry() {
    if (commit != null && expiry == null) {
      lockedAtNanos = lane.loop.nowNanos();
      expiry = lane.loop.schedule(MAX_LOCK_NANOS, this::abort);
    }
  }

  Commit prepared() {
    return requireNonNull(commit);
  }

  /** Those of the latest prepare. */
  List<Change> changes() {
    return changes;
  }

  long publish() {
    return lane.committer.publish(requireNonNull(take()));
  }

  /** Anything on the loop may call it. */
  void abort() {
    Commit taken = take();
    if (taken != null) {
      lane.committer.abort(taken);
    }
  }

  private long lockedNanos() {
    return lockedBeforeNanos + (expiry == null ? 0 : lane.loop.nowNanos() - lockedAtNanos);
  }

  private @Nullable Commit take() {
    lockedBeforeNanos = lockedNanos();
    if (expiry != null) {
      expiry.cancel();
      expiry = null;
    }
    Commit taken = commit;
    commit = null;
    changes = List.of();
    return taken;
  }
}
