package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import keystone.model.VertexId;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * The repetitions that have been read around one row's start and its target.
 *
 * <p>A path goes through the parts of its pattern in order. One that has not been read whole leaves
 * the start's {@link Fringe} in some part, and enters the target's in that part or a later one. So
 * every path is known that is no longer than the least sum of two such distances.
 */
final class Neighbourhood {
  private static final int ARC_BYTES = 160;
  private static final long[] NO_EDGES = {};

  /** A vertex in a part of the pattern, with what the next repetition recalls of those before. */
  record Key(VertexId vertex, int part, List<@Nullable Object> recalled) {}

  /** A key, and the arcs from it. */
  static final class State {
    final int number;
    final VertexId vertex;
    final int part;
    final List<@Nullable Object> recalled;
    List<Arc> arcs = new ArrayList<>(2);
    private boolean sorted;
    // The numbers of the states that have an arc to it.
    private final IntArrayList sources = new IntArrayList(1);
    // Whether its arcs are all that it has, and not only those that the backward search came by.
    private boolean expanded;

    private State(int number, Key key) {
      this.number = number;
      this.vertex = key.vertex;
      this.part = key.part;
      this.recalled = key.recalled;
    }

    /** By the ids of their edges, and so whichever side they were read from, and whenever. */
    List<Arc> sortedArcs() {
      if (!sorted) {
        arcs.sort((one, other) -> Arrays.compare(one.edgeIds, other.edgeIds));
        sorted = true;
      }
      return arcs;
    }
  }

  /** Where a repetition leads, the edges that it crosses, and what the link's lists gain. */
  record Arc(State to, long[] edgeIds, List<@Nullable Object> items) {}

  /** The parts in which the fringes are closest. Reading on from either widens it. */
  record Gap(int forwardPart, int backwardPart, int distance) {}

  /** The row of the batch that it is for. */
  final int row;

  final State start;
  private final Fringe forward;

  private @Nullable Fringe backward;
  private Set<VertexId> targets = Set.of();
  private final Map<Key, State> byKey = new HashMap<>();
  private final List<State> states = new ArrayList<>();
  private long arcCount;
  private long itemBytes;
  private boolean met;
  // Counted once it is complete.
  private int edgeCount = -1;

  /** For a whole pattern. With no targets, the search tells by itself where its paths end. */
  Neighbourhood(int row, int partCount, Key from) {
    this.row = row;
    this.forward = new Fringe(partCount);
    start = state(from);
    forward.reach(start, 0);
  }

  /**
   * For one link. Takes whether repetitions recall the one before, so that only the start can be
   * searched from. The first then recalls nothing, so a later visit to the start is another state.
   */
  Neighbourhood(int row, VertexId from, VertexId target, boolean forwardOnly) {
    this(row, 1, new Key(from, 0, List.of()));
    if (forwardOnly) {
      byKey.clear();
      targets = Set.of(target);
      met = from.equals(target);
    } else {
      aimAt(List.of(new Key(target, 0, List.of())));
    }
  }

  /** Starts the search from the targets, however far the other has come. Returns their states. */
  List<State> aimAt(List<Key> keys) {
    List<State> ends = keys.stream().map(this::state).toList();
    targets = keys.stream().map(Key::vertex).collect(Collectors.toSet());
    backward = new Fringe(forward.partCount());
    for (State end : ends) {
      backward.reach(end, 0);
      met |= forward.distanceOf(end) < Fringe.FAR;
    }
    return ends;
  }

  /** Whether it is searched from its targets too. */
  boolean isAimed() {
    return backward != null;
  }

  Fringe fringe(boolean ofStart) {
    return ofStart ? forward : Objects.requireNonNull(backward);
  }

  Gap gap() {
    Gap least = new Gap(0, 0, Fringe.FAR);
    int nearest = 0;
    for (int part = 0; part < forward.partCount(); part++) {
      nearest = forward.leastDistance(part) < forward.leastDistance(nearest) ? part : nearest;
      int distance =
          forward.leastDistance(nearest) + (backward == null ? 0 : backward.leastDistance(part));
      least = distance < least.distance ? new Gap(nearest, part, distance) : least;
    }
    return least;
  }

