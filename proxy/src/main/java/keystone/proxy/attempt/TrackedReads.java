package keystone.proxy.attempt;

import static java.util.Objects.requireNonNull;

import java.util.List;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.io.Level;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.proxy.access.Clearance;
import keystone.proxy.access.RawGraph;
import keystone.proxy.commit.Certification;
import keystone.proxy.retry.Conflict;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.query.graph.WriteSet;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Attempt}'s reads, and what is remembered of them: to check them at the commit, or to
 * move to a later snapshot. It chooses the attempt's {@link ReadSource}.
 */
public final class TrackedReads {
  private final Attempt attempt;
  private final GraphServices services;
  private final Caller caller;
  private final Clearance rights;
  private final Lifeline lifeline;
  private final WriteSet writes;
  private final AttemptCatalog catalog;
  private final AttemptMemory memory;
  private final AttemptReads reads;
  private ReadSource source;
  private @Nullable SerializableRun serializable;
  private boolean hasRead;
  private boolean hasReadOnlyRows = true;

  /** As of its first logged read. */
  private int changesOfRights;

  TrackedReads(
      Attempt attempt,
      GraphServices services,
      Caller caller,
      AttemptCatalog catalog,
      AttemptMemory memory,
      AttemptReads reads) {
    this.attempt = attempt;
    this.services = services;
    this.caller = caller;
    this.rights = caller.clearance();
    this.lifeline = caller.lifeline();
    this.writes = attempt.writes();
    this.catalog = catalog;
    this.memory = memory;
    this.reads = reads;
    this.source =
        attempt.speculation() instanceof SpeculativeWrite write
            ? new PresumedReads(reads, write)
            : reads;
  }

  /** Call it before the first read. */
  public void makeSerializable() {
    serializable =
        new SerializableRun(services, caller, memory, attempt.snapshot().image().has(Level.FOURTH));
  }

  /** What the directory must check before these changes commit, if anything (W50). */
  public @Nullable Certification certification(List<Change> changes) {
    return serializable == null ? null : serializable.of(attempt, changes);
  }

  /** Whether hidden writes could have its commit refused (W54). */
  public boolean needsRecheck() {
    return serializable != null && serializable.needsRecheck(attempt);
  }

  /**
   * Asks the reads concerned again.
   *
   * @param wasRefused whether an earlier try of this attempt to commit was
   * @throws Conflict if an answer has changed
   */
  public void recheck(boolean wasRefused) {
    requireNonNull(serializable).recheck(attempt, wasRefused);
  }

  /** Whether it has read no edge and made no scan. */
  public boolean hasReadOnlyRows() {
    return hasReadOnlyRows;
  }

  /** Lets the attempt move to a later snapshot. Call it before the first read. */
  public void logReads() {
    AttemptMode mode = attempt.mode();
    if (attempt.speculation() == null
        && !attempt.snapshot().isOfCheckpoint()
        && (mode instanceof AttemptMode.ReadWrite || mode instanceof AttemptMode.AutoCommit)) {
      changesOfRights = rights.changes();
      source = new MovableReads(reads, new ReadLog(memory.account, lifeline));
    }
  }

  /**
   * Makes it one of a group's, whose writes are never blind (W40). Call it before the first read.
   */
  public void readOnlyFrom(SharedRows.Reads rows) {
    source = rows;
    writes.noteCatalogRead();
  }

  /** Moves to a new snapshot, if it would have run in the same way there so far (I5). */
  public boolean tryToMove() {
    return source instanceof MovableReads movable
        && movable.tryToMove(later ->
            rights.changes() == changesOfRights
                && catalog.looksLike(later)
                // A statement keeps track of which of its own edges have expired.
                && (!attempt.isRunning()
                    || writes.isEmpty()
                    || later.expiries().equals(catalog.current().expiries())));
  }

  /** The read that has kept it from moving, or null. */
  public @Nullable ChangedRead changedRead() {
    return source instanceof MovableReads movable ? movable.changed() : null;
  }

