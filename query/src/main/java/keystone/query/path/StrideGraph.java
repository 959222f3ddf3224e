package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;

/** The strides of one {@link Search}, packed as numbered arcs between its numbered vertices. */
final class StrideGraph {
  static final int NO_ARC = -1;

  /** The number of edges that each arc crosses. */
  final int width;

  private final IntArrayList firstArcs = IntArrayList.of(NO_ARC);
  private final IntArrayList nextArcs = new IntArrayList();
  private final IntArrayList sources = new IntArrayList();
  private final IntArrayList targets = new IntArrayList();
  private final LongArrayList edgeIds = new LongArrayList();

  StrideGraph(int width) {
    this.width = width;
  }

  /** Takes a column of ids for each edge, and returns the arc's number. */
  int add(int source, int target, long[][] ids, int row) {
    if (target == firstArcs.size()) {
      firstArcs.add(NO_ARC);
    }
    nextArcs.add(firstArcs.set(source, arcCount()));
    sources.add(source);
    targets.add(target);
    for (long[] column : ids) {
      edgeIds.add(column[row]);
    }
    return arcCount() - 1;
  }

  int arcCount() {
    return targets.size();
  }

  int vertexCount() {
    return firstArcs.size();
  }

  int firstArc(int vertex) {
    return firstArcs.getInt(vertex);
  }

  /** The next from the same vertex. */
  int nextArc(int arc) {
    return nextArcs.getInt(arc);
  }

  int target(int arc) {
    return targets.getInt(arc);
  }

  boolean crosses(int arc, LongSet edges) {
    for (int at = arc * width; at < (arc + 1) * width; at++) {
      if (edges.contains(edgeIds.getLong(at))) {
        return true;
      }
    }
    return false;
  }

  void addEdges(int arc, LongSet edges) {
    edges.addAll(edgeIds.subList(arc * width, (arc + 1) * width));
  }

  void removeEdges(int arc, LongSet edges) {
    edgeIds.subList(arc * width, (arc + 1) * width).forEach((long id) -> edges.remove(id));
  }

  /**
   * Whether an arc of a breadth-first search shares an edge with the route before it. Arcs of one
   * edge never do.
   *
   * @param waysIn for each vertex, the arc that reached it first
   */
  boolean repeatsEdge(int arc, int[] waysIn) {
    for (int earlier = waysIn[sources.getInt(arc)];
        width > 1 && earlier != NO_ARC;
        earlier = waysIn[sources.getInt(earlier)]) {
      for (int pair = 0; pair < width * width; pair++) {
        if (edgeIds.getLong(arc * width + pair / width)
            == edgeIds.getLong(earlier * width + pair % width)) {
          return true;
        }
      }
    }
    return false;
  }
}
