package keystone.query.path;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Cycles over edges of which only some can be crossed back, so that two routes which meet prove
 * nothing. It records the strides, and searches them again at the end. Each vertex is then reached
 * by up to two routes with different first edges, of which one can return by any given edge.
 */
final class RecordedRoutes implements Cycles {
  private static final int VERTEX_BYTES = 96;
  private static final int ROUTE_BYTES = 48;

  /** A route from the start by its first edge, or a single edge from a vertex back to the start. */
  private record Route(int vertex, long edgeId, int length) {}

  private final List<IntArrayList> onward = new ArrayList<>();
  private final List<Route> departures = new ArrayList<>();
  private final List<Route> returns = new ArrayList<>();
  private boolean loops;

  @Override
  public int add(int parent, long edgeId, int vertex) {
    int known = onward.size();
    while (onward.size() <= vertex) {
      onward.add(new IntArrayList());
    }
    if (parent == 0 && vertex == 0) {
      loops = true;
    } else if (parent == 0) {
      departures.add(new Route(vertex, edgeId, 1));
    } else if (vertex == 0) {
      returns.add(new Route(parent, edgeId, 1));
    } else {
      onward.get(parent).add(vertex);
    }
    return (onward.size() - known) * VERTEX_BYTES
        + (parent == 0 || vertex == 0 ? ROUTE_BYTES : Integer.BYTES);
  }

  @Override
  public int shortest(boolean last) {
    if (loops) {
      return 1;
    }
    if (!last || returns.isEmpty()) {
      return NONE;
    }
    Route[] first = new Route[onward.size()];
    Route[] second = new Route[onward.size()];
    Queue<Route> queue = new ArrayDeque<>();
    departures.forEach(route -> offer(route, first, second, queue));
    while (!queue.isEmpty()) {
      Route route = queue.remove();
      onward
          .get(route.vertex)
          .forEach((int next) ->
              offer(new Route(next, route.edgeId, route.length + 1), first, second, queue));
    }
    int shortest = NONE;
    for (Route back : returns) {
      Route out =
          first[back.vertex].edgeId == back.edgeId ? second[back.vertex] : first[back.vertex];
      shortest = out == null ? shortest : Math.min(shortest, out.length + 1);
    }
    return shortest;
  }

  private static void offer(Route route, Route[] first, Route[] second, Queue<Route> queue) {
    if (first[route.vertex] == null) {
      first[route.vertex] = route;
      queue.add(route);
    } else if (second[route.vertex] == null && first[route.vertex].edgeId != route.edgeId) {
      second[route.vertex] = route;
      queue.add(route);
    }
  }
}
