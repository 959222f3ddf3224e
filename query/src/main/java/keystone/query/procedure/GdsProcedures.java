package keystone.query.procedure;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure.Access;
import keystone.query.execution.Execution;
import keystone.query.gds.Centrality;
import keystone.query.gds.NodeSimilarity;
import keystone.query.gds.ProjectedGraph;
import keystone.query.gds.ProjectedGraphs;
import keystone.query.gds.Projector;
import keystone.query.gds.Settings;
import keystone.query.gds.Subgraph;
import keystone.query.gds.VertexValues;
import keystone.query.gds.WeakComponents;
import org.jspecify.annotations.Nullable;

/** The procedures of Neo4j's Graph Data Science library that are built in. */
final class GdsProcedures {
  private static final String GRAPH_COLUMNS =
      " (graphName: STRING, nodeCount: INTEGER, relationshipCount: INTEGER, sizeInBytes: INTEGER, creationTime: DATE_TIME)";
  private static final String PARAMETERS = "(graphName: STRING, configuration?: MAP)";
  private static final String LAST_COLUMNS =
      "computeMillis: INTEGER, writeMillis: INTEGER, configuration: MAP)";

  static final List<Definition> ALL =
      Stream.of(
              List.of(
                  Definition.of(
                      Access.PROJECT,
                      "gds.graph.project(graphName: STRING, nodeProjection: ANY, relationshipProjection: ANY, configuration?: MAP)"
                          + " (nodeProjection: ANY, relationshipProjection: ANY, graphName: STRING, nodeCount: INTEGER, relationshipCount: INTEGER, projectMillis: INTEGER)",
                      "Copies a part of the graph into this proxy's memory.",
                      GdsProcedures::project),
                  Definition.of(
                      Access.READ,
                      "gds.graph.list(graphName?: STRING)" + GRAPH_COLUMNS,
                      "The user's projected graphs.",
                      GdsProcedures::list),
                  Definition.of(
                      Access.READ,
                      "gds.graph.exists(graphName: STRING) (graphName: STRING, exists: BOOLEAN)",
                      "Whether the user has such a projected graph.",
                      call -> Stream.of(List.of(call.name(0), list(call).findAny().isPresent()))),
                  Definition.of(
                      Access.PROJECT,
                      "gds.graph.drop(graphName: STRING, failIfMissing?: BOOLEAN)" + GRAPH_COLUMNS,
                      "Frees a projected graph.",
                      GdsProcedures::drop),
                  Definition.of(
                      Access.READ,
                      "gds.nodeSimilarity.stream"
                          + PARAMETERS
                          + " (node1: INTEGER, node2: INTEGER, similarity: FLOAT)",
                      "The vertices that point to the same others.",
                      GdsProcedures::streamSimilar),
                  Definition.of(
                      Access.WRITE,
                      "gds.nodeSimilarity.write"
                          + PARAMETERS
                          + " (relationshipsWritten: INTEGER, nodesCompared: INTEGER, similarityDistribution: MAP, "
                          + LAST_COLUMNS,
                      "Joins the vertices that point to the same others.",
                      GdsProcedures::writeSimilar)),
              ofVertices(
                  "wcc",
                  "weakly connected component",
                  "componentId: INTEGER",
                  "componentCount: INTEGER, componentDistribution: MAP",
                  WeakComponents::of),
              ofVertices(
                  "degree",
                  "degree",
                  "score: FLOAT",
                  "centralityDistribution: MAP",
                  Centrality::degree),
              ofVertices(
                  "pageRank",
                  "PageRank",
                  "score: FLOAT",
                  "ranIterations: INTEGER, didConverge: BOOLEAN, centralityDistribution: MAP",
                  Centrality::pageRank))
          .flatMap(List::stream)
          .toList();

  private GdsProcedures() {}

  /** Both modes of an algorithm that gives each vertex a value. */
  private static List<Definition> ofVertices(
      String name,
      String value,
      String column,
      String summary,
      BiFunction<Subgraph, Settings, VertexValues> algorithm) {
    return List.of(
        Definition.of(
            Access.READ,
            "gds." + name + ".stream" + PARAMETERS + " (nodeId: INTEGER, " + column + ")",
            "Each vertex's " + value + ".",
            call -> {
              GdsRun run = new GdsRun(call);
              VertexValues found = algorithm.apply(run.graph, run.settings);
              return IntStream.of(found.vertices())
                  .mapToObj(vertex -> List.of(run.idOf(vertex), found.valueOf().apply(vertex)));
            }),
        Definition.of(
            Access.WRITE,
            "gds."
                + name
                + ".write"
                + PARAMETERS
                + " (nodePropertiesWritten: INTEGER, "
                + summary
                + ", "
                + LAST_COLUMNS,
            "Stores each vertex's " + value + ".",
            call -> {
              GdsRun run = new GdsRun(call);
              String property = run.settings.required("writeProperty");
              VertexValues found = algorithm.apply(run.graph, run.settings);
              return run.writing(() -> run.setProperty(property, found), found.summary().get());
            }));
  }

  private static Stream<List<?>> project(Call call) {
    Execution execution = call.execution();
    Instant start = execution.realTime();
    ProjectedGraph graph =
        new Projector(execution)
            .project(call.argument(1), call.argument(2), new Settings(call.map(3)));
    call.management().projectedGraphs().add(call.name(0), graph);
    return Stream.of(
        Arrays.<@Nullable Object>asList(
            call.argument(1),
            call.argument(2),
            call.name(0),
            (long) graph.vertices().size(),
            graph.edgeCount(),
            execution.graph().reportedMillis(Duration.between(start, execution.realTime()))));
  }

  private static Stream<List<Object>> list(Call call) {
    return call.management().projectedGraphs().list().stream()
        .filter(graph -> call.argument(0) == null || graph.getFirst().equals(call.argument(0)));
  }

  private static Stream<List<Object>> drop(Call call) {
    Optional<List<Object>> dropped = call.management().projectedGraphs().drop(call.name(0));
    if (dropped.isEmpty() && !Boolean.FALSE.equals(call.argument(1))) {
      throw ProjectedGraphs.missing(call.name(0));
    }
    return dropped.stream();
  }

  private static Stream<List<Object>> streamSimilar(Call call) {
    GdsRun run = new GdsRun(call);
    return new NodeSimilarity(run.graph, run.settings)
        .pairs().stream()
            .map(pair -> List.of(run.idOf(pair.one()), run.idOf(pair.other()), pair.similarity()));
  }

  private static Stream<List<Object>> writeSimilar(Call call) {
    GdsRun run = new GdsRun(call);
    String type = run.settings.required("writeRelationshipType");
    String property = run.settings.required("writeProperty");
    NodeSimilarity similarity = new NodeSimilarity(run.graph, run.settings);
    List<NodeSimilarity.Pair> pairs = similarity.pairs();
    return run.writing(
        () -> run.createEdges(type, property, pairs),
        List.of(
            similarity.comparedCount(),
            VertexValues.distributionOf(
                pairs.stream().mapToDouble(NodeSimilarity.Pair::similarity).toArray())));
  }
}
