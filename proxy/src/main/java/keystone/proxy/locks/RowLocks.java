package keystone.proxy.locks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.commit.Contention;
import keystone.proxy.waiting.Lifeline;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Locks the rows and edges of a transaction that keeps losing conflicts, so that its next attempt
 * can commit (I4). If those are too many to name, and it loses again, it locks their labels.
 */
final class RowLocks {
  /** Time for the writes that were already on their way to commit, before the replay reads. */
  private static final long DRAIN_NANOS = MILLISECONDS.toNanos(100);

  private static final int MOST_LOCKED = 4_096;

  private final Loop loop;
  private final Lifeline lifeline;
  private final OwnLock lock;
  private Loop.@Nullable Timer lapse;
  private boolean starvedBefore;
  private boolean byLabel;

  RowLocks(Loop loop, DirectoryAccess directory, Lifeline lifeline) {
    this.loop = loop;
    this.lifeline = lifeline;
    this.lock = new OwnLock(loop, directory, lifeline, true);
  }

  boolean areHeld() {
    return lock.isHeld();
  }

  long ticket() {
    return lock.ticket();
  }

  /** Releases them, and starts again from rows. */
  void reset() {
    release();
    starvedBefore = false;
    byLabel = false;
  }

  /**
   * Takes the changes that lost a conflict, all of those that were prepared with them, and the time
   * after which a new lock lapses.
   */
  void widen(List<Change> refused, List<Change> changes, long lapseNanos) {
    List<Change> held = lockable(refused, changes);
    List<Long> rows =
        held.stream()
            .filter(change -> !(change instanceof Change.DeleteVertex))
            .map(Contention::digestOf)
            .distinct()
            .limit(MOST_LOCKED)
            .toList();
    boolean missedRows = rows.size() == MOST_LOCKED && lock.isHeld() && !lacking(rows).isEmpty();
    boolean missedDeletes =
        starvedBefore
            && held.stream().filter(Change.DeleteVertex.class::isInstance).distinct().count()
                > MOST_LOCKED;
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
    if (!lock.isHeld()) {
      release();
      lapse = loop.schedule(lapseNanos, this::release);
    }
    lock.acquire(digests);
    if (lock.isHeld()) {
      lifeline.sleep(DRAIN_NANOS);
    }
  }

  /** The refused ones come first. A delete stands for its vertex's row and edges (I3). */
  private static List<Change> lockable(List<Change> refused, List<Change> changes) {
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
    return digests.stream().filter(digest -> !lock.has(digest)).toList();
  }

  void release() {
    if (lapse != null) {
      lapse.cancel();
      lapse = null;
    }
    lock.release();
  }
}
