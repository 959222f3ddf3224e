package keystone.query.gds;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Weakly connected components, by union-find. Each is named by its least vertex's number. */
public final class WeakComponents {
  private WeakComponents() {}

  public static VertexValues of(Subgraph graph, Settings settings) {
    double threshold =
        graph.isWeighted()
            ? settings.number("threshold", 0.0, -Double.MAX_VALUE, Double.MAX_VALUE)
            : 0;
    boolean consecutive = settings.flag("consecutiveIds");
    int leastSize = settings.count("minComponentSize", 1, 1);
    settings.complete();
    int[] parents = graph.newInts(graph.size());
    Arrays.setAll(parents, vertex -> vertex);
    graph.forEachEdge((from, to, weight) -> {
      if (threshold <= 0 || weight > threshold) {
        int one = rootOf(from, parents);
        int other = rootOf(to, parents);
        parents[Math.max(one, other)] = Math.min(one, other);
      }
    });
    int[] sizes = graph.newInts(graph.size());
    graph.members().forEach(vertex -> sizes[rootOf(vertex, parents)]++);
    int[] roots = graph.members().filter(vertex -> sizes[vertex] > 0).toArray();
    return new VertexValues(
        graph.members().filter(vertex -> sizes[rootOf(vertex, parents)] >= leastSize).toArray(),
        vertex ->
            (long)
                (consecutive
                    ? Arrays.binarySearch(roots, rootOf(vertex, parents))
                    : rootOf(vertex, parents)),
        () ->
            List.of(
                (long) roots.length,
                VertexValues.distributionOf(
                    IntStream.of(roots).mapToDouble(root -> sizes[root]).toArray())));
  }

  private static int rootOf(int vertex, int[] parents) {
    int at = vertex;
    while (parents[at] != at) {
      parents[at] = parents[parents[at]];
      at = parents[at];
    }
    return at;
  }
}
