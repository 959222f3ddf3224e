package keystone.proxy.transaction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.proxy.cluster.StaleSnapshot;
import keystone.proxy.commit.Conflict;
import keystone.proxy.commit.Contention;
import keystone.proxy.waiting.Lifeline;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Gets a statement or commit through that is slower than the gaps between its rivals, on whichever
 * proxies they are (I4). Once it has lost for long enough, it reserves the rows and edges that it
 * changes, and they wait for one replay. If those are too many to name, and it loses again, it
 * reserves their labels.
 */
final class Starvation {
  /**
   * A reservation takes two entries in the directory's log, so it is not for a passing conflict.
   */
  private static final long STARVED_NANOS = SECONDS.toNanos(1);

  private static final int STARVED_LOSSES = 2;

  /** Half of a transaction's patience, so that no writer is refused for waiting. */
  private static final long LONGEST_NANOS = SECONDS.toNanos(10);

  /** Time for the writes that were already on their way to commit, before the replay reads. */
  private static final long DRAIN_NANOS = MILLISECONDS.toNanos(100);

  /** A run of nearly that long may not fit either. */
  private static final long TOO_LONG_NANOS = LONGEST_NANOS * 9 / 10;

  /** Any run may lose by chance, so one that is too long still gets this many. */
  private static final int MOST_LONG_LOSSES = 3;

  private static final int MOST_RESERVED = 4_096;

  private final Loop loop;
  private final Lifeline lifeline;
  private final OwnClosure reservation;
  private List<Change> changes = List.of();
  private Loop.@Nullable Timer lapse;
  private int conflicts;
  private long lostNanos;
  private int longLosses;
  private boolean starvedBefore;
  private boolean byLabel;
  private int declines;

  Starvation(Lane lane, Lifeline lifeline) {
    this.loop = lane.loop;
    this.lifeline = lifeline;
    this.reservation = new OwnClosure(lane, lifeline, true);
  }

  OwnClosure reservation() {
    return reservation;
  }

  /** These are about to be prepared. */
  void noteChanges(List<Change> latest) {
    changes = latest;
  }

  /** Call it before the replay's snapshot is asked for. */
  void noteConflict(Conflict conflict, long ranNanos) {
    lostNanos += ranNanos;
    if (++conflicts >= STARVED_LOSSES && lostNanos >= STARVED_NANOS && ranNanos < LONGEST_NANOS) {
      reserve(conflict.changes());
    }
  }

  /**
   * Whether a run has lost a conflict that no reservation could have spared it. Its time is then no
   * cause to give up.
   *
   * @throws StaleSnapshot if that keeps happening. It stays retryable, since the runs may have been
   *     long only for waiting
   */
  boolean noteLongLoss(StaleSnapshot failure, long ranNanos) {
    if (!(failure instanceof Conflict) || ranNanos < TOO_LONG_NANOS) {
      return false;
    }
    if (++longLosses == MOST_LONG_LOSSES) {
      throw failure;
    }
    return true;
  }

  /** The directory has declined the commit for a change of the schema. */
  void noteDecline() {
    declines++;
  }

  /**
   * Whether to hold what it sets exclusively, since any dropped key declines a blind write (C5).
   */
  boolean forgoesBlindness() {
    return declines > STARVED_LOSSES;
  }

  /** Call it when a statement or a commit has ended, in whatever way. */
  void endStep() {
    release();
    changes = List.of();
    conflicts = 0;
    lostNanos = 0;
    longLosses = 0;
    starvedBefore = false;
    byLabel = false;
    declines = 0;
  }

  private void reserve(List<Change> refused) {
    List<Change> held = reservable(refused);
    List<Long> rows =
        held.stream()
            .filter(change -> !(change instanceof Change.DeleteVertex))
            .map(Contention::digestOf)
            .distinct()
            .limit(MOST_RESERVED)
            .toList();
    boolean missedRows =
        rows.size() == MOST_RESERVED && reservation.isHeld() && !lacking(rows).isEmpty();
    boolean missedDeletes =
        starvedBefore
            && held.stream().filter(Change.DeleteVertex.class::isInstance).distinct().count()
                > MOST_RESERVED;
    starvedBefore = true;
    if (!byLabel && (missedRows || missedDeletes)) {
      byLabel = true;
      // Those who have waited for one replay go first.
      release();
      lifeline.sleep(DRAIN_NANOS);
    }
    List<Long> digests =
        lacking(byLabel ? held.stream().map(Contention::labelDigestOf).distinct().toList() : rows);
    if (digests.isEmpty()) {
      return;
    }
    if (!reservation.isHeld()) {
      release();
      lapse = loop.schedule(LONGEST_NANOS, this::release);
    }
    reservation.close(digests);
    if (reservation.isHeld()) {
      lifeline.sleep(DRAIN_NANOS);
    }
  }

  /** The refused ones come first. A delete stands for its vertex's row and edges (I3). */
  private List<Change> reservable(List<Change> refused) {
    Set<VertexId> deleted =
        changes.stream()
            .filter(Change.DeleteVertex.class::isInstance)
            .map(Change::vertex)
            .collect(toSet());
    return Stream.concat(refused.stream(), changes.stream())
        .filter(change -> change.vertex().label() < Catalog.FIRST_INTERNAL_LABEL)
        .filter(change -> !(change instanceof Change.AddEdge))
        .filter(
            change -> change instanceof Change.DeleteVertex || !deleted.contains(change.vertex()))
        .filter(
            change -> !(change instanceof Change.EdgeChange edge && deleted.contains(edge.far())))
        .toList();
  }

  private List<Long> lacking(List<Long> digests) {
    return digests.stream().filter(digest -> !reservation.has(digest)).toList();
  }

  private void release() {
    if (lapse != null) {
      lapse.cancel();
      lapse = null;
    }
    reservation.openAll();
  }
}
