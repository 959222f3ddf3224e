package keystone.proxy.locks;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import keystone.model.change.Change;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.cluster.DirectoryAccess;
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
public final class PendingWrites {
  /** A client that takes longer to commit loses its locks, so that others' writes go on. */
  private static final long MAX_LOCK_NANOS = MILLISECONDS.toNanos(500);

  /** Each statement may renew the locks, but not once they have been held for so long in all. */
  private static final long MAX_RENEWED_NANOS = SECONDS.toNanos(2);

  /** Once this many changes have been prepared in vain, nothing more is prepared early. */
  private static final int MAX_WASTED_CHANGES = 64;

  private final Loop loop;
  private final DirectoryAccess directory;
  private final Committer committer;
  private final Lifeline lifeline;
  private @Nullable Commit commit;
  private Loop.@Nullable Timer expiry;
  private List<Change> changes = List.of();
  private long preparedChanges;
  private long lockedAtNanos;
  private long lockedBeforeNanos;
  private long schemaEdition;
  private boolean whole;

  public PendingWrites(
      Loop loop, DirectoryAccess directory, Committer committer, Lifeline lifeline) {
    this.loop = loop;
    this.directory = directory;
    this.committer = committer;
    this.lifeline = lifeline;
  }

  public boolean exist() {
    return commit != null;
  }

  public boolean mayPrepareEarly() {
    return preparedChanges < MAX_WASTED_CHANGES && lockedNanos() < MAX_RENEWED_NANOS;
  }

  /** Whether they are all of the transaction's writes, and were checked against today's rights. */
  public boolean areReady() {
    return commit != null && whole && schemaEdition == directory.schemaEdition();
  }

  /** Another statement runs, which may write more, or make a shared hold exclusive. */
  public void outdate() {
    whole = false;
  }

  /** They take the place of any earlier ones, with no gap for a rival. */
  void prepare(Attempt attempt, List<Change> changes) {
    Snapshot snapshot = attempt.snapshot();
    var shares = attempt.sharesOf(changes);
    schemaEdition = directory.schemaEdition();
    commit = committer.prepare(snapshot, shares, attempt.readSet(), take(), lifeline);
    preparedChanges += changes.size();
    this.changes = changes;
    whole = true;
  }

  /** Call it before waiting for the client. */
  public void startExpiry() {
    if (commit != null && expiry == null) {
      lockedAtNanos = loop.nowNanos();
      expiry = loop.schedule(MAX_LOCK_NANOS, this::abort);
    }
  }

  public Commit prepared() {
    return requireNonNull(commit);
  }

  /** Those of the latest prepare. */
  public List<Change> changes() {
    return changes;
  }

  public long publish() {
    return committer.publish(requireNonNull(take()));
  }

  /** Anything on the loop may call it. */
  public void abort() {
    Commit taken = take();
    if (taken != null) {
      committer.abort(taken);
    }
  }

  private long lockedNanos() {
    return lockedBeforeNanos + (expiry == null ? 0 : loop.nowNanos() - lockedAtNanos);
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
