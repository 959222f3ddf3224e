package keystone.proxy.transaction;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Closure;
import keystone.model.change.Change;
import keystone.proxy.cluster.StaleSnapshot;
import keystone.proxy.records.StagedDelete;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.Graph;
import keystone.query.result.Counter;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/**
 * The vertices that one transaction closes in order to delete them (I3): those that go in stages,
 * and those to which others keep adding edges. The transaction is replayed once they are closed, so
 * that it decides on what can no longer change.
 */
final class VertexDeletes {
  /** A closure keeps every write to the vertex waiting, so it is not for a passing conflict. */
  private static final long STARVED_NANOS = SECONDS.toNanos(1);

  private static final int STARVED_CONFLICTS = 3;
  private static final int MOST_CLOSED_WHEN_STARVED = 4_096;

  /** A vertex is blamed for a statement's size if it has one in so many of its edges. */
  private static final int BLAME_DIVISOR = 8;

  private static final int FEWEST_HALVES_BLAMED = 100;

  private final Lane lane;
  private final Lifeline lifeline;
  private final OwnClosure closure;
  private final Set<VertexId> tooLarge = new HashSet<>();
  private @Nullable Staging staging;
  private boolean mayBeListed;
  private int conflicts;
  private long firstConflictNanos;

  /** What one run of an auto-commit statement detaches. */
  final class Staging {
    private final Set<VertexId> staged = new TreeSet<>();
    private @Nullable VertexId largest;
    private long largestHalves;
    private long allHalves;

    /** Whether an earlier run has shown the vertex too large for one transaction. */
    boolean hasProvedTooLarge(VertexId vertex, long halves) {
      if (tooLarge.contains(vertex)) {
        return true;
      }
      allHalves += halves;
      if (halves > largestHalves) {
        largest = vertex;
        largestHalves = halves;
      }
      return false;
    }

    void add(VertexId vertex, Graph graph) {
      if (staged.add(vertex)) {
        new StagedDelete(vertex).begin(graph);
      }
    }

    private @Nullable VertexId culprit() {
      return largestHalves >= Math.max(FEWEST_HALVES_BLAMED, allHalves / BLAME_DIVISOR)
          ? largest
          : null;
    }
  }

  VertexDeletes(Lane lane, Lifeline lifeline, OwnClosure closure) {
    this.closure = closure;
    this.lane = lane;
    this.lifeline = lifeline;
  }

  Staging beginStaging() {
    staging = new Staging();
    return staging;
  }

  /** Does one try of some work, and has it replayed if a vertex's edges were too much for it. */
  <T> T stagingWhatIsTooLarge(Supplier<T> work) {
    try {
      return work.get();
    } catch (KeystoneException e) {
      VertexId culprit = staging == null ? null : staging.culprit();
      if (e.code() != ErrorCode.LIMIT_EXCEEDED || culprit == null || !tooLarge.add(culprit)) {
        throw e;
      }
      throw new StaleSnapshot(ErrorCode.CONFLICT, "A vertex must be deleted in stages");
    }
  }

  void noteConflict() {
    firstConflictNanos = conflicts++ == 0 ? lane.loop.nowNanos() : firstConflictNanos;
  }

  /**
   * Returns if the attempt may prepare: what it writes is open to it, and what it must close is.
   *
   * @param leaveLine gives up the turn and the reservation, before any wait for another's
   */
  void pass(Attempt attempt, List<Change> changes, long reservation, Runnable leaveLine) {
    mayBeListed = false;
    Catalog planned = attempt.snapshot().catalog();
    Fences fences = new Fences(attempt.writes(), changes, closure.ticket(), reservation, false);
    if (fences.obstacleIn(planned, lane.latestCatalog()) != null) {
      attempt.requireUpToDate();
      // Nobody waits with vertices closed or a turn held, nor holds back the other's flushes.
      closure.openAll();
      leaveLine.run();
      attempt.view().close();
      fences.pass(planned, lane, lifeline);
      throw new StaleSnapshot(ErrorCode.CONFLICT, "What the transaction writes was reserved");
    }
    Set<VertexId> needed = toClose(changes);
    Closure own = needed.isEmpty() ? null : planned.closure(closure.ticket());
    if (!needed.isEmpty() && (own == null || !needed.stream().allMatch(own::closes))) {
      attempt.requireUpToDate();
      closure.close(Closure.digestsOf(needed));
      throw new StaleSnapshot(ErrorCode.CONFLICT, "The vertices to delete kept changing");
    }
    mayBeListed = !staged().isEmpty();
  }

  /** Call it when a statement or a commit has ended, in whatever way. */
  void endStep() {
    conflicts = 0;
    if (!mayBeListed) {
      closure.openAll();
    }
  }

  /** Call it after the commit. Returns the summary with the edges that the stages deleted. */
  Summary complete(Summary summary) {
    if (staged().isEmpty()) {
      return summary;
    }
    Map<Counter, Long> counters = new EnumMap<>(Counter.class);
    counters.putAll(summary.counters());
    try (Administration administration = lane.administer()) {
      for (VertexId vertex : staged()) {
        long edges = new StagedDelete(vertex).complete(administration, closure.ticket());
        counters.merge(Counter.RELATIONSHIPS_DELETED, edges, Long::sum);
      }
    } catch (KeystoneException e) {
      throw new KeystoneException(
          ErrorCode.OUTCOME_UNKNOWN,
          "The delete has begun, and the cluster will complete it in the background",
          e);
    }
    closure.openAll();
    return new Summary(counters, summary.plan(), summary.profile(), summary.warnings());
  }

  private Set<VertexId> staged() {
    return staging == null ? Set.of() : staging.staged;
  }

  private Set<VertexId> toClose(List<Change> changes) {
    if (conflicts < STARVED_CONFLICTS
        || lane.loop.nowNanos() - firstConflictNanos < STARVED_NANOS) {
      return staged();
    }
    Set<VertexId> all = new HashSet<>(staged());
    changes.stream()
        .filter(Change.DeleteVertex.class::isInstance)
        .map(Change::vertex)
        .filter(vertex -> vertex.label() < Catalog.FIRST_INTERNAL_LABEL)
        .limit(MOST_CLOSED_WHEN_STARVED)
        .forEach(all::add);
    return all;
  }
}
