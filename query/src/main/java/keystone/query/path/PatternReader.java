package keystone.query.path;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import keystone.model.VertexId;
import keystone.query.batch.Batch;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import org.jspecify.annotations.Nullable;

/**
 * Grows some rows' {@link Neighbourhood}s of a whole pattern, in shared rounds. A part of the
 * pattern is a leg, and a state recalls its count of that leg's repetitions.
 *
 * <p>Where both ends are known, each gap is widened from the side that should cost less, judged by
 * what that leg has cost from that side so far. A read that proves far larger is given up, so that
 * no guess can make it read all of a tree that one end climbs in a few steps.
 */
final class PatternReader {
  /** How many times its estimate a read may bring. The estimate then rises to that. */
  private static final int TOLERANCE = 4;

  private final Execution execution;
  private final Batch batch;
  private final List<Leg> legs;
  private final int[][] liveLists;
  private final Memory.Reservation memory;
  private final Map<Integer, PatternWalk> walks;

  // The repetitions that a state had on average in the latest read.
  private final Map<Side, Double> fanOuts = new HashMap<>();

  /** A part of the pattern, and the end from which it is read. */
  private record Side(boolean forward, int part) {}

  /** Takes the walks by their rows. The caller removes those that are over. */
  PatternReader(
      Execution execution,
      Batch batch,
      List<Leg> legs,
      int[][] liveLists,
      Memory.Reservation memory,
      Map<Integer, PatternWalk> walks) {
    this.execution = execution;
    this.batch = batch;
    this.legs = legs;
    this.liveLists = liveLists;
    this.memory = memory;
    this.walks = walks;
  }

  static Neighbourhood.Key key(VertexId vertex, int leg, int count) {
    return new Neighbourhood.Key(vertex, leg, List.of(count));
  }

  private static int countOf(Neighbourhood.State state) {
    return (Integer) Objects.requireNonNull(state.recalled.getFirst());
  }

  private PatternWalk walkOf(Neighbourhood graph) {
    return Objects.requireNonNull(walks.get(graph.row));
  }

  /** Tries to widen the gap of each walk. A read is given up if the memory comes to be too much. */
  void grow(BooleanSupplier tooMuch) {
    execution.checkpoint();
    Map<Side, List<Neighbourhood>> bySide = new LinkedHashMap<>();
    for (PatternWalk walk : walks.values()) {
      bySide.computeIfAbsent(cheaperSide(walk), _ -> new ArrayList<>()).add(walk.graph());
    }
    bySide.forEach((side, graphs) -> grow(side, graphs, tooMuch));
  }

  private Side cheaperSide(PatternWalk walk) {
    Neighbourhood.Gap gap = walk.graph().gap();
    Side forward = new Side(true, gap.forwardPart());
    Side backward = new Side(false, gap.backwardPart());
    return !walk.graph().isAimed() || cost(walk, forward) <= cost(walk, backward)
        ? forward
        : backward;
  }

  /** Going back into a leg makes a state for each count at which that leg may end. */
  private double cost(PatternWalk walk, Side side) {
    Counts before = side.forward || side.part == 0 ? null : walk.countsOf(side.part - 1);
    return walk.graph().fringe(side.forward).nearestCount(side.part)
        * (fanOuts.getOrDefault(side, 1.0) + (before == null ? 0 : before.top() - before.min()));
  }

  private void grow(Side side, List<Neighbourhood> graphs, BooleanSupplier tooMuch) {
    List<Frontier.Found> repetitions =
        side.part < legs.size() ? readRepetitions(side, graphs, tooMuch) : List.of();
    if (repetitions == null) {
      return;
    }
    int passed = side.forward ? side.part : side.part - 1;
    if (passed < 0 || passed == legs.size()) {
      graphs.forEach(graph -> graph.take(side.forward, side.part));
    } else {
      passNodes(side, graphs, passed);
    }
    repetitions.forEach(found -> addRepetition(side, found));
  }

  /** Null if there were too many. */
  private @Nullable List<Frontier.Found> readRepetitions(
      Side side, List<Neighbourhood> graphs, BooleanSupplier tooMuch) {
    Leg leg = legs.get(side.part);
    Frontier frontier =
        new Frontier(
            side.forward ? leg.stride() : Objects.requireNonNull(leg.back()), liveLists[side.part]);
    for (Neighbourhood graph : graphs) {
      Counts counts = walkOf(graph).countsOf(side.part);
      for (Neighbourhood.State state : graph.fringe(side.forward).nearest(side.part)) {
        int count = countOf(state);
        if (side.forward ? count < counts.max() : counts.before(count).length > 0) {
          frontier.add(graph, state);
        }
      }
    }
    if (frontier.size() == 0) {
      return List.of();
    }
    double estimate = frontier.size() * fanOuts.getOrDefault(side, 1.0);
    long most =
        graphs.getFirst().isAimed()
            ? Math.max(Batch.ROWS, (long) (TOLERANCE * estimate))
            : Long.MAX_VALUE;
    boolean whole =
        frontier.read(
            execution, batch, memory, () -> frontier.found.size() > most || tooMuch.getAsBoolean());
    fanOuts.put(side, Math.max(1, (double) frontier.found.size() / frontier.size()));
    return whole ? frontier.found : null;
  }

  private void addRepetition(Side side, Frontier.Found found) {
    Counts counts = walkOf(found.graph()).countsOf(side.part);
    int arcs = found.edgeIds().length;
    if (side.forward) {
      found
          .graph()
          .addFrom(
              found, key(found.reached(), side.part, counts.after(countOf(found.from()))), arcs);
    } else {
      for (int count : counts.before(countOf(found.from()))) {
        found.graph().addInto(found, key(found.reached(), side.part, count), arcs);
      }
    }
  }

  /** Takes the nearest states, and tests those that may be the node after a leg. */
  private void passNodes(Side side, List<Neighbourhood> graphs, int passed) {
    Frontier frontier = new Frontier(legs.get(passed).node(), new int[0]);
    for (Neighbourhood graph : graphs) {
      int min = walkOf(graph).countsOf(passed).min();
      for (Neighbourhood.State state : graph.take(side.forward, side.part)) {
        if (side.forward ? countOf(state) >= min : countOf(state) == 0) {
          frontier.add(graph, state);
        }
      }
    }
    frontier.read(execution, batch, memory, () -> false);
    for (Frontier.Found node : frontier.found) {
      if (side.forward) {
        leave(node, passed);
      } else {
        enter(node, passed);
      }
    }
  }

  private void leave(Frontier.Found node, int leg) {
    Neighbourhood.State past = node.graph().addFrom(node, key(node.reached(), leg + 1, 0), 1);
    if (past.part == legs.size()) {
      walkOf(node.graph()).addEnd(past);
    }
  }

  private void enter(Frontier.Found node, int leg) {
    Counts counts = walkOf(node.graph()).countsOf(leg);
    for (int count = counts.min(); count <= counts.top(); count++) {
      node.graph().addInto(node, key(node.reached(), leg, count), 1);
    }
  }
}
