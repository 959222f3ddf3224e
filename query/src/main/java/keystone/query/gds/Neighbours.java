package keystone.query.gds;

import java.util.Arrays;

/**
 * Each vertex's distinct neighbours in one direction. As in Neo4j's library, loops do not count,
 * and of parallel edges only the first does.
 */
record Neighbours(int[] starts, int[] ends, int[] vertices, double[] weights) {
  /** Those that point to each vertex, or that it points to. */
  static Neighbours of(Subgraph graph, boolean incoming) {
    int[] starts = graph.newInts(graph.size() + 1);
    graph.forEachEdge((from, to, _) -> starts[1 + (incoming ? to : from)]++);
    for (int vertex = 0; vertex < graph.size(); vertex++) {
      starts[vertex + 1] += starts[vertex];
    }
    int count = starts[graph.size()];
    Neighbours all =
        new Neighbours(
            starts, graph.newInts(graph.size()), graph.newInts(count), graph.newDoubles(count));
    System.arraycopy(starts, 0, all.ends, 0, graph.size());
    graph.forEachEdge((from, to, weight) -> {
      if (from != to) {
        int at = all.ends[incoming ? to : from]++;
        all.vertices[at] = incoming ? from : to;
        all.weights[at] = weight;
      }
    });
    all.joinParallel(graph);
    return all;
  }

  int degree(int vertex) {
    return ends[vertex] - starts[vertex];
  }

  private void joinParallel(Subgraph graph) {
    int[] lastPlace = graph.newInts(graph.size());
    Arrays.fill(lastPlace, -1);
    for (int vertex = 0; vertex < ends.length; vertex++) {
      int kept = starts[vertex];
      for (int at = kept; at < ends[vertex]; at++) {
        int neighbour = vertices[at];
        if (lastPlace[neighbour] < starts[vertex]) {
          lastPlace[neighbour] = kept;
          vertices[kept] = neighbour;
          weights[kept++] = weights[at];
        }
        graph.step();
      }
      ends[vertex] = kept;
    }
  }
}
