package keystone.query.gds;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Compares vertices by those that they point to. It meets only the pairs that share one. */
public final class NodeSimilarity {
  private static final int PAIR_BYTES = 40;
  private static final Comparator<Pair> BEST_FIRST =
      Comparator.comparingDouble(Pair::similarity)
          .reversed()
          .thenComparingInt(Pair::one)
          .thenComparingInt(Pair::other);

  private final Subgraph graph;
  private final Metric metric;
  private final int topK;
  private final int topN;
  private final double cutoff;
  private final Neighbours outgoing;
  private final Neighbours incoming;
  private final BitSet compared = new BitSet();

  /** What each vertex shares with itself. */
  private final double[] sizes;

  /** What each shares with the vertex in hand. */
  private final double[] shared;

  /** For each, one more than the last vertex in hand that had a neighbour in common with it. */
  private final int[] lastMetBy;

  /** Two vertices' numbers. */
  public record Pair(int one, int other, double similarity) {}

  private enum Metric {
    JACCARD,
    OVERLAP,
    COSINE;

    double sharedBy(double weight, double other) {
      return this == COSINE ? weight * other : Math.min(weight, other);
    }

    double of(double shared, double size, double otherSize) {
      return shared
          / switch (this) {
            case JACCARD -> size + otherSize - shared;
            case OVERLAP -> Math.min(size, otherSize);
            case COSINE -> Math.sqrt(size * otherSize);
          };
    }
  }

  public NodeSimilarity(Subgraph graph, Settings settings) {
    this.graph = graph;
    metric = settings.choice("similarityMetric", Metric.JACCARD);
    topK = settings.count("topK", 10, 1);
    topN = settings.count("topN", 0, 0);
    cutoff = settings.number("similarityCutoff", 1e-42, 0, 1);
    int leastDegree = settings.count("degreeCutoff", 1, 1);
    int mostDegree = settings.count("upperDegreeCutoff", Integer.MAX_VALUE, leastDegree);
    settings.complete();
    outgoing = Neighbours.of(graph, false);
    incoming = Neighbours.of(graph, true);
    sizes = graph.newDoubles(graph.size());
    shared = graph.newDoubles(graph.size());
    lastMetBy = graph.newInts(graph.size());
    graph
        .members()
        .filter(vertex ->
            outgoing.degree(vertex) >= leastDegree && outgoing.degree(vertex) <= mostDegree)
        .forEach(vertex -> {
          compared.set(vertex);
          for (int at = outgoing.starts()[vertex]; at < outgoing.ends()[vertex]; at++) {
            sizes[vertex] += metric.sharedBy(outgoing.weights()[at], outgoing.weights()[at]);
            graph.step();
          }
        });
  }

  public long comparedCount() {
    return compared.cardinality();
  }

  public List<Pair> pairs() {
    List<Pair> all = new ArrayList<>();
    PriorityQueue<Pair> best = new PriorityQueue<>(BEST_FIRST.reversed());
    compared.stream()
        .mapToObj(this::bestFor)
        .flatMap(List::stream)
        .forEach(pair -> {
          graph.charge(topN == 0 || best.size() < topN ? PAIR_BYTES : 0);
          if (topN == 0) {
            all.add(pair);
          } else {
            keep(pair, best, topN);
          }
        });
    return topN == 0 ? all : best.stream().sorted(BEST_FIRST).toList();
  }

  private List<Pair> bestFor(int vertex) {
    IntArrayList met = new IntArrayList();
    for (int out = outgoing.starts()[vertex]; out < outgoing.ends()[vertex]; out++) {
      int item = outgoing.vertices()[out];
      for (int in = incoming.starts()[item]; in < incoming.ends()[item]; in++) {
        int other = incoming.vertices()[in];
        if (other != vertex && compared.get(other)) {
          if (lastMetBy[other] != vertex + 1) {
            lastMetBy[other] = vertex + 1;
            met.add(other);
          }
          shared[other] += metric.sharedBy(outgoing.weights()[out], incoming.weights()[in]);
        }
        graph.step();
      }
    }
    PriorityQueue<Pair> best = new PriorityQueue<>(BEST_FIRST.reversed());
    met.forEach(other -> {
      double similarity = metric.of(shared[other], sizes[vertex], sizes[other]);
      shared[other] = 0;

      if (similarity >= cutoff && similarity > 0) {
        keep(new Pair(vertex, other, similarity), best, topK);
      }
    });
    return best.stream().sorted(BEST_FIRST).toList();
  }

  /** The worst is at the queue's head. */
  private static void keep(Pair pair, PriorityQueue<Pair> best, int most) {
    if (best.size() < most) {
      best.add(pair);
    } else if (BEST_FIRST.compare(pair, best.element()) < 0) {
      best.remove();
      best.add(pair);
    }
  }
}