  /** If it logs its reads, has something run once, before a read like one of an earlier attempt. */
  public void before(ChangedRead read, Runnable action) {
    if (source instanceof MovableReads movable) {
      movable.before(read, action);
    }
  }

  boolean mayMove() {
    return source instanceof MovableReads movable
        && movable.areAllLogged()
        && !catalog.hasDraft()
        && attempt.stagedVertices().isEmpty();
  }

  /** Starts a read of what the user may see of a graph, whose storage is {@link #open}. */
  Read openVisible(RawGraph graph, ReadSpec spec, ReadInput input, Guess guess) {
    if (serializable == null
        || !rights.mayMeetHiddenWrites(spec, input, graph.catalog(), serializable.namesLabels)) {
      return rights.open(graph, spec, input, guess);
    }
    Recheck recheck = serializable.recheck();
    return recheck.guarded.note(
        spec,
        input,
        Questions.visible(graph.namesFound()),
        writes.hasRelabelled() || showsOwnChanges(writes, spec, input),
        rights.open(guarded(graph, recheck), spec, input, guess));
  }

  /** Starts a read of entries whose owners may be hidden, to answer a scan. */
  Read openEntriesFor(RawGraph graph, ReadSpec scan, ReadSpec spec, ReadInput input, Guess guess) {
    if (serializable == null || !rights.isLimited()) {
      return rights.openUnfiltered(graph, spec, input, guess);
    }
    Recheck recheck = serializable.recheck();
    recheck.guarded.noteShortCut(spec, input, scan, Questions.visible(graph.namesFound()));
    return rights.openUnfiltered(guarded(graph, recheck), spec, input, guess);
  }

  private RawGraph guarded(RawGraph graph, Recheck recheck) {
    return graph.over((spec, input, guess) -> open(writes, spec, input, guess, recheck.keys));
  }

  Read open(WriteSet overlay, ReadSpec planned, ReadInput input, Guess guess) {
    if (serializable == null) {
      return open(overlay, planned, input, guess, null);
    }
    Read read = open(overlay, planned, input, guess, serializable.reads);
    if (!rights.isLimited()) {
      serializable.noteUnkeptRead();
      return read;
    }
    return serializable
        .recheck()
        .open
        .note(
            planned,
            input,
            Questions.Version::whole,
            showsOwnChanges(overlay, planned, input),
            read);
  }

  private Read open(
      WriteSet overlay, ReadSpec planned, ReadInput input, Guess guess, @Nullable ReadKeys keys) {
    lifeline.check();
    hasRead = true;
    if (joinsNewVertex(input)) {
      return Read.of(null);
    }
    hasReadOnlyRows &= planned instanceof ReadSpec.Fetch;
    return keys == null
        ? source.open(planned, input, overlay, guess)
        : keys.note(
            planned, input, catalog.current(), () -> source.open(planned, input, overlay, guess));
  }

  private static boolean showsOwnChanges(WriteSet overlay, ReadSpec spec, ReadInput input) {
    return !overlay.visibleTo(spec, input.vertices()).isEmpty();
  }

  boolean hasAny() {
    return hasRead;
  }

  /** Only {@link #hasAny} forgets them. */
  void forgetAny() {
    hasRead = false;
  }

  boolean areSerializable() {
    return serializable != null;
  }

  boolean areShared() {
    return source instanceof SharedRows.Reads;
  }

  void noteManagement() {
    if (serializable != null) {
      serializable.noteManagement();
    }
  }

  void loseLog() {
    if (source instanceof MovableReads movable) {
      movable.loseLog();
    }
  }

  /** Whether it asks for the edges of one pair, as MERGE does, and one end can have none yet. */
  private boolean joinsNewVertex(ReadInput input) {
    VertexColumn partners = input.partners();
    return partners != null
        && input.size() == 1
        && (writes.isNewAndAlone(input.vertices().get(0)) || writes.isNewAndAlone(partners.get(0)));
  }
}
