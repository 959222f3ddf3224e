package keystone.query.path;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import keystone.cypher.function.Pace;

/**
 * The vertices of one {@link Reach} whose shortest walk is no match. It is below the link's lower
 * bound, or its repetitions have several edges and two of them share one. A {@link TrailSearch} of
 * the strides that have been read settles them.
 */
final class DoubtfulEnds {
  private static final int VERTEX_BYTES = 32;
  private static final int EDGE_BYTES = 32;

  private final Repetition link;
  private final boolean withLengths;
  private final Pace pace;
  private final StrideGraph graph;
  private final IntArrayList waysIn = IntArrayList.of(StrideGraph.NO_ARC);
  private final BitSet repeating = new BitSet();
  private final IntArrayList open = new IntArrayList();
  private int arcsAtLastTry;

  DoubtfulEnds(Repetition link, int edgesEach, boolean withLengths, Pace pace) {
    this.link = link;
    this.withLengths = withLengths;
    this.pace = pace;
    graph = new StrideGraph(edgesEach);
  }

  /** Hears of a stride that ends at some depth, and returns the bytes that it now holds more. */
  int add(int parent, int vertex, int depth, long[][] edgeIds, int row) {
    int arc = graph.add(parent, vertex, edgeIds, row);
    if (vertex < waysIn.size()) {
      return graph.width * EDGE_BYTES;
    }
    waysIn.add(arc);
    pace.spend((graph.width - 1L) * depth);
    if (repeating.get(parent) || graph.repeatsEdge(arc, waysIn.elements())) {
      repeating.set(vertex);
    }
    return graph.width * EDGE_BYTES + VERTEX_BYTES;
  }

  /** Takes over a wanted vertex that has just been reached, unless that walk is a match. */
  boolean doubts(int vertex, int depth) {
    return (depth < link.min() || repeating.get(vertex)) && open.add(vertex);
  }

  /**
   * The vertices that now prove to have a match, with its repetitions. It is asked between levels,
   * and looks only if what has been read has doubled.
   *
   * @param last whether the search ends here
   */
  Int2IntMap settle(int depth, boolean last) {
    if (open.isEmpty()
        || (!last && (depth < link.min() || graph.arcCount() < 2L * arcsAtLastTry))) {
      return Int2IntMaps.EMPTY_MAP;
    }
    arcsAtLastTry = graph.arcCount();
    Int2IntMap lengths =
        new TrailSearch(graph, link.min(), last ? link.max() : depth, withLengths, pace).to(open);
    open.removeIf((int vertex) -> lengths.containsKey(vertex));
    return lengths;
  }
}
