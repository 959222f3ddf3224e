package keystone.query.path;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Cycles over edges that can be crossed both ways. Each vertex remembers the first edge of its
 * route, and a cycle shows as a meeting of two routes that began differently.
 */
final class MeetingRoutes implements Cycles {
  private final Search search;
  private final LongArrayList firstEdges = LongArrayList.of(0);
  private int shortest = NONE;

  MeetingRoutes(Search search) {
    this.search = search;
  }

  @Override
  public int add(int parent, long edgeId, int vertex) {
    long firstEdge = parent == 0 ? edgeId : firstEdges.getLong(parent);
    if (vertex == firstEdges.size()) {
      firstEdges.add(firstEdge);
      return Long.BYTES;
    }
    if (vertex == 0
        ? parent == 0 || edgeId != firstEdge
        : firstEdge != firstEdges.getLong(vertex)) {
      shortest = Math.min(shortest, search.depth() + search.depthOf(vertex));
    }
    return 0;
  }

  @Override
  public int shortest(boolean last) {
    return shortest;
  }
}
