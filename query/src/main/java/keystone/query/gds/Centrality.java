package keystone.query.gds;

import java.util.List;
import java.util.stream.Stream;
import keystone.cypher.function.Operators;
import keystone.model.VertexId;
import org.jspecify.annotations.Nullable;

/**
 * Degrees and PageRank, as Neo4j's library defines them. Only positive weights count towards a
 * degree.
 */
public final class Centrality {
  private Centrality() {}

  public static VertexValues degree(Subgraph graph, Settings settings) {
    Orientation orientation = settings.choice("orientation", Orientation.NATURAL);
    settings.complete();
    return scored(graph, degrees(graph, orientation), List.of());
  }

  /**
   * Each round passes on only what the one before has added. The scores are not scaled, and a
   * vertex without edges passes nothing on.
   */
  public static VertexValues pageRank(Subgraph graph, Settings settings) {
    double damping = settings.number("dampingFactor", 0.85, 0, Math.nextDown(1.0));
    double tolerance = settings.number("tolerance", 1e-7, 0, Double.MAX_VALUE);
    int mostRounds = settings.count("maxIterations", 20, 1);
    List<?> sources = Operators.asList(settings.value("sourceNodes", List.of()));
    settings.complete();
    double[] degrees = degrees(graph, Orientation.NATURAL);
    double[] ranks = graph.newDoubles(graph.size());
    double[] added = graph.newDoubles(graph.size());
    double[] sent = graph.newDoubles(graph.size());
    (sources.isEmpty()
            ? graph.members()
            : sources.stream().mapToInt(source -> numberOf(source, graph)))
        .forEach(vertex -> added[vertex] = 1 - damping);
    for (long round = 1; ; round++) {
      boolean converged = true;
      for (int vertex = 0; vertex < ranks.length; vertex++) {
        boolean passesOn = round == 1 || added[vertex] > tolerance;
        converged &= !passesOn;
        ranks[vertex] += added[vertex];
        sent[vertex] =
            passesOn && degrees[vertex] > 0 ? damping * added[vertex] / degrees[vertex] : 0;
        added[vertex] = 0;
        graph.step();
      }
      if (converged || round == mostRounds) {
        return scored(graph, ranks, List.of(round, converged));
      }
      graph.forEachEdge(
          (from, to, weight) -> added[to] += sent[from] > 0 ? weight * sent[from] : 0);
    }
  }

  private static int numberOf(@Nullable Object source, Subgraph graph) {
    return switch (source) {
      case VertexId vertex -> graph.numberOf(graph.idOf(vertex));
      case Number id -> graph.numberOf(id.longValue());
      case null, default ->
          throw Settings.failure("The setting `sourceNodes` takes nodes or their ids");
    };
  }

  private static double[] degrees(Subgraph graph, Orientation orientation) {
    double[] degrees = graph.newDoubles(graph.size());
    graph.forEachEdge((from, to, weight) -> {
      degrees[from] += weight > 0 && orientation.goesForwards() ? weight : 0;
      degrees[to] += weight > 0 && orientation.goesBackwards() ? weight : 0;
    });
    return degrees;
  }

  private static VertexValues scored(Subgraph graph, double[] scores, List<Object> facts) {
    return new VertexValues(
        graph.members().toArray(),
        vertex -> scores[vertex],
        () ->
            Stream.concat(
                    facts.stream(),
                    Stream.of(
                        VertexValues.distributionOf(
                            graph.members().mapToDouble(vertex -> scores[vertex]).toArray())))
                .toList());
  }
}
