package keystone.proxy.transaction;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.stream.Stream;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.proxy.commit.Conflict;
import keystone.proxy.commit.Contention;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Gets a statement or commit through that is slower than the gaps between its rivals, on whichever
 * proxies they are (I4). Once it has lost for long enough, it reserves the rows and edges that it
 * holds exclusively, in its closure, and they wait for one replay.
 */
final class Starvation {
  /**
   * A reservation takes two entries in the directory's log, so it is not for a passing conflict.
   */
  private static final long STARVED_NANOS = SECONDS.toNanos(1);

  private static final int STARVED_LOSSES = 2;

  /** Half of a transaction's patience, so that no writer is refused for waiting. */
  private static final long LONGEST_NANOS = SECONDS.toNanos(10);

  private static final int MOST_RESERVED = 4_096;

  private final Loop loop;
  private final OwnClosure closure;
  private List<Change> changes = List.of();
  private List<Long> reserved = List.of();
  private Loop.@Nullable Timer lapse;
  private int conflicts;
  private long lostNanos;
  private int declines;

  Starvation(Loop loop, OwnClosure closure) {
    this.loop = loop;
    this.closure = closure;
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
    declines = 0;
  }

  private void reserve(List<Change> refused) {
    List<Long> digests =
        Stream.concat(refused.stream(), changes.stream())
            .filter(change -> change.vertex().label() < Catalog.FIRST_INTERNAL_LABEL)
            .filter(Contention::isExclusive)
            .filter(change -> !(change instanceof Change.DeleteVertex))
            .map(Contention::digestOf)
            .distinct()
            .limit(MOST_RESERVED)
            .toList();
    // A delete closes its whole vertex instead, which takes in its edges.
    if (digests.isEmpty() || refused.stream().anyMatch(Change.DeleteVertex.class::isInstance)) {
      return;
    }
    release();
    reserved = digests;
    closure.close(digests);
    lapse = loop.schedule(LONGEST_NANOS, this::release);
  }

  private void release() {
    if (lapse != null) {
      lapse.cancel();
      lapse = null;
    }
    if (!reserved.isEmpty()) {
      closure.open(reserved);
      reserved = List.of();
    }
  }
}
