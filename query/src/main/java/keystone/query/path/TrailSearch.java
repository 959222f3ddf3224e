package keystone.query.path;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import keystone.cypher.function.Pace;

/**
 * Finds trails of some range of lengths from the start of a {@link StrideGraph}, by branch and
 * bound. From the end of each trail that it tries, it searches breadth first, off that trail's
 * edges. It tries longer ones only if that meets an open vertex by a walk which is too short, or
 * which repeats an edge. So with arcs of one edge it never tries a trail beyond the lower bound.
 */
final class TrailSearch {
  private final StrideGraph graph;
  private final int min;
  private final int max;
  private final boolean seeksShortest;
  private final Pace pace;
  private final Int2IntMap found = new Int2IntLinkedOpenHashMap();
  private final LongSet crossed = new LongOpenHashSet();

  // For each vertex, the longest trail to it that is still wanted, or 0.
  private final int[] wanted;

  // How many vertices have each of those lengths.
  private final NavigableMap<Integer, Integer> wantedCounts = new TreeMap<>();

  // Of the breadth-first search in hand.
  private final IntArrayList queue = new IntArrayList();
  private final boolean[] seen;
  private final int[] waysIn;

  /** Unless it seeks the shortest, any trail to a vertex will do. */
  TrailSearch(StrideGraph graph, int min, int max, boolean seeksShortest, Pace pace) {
    this.graph = graph;
    this.min = min;
    this.max = Math.min(max, graph.arcCount());
    this.seeksShortest = seeksShortest;
    this.pace = pace;
    wanted = new int[graph.vertexCount()];
    seen = new boolean[graph.vertexCount()];
    waysIn = new int[graph.vertexCount()];
  }

  /** Those of some vertices that have a trail, with its number of arcs. Call it once. */
  Int2IntMap to(IntList vertices) {
    vertices.forEach((int vertex) -> want(vertex, max));
    IntArrayList trail = new IntArrayList();
    int arc = explore(0, 0) ? graph.firstArc(0) : StrideGraph.NO_ARC;
    while (!wantedCounts.isEmpty() && (arc != StrideGraph.NO_ARC || !trail.isEmpty())) {
      pace.spend(1);
      if (arc == StrideGraph.NO_ARC) {
        graph.removeEdges(trail.topInt(), crossed);
        arc = graph.nextArc(trail.popInt());
      } else if (graph.crosses(arc, crossed)) {
        arc = graph.nextArc(arc);
      } else {
        trail.add(arc);
        graph.addEdges(arc, crossed);
        int end = graph.target(arc);
        arc = explore(end, trail.size()) ? graph.firstArc(end) : StrideGraph.NO_ARC;
      }
    }
    return found;
  }

  /** Searches on from the end of the trail in hand. Returns whether some vertex stays in doubt. */
  private boolean explore(int end, int arcs) {
    queue.forEach((int vertex) -> seen[vertex] = false);
    queue.clear();
    reach(end, StrideGraph.NO_ARC);
    // By position in the queue.
    BitSet repeating = new BitSet();
    boolean inDoubt = false;
    for (int at = 0, length = arcs; at < queue.size(); length++) {
      boolean goesOn = !wantedCounts.isEmpty() && length < wantedCounts.lastKey();
      for (int levelEnd = queue.size(); at < levelEnd; at++) {
        int vertex = queue.getInt(at);
        if (wanted[vertex] > 0 && length <= wanted[vertex]) {
          if (length < min || repeating.get(at)) {
            inDoubt = true;
          } else {
            found.put(vertex, length);
            want(vertex, seeksShortest ? length - 1 : 0);
          }
        }
        for (int arc = graph.firstArc(vertex);
            goesOn && arc != StrideGraph.NO_ARC;
            arc = graph.nextArc(arc)) {
          pace.spend(1 + (graph.width - 1L) * (length - arcs));
          if (!seen[graph.target(arc)] && !graph.crosses(arc, crossed)) {
            if (repeating.get(at) || graph.repeatsEdge(arc, waysIn)) {
              repeating.set(queue.size());
            }
            reach(graph.target(arc), arc);
          }
        }
      }
    }
    return inDoubt;
  }

  private void reach(int vertex, int arc) {
    seen[vertex] = true;
    waysIn[vertex] = arc;
    queue.add(vertex);
  }

  private void want(int vertex, int longest) {
    wantedCounts.computeIfPresent(wanted[vertex], (_, count) -> count == 1 ? null : count - 1);
    wanted[vertex] = longest < min ? 0 : longest;
    if (wanted[vertex] > 0) {
      wantedCounts.merge(longest, 1, Integer::sum);
    }
  }
}