  /** Whether it holds all paths, however long. */
  boolean isComplete() {
    return gap().distance == Fringe.FAR;
  }

  boolean covers(int length) {
    return gap().distance >= Math.min(length, Fringe.FAR);
  }

  /**
   * Whether a path may have more arcs than this. It crosses an edge once, and enters a part once.
   */
  boolean mayExceed(int length) {
    if (!isComplete()) {
      return true;
    }
    if (edgeCount < 0) {
      LongSet edges = new LongOpenHashSet();
      states.forEach(
          state -> state.arcs.forEach(arc -> Arrays.stream(arc.edgeIds).forEach(edges::add)));
      edgeCount = edges.size();
    }
    return length < edgeCount + forward.partCount() - 1;
  }

  /** Whether it holds any walk from the start to the target. */
  boolean connects() {
    return met;
  }

  long arcCount() {
    return arcCount;
  }

  long sizeBytes() {
    return arcCount * ARC_BYTES + itemBytes;
  }

  static long sizeBytes(List<@Nullable Object> itemsOfArc) {
    return ARC_BYTES + Footprint.of(itemsOfArc);
  }

  /** Takes a fringe's nearest states in a part. The caller adds all their repetitions. */
  List<State> take(boolean ofStart, int part) {
    List<State> taken = fringe(ofStart).takeNearest(part);
    if (ofStart) {
      for (State state : taken) {
        state.expanded = true;
        state.arcs = new ArrayList<>(2);
      }
    }
    return taken;
  }

  /** Notes a repetition, as so many arcs, from a state that was taken. Returns where it leads. */
  State addFrom(Frontier.Found stride, Key to, int arcs) {
    State reached = state(to);
    add(stride.from(), reached, arcs, stride.edgeIds(), stride.items());
    reachForward(reached, forward.distanceOf(stride.from()) + arcs);
    return reached;
  }

  /** Notes a repetition into a state that was taken from the target's fringe. */
  void addInto(Frontier.Found stride, Key from, int arcs) {
    State to = stride.from();
    Fringe fringe = fringe(false);
    State reached = state(from);
    if (!reached.expanded) {
      add(reached, to, arcs, stride.edgeIds(), stride.items());
    }
    fringe.reach(reached, fringe.distanceOf(to) + arcs);
    met |= forward.distanceOf(reached) < Fringe.FAR;
  }

  /** The numbers of the states at the target. */
  BitSet ends() {
    BitSet ends = new BitSet();
    states.forEach(state -> ends.set(state.number, isAtTarget(state)));
    return ends;
  }

  /** The states that have an arc into any of these. */
  BitSet before(BitSet later) {
    BitSet earlier = new BitSet();
    for (int to = later.nextSetBit(0); to >= 0; to = later.nextSetBit(to + 1)) {
      states.get(to).sources.forEach(earlier::set);
    }
    return earlier;
  }

  /** The first arc has all that there is to know. The others lead through states of their own. */
  private void add(State from, State to, int arcs, long[] edgeIds, List<@Nullable Object> items) {
    State next = to;
    for (int i = 1; i < arcs; i++) {
      State between = newState(new Key(to.vertex, to.part, List.of()));
      add(between, new Arc(next, NO_EDGES, List.of()));
      next = between;
    }
    add(from, new Arc(next, edgeIds, items));
  }

  private void add(State from, Arc arc) {
    from.arcs.add(arc);
    from.sorted = false;
    arc.to.sources.add(from.number);
    arcCount++;
    itemBytes += Footprint.of(arc.items);
  }

  private void reachForward(State state, int distance) {
    forward.reach(state, distance);
    met |= isAtTarget(state) || (backward != null && backward.distanceOf(state) < Fringe.FAR);
  }

  private boolean isAtTarget(State state) {
    return state.part == forward.partCount() - 1 && targets.contains(state.vertex);
  }

  private State state(Key key) {
    return byKey.computeIfAbsent(key, this::newState);
  }

  private State newState(Key key) {
    states.add(new State(states.size(), key));
    return states.getLast();
  }
}
