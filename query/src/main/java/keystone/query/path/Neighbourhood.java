package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.model.VertexId;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * The repetitions of a link that have been read around one row's start and its target, level by
 * level. Once the two depths add up to a length, it holds every path of that length.
 */
final class Neighbourhood {
  private static final int ARC_BYTES = 160;

  /** A vertex, with what the next repetition recalls of the one that reached it. */
  static final class State {
    final int number;
    final VertexId vertex;
    final List<@Nullable Object> recalled;
    List<Arc> arcs = new ArrayList<>(2);
    // The numbers of the states that have an arc to it.
    private final IntArrayList sources = new IntArrayList(1);
    private boolean reachedForward;
    private boolean reachedBackward;
    // Whether its arcs are all that it has, and not only those that the backward search came by.
    private boolean expanded;

    private State(int number, VertexId vertex, List<@Nullable Object> recalled) {
      this.number = number;
      this.vertex = vertex;
      this.recalled = recalled;
    }
  }

  /** One repetition: where it leads, the edges that it crosses, and what the link's lists gain. */
  record Arc(State to, long[] edgeIds, List<@Nullable Object> items) {}

  private record Key(VertexId vertex, List<@Nullable Object> recalled) {}

  /** The row of the batch that it is for. */
  final int row;

  final State start;
  private final @Nullable VertexId target;
  private final boolean forwardOnly;
  private final Map<Key, State> byKey = new HashMap<>();
  private final List<State> states = new ArrayList<>();
  private List<State> forward = new ArrayList<>();
  private List<State> backward = new ArrayList<>();
  private int depth;
  private long arcCount;
  private long itemBytes;
  private boolean met;

  /** For a search that tells by itself where its paths end. */
  Neighbourhood(int row, VertexId from) {
    this(row, from, null, true);
  }

  /**
   * Takes whether repetitions recall the one before, so that only the start can be searched from.
   */
  Neighbourhood(int row, VertexId from, @Nullable VertexId target, boolean forwardOnly) {
    this.row = row;
    this.target = target;
    this.forwardOnly = forwardOnly;
    // The first repetition then recalls nothing, so a later visit to the start is another state.
    start = forwardOnly ? newState(from, List.of()) : state(from, List.of());
    reachForward(start);
    if (!forwardOnly && target != null) {
      reachBackward(state(target, List.of()));
    }
  }

  /** Whether it holds all paths, however long. */
  boolean isComplete() {
    return forward.isEmpty() || (!forwardOnly && backward.isEmpty());
  }

  boolean covers(int length) {
    return isComplete() || depth >= length;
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

  /** Whether the next level is cheaper to read from the start's side. */
  boolean growsForward() {
    return forwardOnly || forward.size() <= backward.size();
  }

  /** Begins a level, and returns the states whose repetitions must be read for it. */
  List<State> takeFrontier() {
    depth++;
    if (!growsForward()) {
      List<State> taken = backward;
      backward = new ArrayList<>();
      return taken;
    }
    List<State> taken = forward;
    forward = new ArrayList<>();
    for (State state : taken) {
      state.expanded = true;
      state.arcs = new ArrayList<>(2);
    }
    return taken;
  }

  /** Notes a repetition from a state of the start's frontier, and returns where it leads. */
  State addFrom(
      State from,
      VertexId to,
      List<@Nullable Object> recalled,
      long[] edgeIds,
      List<@Nullable Object> items) {
    State reached = state(to, recalled);
    add(from, new Arc(reached, edgeIds, items));
    reachForward(reached);
    return reached;
  }

  /** Notes a repetition into a state of the target's frontier. */
  void addInto(State to, VertexId from, long[] edgeIds, List<@Nullable Object> items) {
    State reached = state(from, List.of());
    if (!reached.expanded) {
      add(reached, new Arc(to, edgeIds, items));
    }
    reachBackward(reached);
  }

  /** The numbers of the states at the target. */
  BitSet ends() {
    BitSet ends = new BitSet();
    states.forEach(state -> ends.set(state.number, state.vertex.equals(target)));
    return ends;
  }

  /** The states that have a repetition into any of these. */
  BitSet before(BitSet later) {
    BitSet earlier = new BitSet();
    for (int to = later.nextSetBit(0); to >= 0; to = later.nextSetBit(to + 1)) {
      states.get(to).sources.forEach(earlier::set);
    }
    return earlier;
  }

  private void add(State from, Arc arc) {
    from.arcs.add(arc);
    arc.to.sources.add(from.number);
    arcCount++;
    itemBytes += Footprint.of(arc.items);
  }

  private void reachForward(State state) {
    if (!state.reachedForward) {
      state.reachedForward = true;
      forward.add(state);
      met |= state.reachedBackward || state.vertex.equals(target);
    }
  }

  private void reachBackward(State state) {
    if (!state.reachedBackward) {
      state.reachedBackward = true;
      backward.add(state);
      met |= state.reachedForward;
    }
  }

  private State state(VertexId vertex, List<@Nullable Object> recalled) {
    return byKey.computeIfAbsent(new Key(vertex, recalled), _ -> newState(vertex, recalled));
  }

  private State newState(VertexId vertex, List<@Nullable Object> recalled) {
    states.add(new State(states.size(), vertex, recalled));
    return states.getLast();
  }
}
