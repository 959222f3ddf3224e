package keystone.proxy.locks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.SortedMap;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.model.change.ReadSetEntry;
import keystone.proxy.access.Clearance;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.commit.Certification;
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
  private final Clearance rights;
  private @Nullable Commit commit;
  private Loop.@Nullable Timer expiry;

  private long preparedChanges;
  private long lockedAtNanos;
  private long lockedBeforeNanos;
  private long schemaEdition;
  private boolean whole;

  public PendingWrites(
      Loop loop,
      DirectoryAccess directory,
      Committer committer,
      Lifeline lifeline,
      Clearance rights) {
    this.loop = loop;
    this.directory = directory;
    this.committer = committer;
    this.lifeline = lifeline;
    this.rights = rights;
  }

  boolean exist() {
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
  void prepare(Attempt attempt, List<Change> changes, @Nullable Certification certification) {
    prepare(
        attempt.snapshot(),
        attempt.finalChanges().sharesOf(changes),
        attempt.readSet(),
        certification);
    preparedChanges += changes.size();
  }

  void prepare(
      Snapshot snapshot,
      SortedMap<Integer, List<Change>> shares,
      List<ReadSetEntry> readSet,
      @Nullable Certification certification) {
    schemaEdition = directory.schemaEdition();
    commit = committer.prepare(snapshot, shares, readSet, take(), lifeline);
    if (certification != null) {
      commit.certify(certification);
    }
    whole = true;
  }

  /** Replaces their certificate, unless they have to be prepared again. */
  public boolean tryToCertify(@Nullable Certification later) {
    Commit ready = areReady() ? commit : null;
    if (ready != null && later != null) {
      ready.certify(later);
    }
    return ready != null;
  }

  /** Call it before a wait that may be long, as for the client. */
  public void startExpiry() {
    if (commit != null && expiry == null) {
      lockedAtNanos = loop.nowNanos();
      expiry = loop.schedule(MAX_LOCK_NANOS, this::abort);
    }
  }

  /**
   * Hands a commit the prepare of all of the transaction's writes, which then no longer lapses.
   * Returns null if there are no writes, and aborts what an earlier statement has left.
   */
  public @Nullable Claim claim() {
    lifeline.check();
    if (!whole) {
      abort();
    }
    stopExpiry();
    return commit == null ? null : new Claim(commit);
  }

  /** A prepare that only its commit, or the transaction's termination, can end. */
  public final class Claim {
    private final Commit prepared;

    private Claim(Commit prepared) {
      this.prepared = prepared;
    }

    /** Throws the reason if a termination has aborted it, or if its user has lost a right to it. */
    public Commit prepared() {
      rights.requireKept();
      lifeline.check();
      return prepared;
    }

    /** As {@link Committer#passOwnFences}. */
    public void pass(List<Catalog.Fence> own) {
      committer.passOwnFences(prepared(), own);
    }

    /** Returns the commit's version. */
    public long publish() {
      Commit standing = prepared();
      take();
      return committer.publish(standing);
    }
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

  private void stopExpiry() {
    lockedBeforeNanos = lockedNanos();
    if (expiry != null) {
      expiry.cancel();
      expiry = null;
    }
  }

  private @Nullable Commit take() {
    stopExpiry();
    Commit taken = commit;
    commit = null;

    return taken;
  }
}
