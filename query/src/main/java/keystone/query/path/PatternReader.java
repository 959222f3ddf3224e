package keystone.query.path;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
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
  private final BiConsumer<Neighbourhood, Neighbourhood.State> onEnd;
  // The repetitions that a state had on average in the latest read.
  private final Map<Side, Double> fanOuts = new HashMap<>();

  /** A part of the pattern, and the end from which it is read. */
  private record Side(boolean forward, int part) {
    Fringe of(Neighbourhood graph) {
      return forward ? graph.forward : Objects.requireNonNull(graph.backward);
    }
  }

  private record Found(
      Neighbourhood graph,
      Neighbourhood.State from,
      VertexId reached,
      long[] edgeIds,
      List<@Nullable Object> items) {}

  /** Takes what hears of each state past the last node that is reached from the start. */
  PatternReader(
      Execution execution,
      Batch batch,
      List<Leg> legs,
      int[][] liveLists,
      Memory.Reservation memory,
      BiConsumer<Neighbourhood, Neighbourhood.State> onEnd) {
    this.execution = execution;
    this.batch = batch;
    this.legs = legs;
    this.liveLists = liveLists;
    this.memory = memory;
    this.onEnd = onEnd;
  }

  static Neighbourhood.Key key(VertexId vertex, int leg, int count) {
    return new Neighbourhood.Key(vertex, leg, List.of(count));
  }

  private static int countOf(Neighbourhood.State state) {
    return (Integer) Objects.requireNonNull(state.recalled.getFirst());
  }

  /** Tries to widen the gap of each, none of which is complete. */
  void grow(Collection<Neighbourhood> graphs) {
    execution.checkpoint();
    Map<Side, List<Neighbourhood>> bySide = new LinkedHashMap<>();
    graphs.forEach(
        graph -> bySide.computeIfAbsent(cheaperSide(graph), _ -> new ArrayList<>()).add(graph));
    bySide.forEach(this::grow);
  }

  private Side cheaperSide(Neighbourhood graph) {
    Neighbourhood.Gap gap = graph.gap();
    Side forward = new Side(true, gap.forwardPart());
    Side backward = new Side(false, gap.backwardPart());
    return legs.getFirst().back() == null || cost(graph, forward) <= cost(graph, backward)
        ? forward
        : backward;
  }

  /** Going back into a leg makes a state for each count at which that leg may end. */
  private double cost(Neighbourhood graph, Side side) {
    Leg before = side.forward || side.part == 0 ? null : legs.get(side.part - 1);
    return side.of(graph).nearestCount(side.part)
        * (fanOuts.getOrDefault(side, 1.0)
            + (before == null ? 0 : before.topCount() - before.min()));
  }

  private void grow(Side side, List<Neighbourhood> graphs) {
    List<Found> repetitions = side.part < legs.size() ? readRepetitions(side, graphs) : List.of();
    if (repetitions == null) {
      return;
    }
    int passed = side.forward ? side.part : side.part - 1;
    if (passed < 0 || passed == legs.size()) {
      graphs.forEach(graph -> graph.take(side.of(graph), side.part));
    } else {
      passNodes(side, graphs, passed);
    }
    repetitions.forEach(found -> addRepetition(side, found));
  }

  /** Null if there were too many. */
  private @Nullable List<Found> readRepetitions(Side side, List<Neighbourhood> graphs) {
    Leg leg = legs.get(side.part);
    List<Found> found = new ArrayList<>();
    Frontier frontier =
        new Frontier(
            side.forward ? leg.stride() : Objects.requireNonNull(leg.back()),
            liveLists[side.part],
            (graph, from, reached, edgeIds, items) -> {
              memory.grow(Neighbourhood.sizeBytes(items));
              found.add(new Found(graph, from, reached, edgeIds, items));
            });
    for (Neighbourhood graph : graphs) {
      for (Neighbourhood.State state : side.of(graph).nearest(side.part)) {
        int count = countOf(state);
        if (side.forward ? count < leg.max() : leg.countsBefore(count).length > 0) {
          frontier.add(graph, state);
        }
      }
    }
    if (frontier.size() == 0) {
      return found;
    }
    double estimate = frontier.size() * fanOuts.getOrDefault(side, 1.0);
    long most =
        leg.back() == null ? Long.MAX_VALUE : Math.max(Batch.ROWS, (long) (TOLERANCE * estimate));
    boolean whole = frontier.read(execution, batch, memory, most);
    fanOuts.put(side, Math.max(1, (double) found.size() / frontier.size()));
    return whole ? found : null;
  }

  private void addRepetition(Side side, Found found) {
    Leg leg = legs.get(side.part);
    int arcs = found.edgeIds.length;
    if (side.forward) {
      Neighbourhood.Key to = key(found.reached, side.part, leg.countAfter(countOf(found.from)));
      found.graph.addFrom(found.from, to, arcs, found.edgeIds, found.items);
    } else {
      for (int count : leg.countsBefore(countOf(found.from))) {
        found.graph.addInto(
            found.from, key(found.reached, side.part, count), arcs, found.edgeIds, found.items);
      }
    }
  }

  /** Takes the nearest states, and tests those that may be the node after a leg. */
  private void passNodes(Side side, List<Neighbourhood> graphs, int passed) {
    Leg leg = legs.get(passed);
    Frontier frontier =
        new Frontier(
            leg.node(),
            new int[0],
            (graph, state, _, _, _) -> {
              if (side.forward) {
                leave(graph, state);
              } else {
                enter(graph, state, passed);
              }
            });
    for (Neighbourhood graph : graphs) {
      for (Neighbourhood.State state : graph.take(side.of(graph), side.part)) {
        if (side.forward ? countOf(state) >= leg.min() : countOf(state) == 0) {
          frontier.add(graph, state);
        }
      }
    }
    frontier.read(execution, batch, memory, Long.MAX_VALUE);
  }

  private void leave(Neighbourhood graph, Neighbourhood.State from) {
    Neighbourhood.State past =
        graph.addFrom(
            from, key(from.vertex, from.part + 1, 0), 1, Neighbourhood.NO_EDGES, List.of());
    if (past.part == legs.size()) {
      onEnd.accept(graph, past);
    }
  }

  private void enter(Neighbourhood graph, Neighbourhood.State to, int leg) {
    for (int count = legs.get(leg).min(); count <= legs.get(leg).topCount(); count++) {
      graph.addInto(to, key(to.vertex, leg, count), 1, Neighbourhood.NO_EDGES, List.of());
    }
  }
}
