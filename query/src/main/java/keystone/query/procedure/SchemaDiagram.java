package keystone.query.procedure;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure.Access;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.access.Action;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.catalog.Unique;
import keystone.model.value.EdgeValue;
import keystone.query.execution.Diagram;

/**
 * {@code db.schema.visualization}: a vertex for each label, and an edge from each label at which a
 * type's edges start to each at which they end. As in Neo4j, no edge need join those two.
 */
final class SchemaDiagram {
  static final Definition DEFINITION =
      Definition.of(
          Access.READ,
          "db.schema.visualization() (nodes: LIST<NODE>, relationships: LIST<RELATIONSHIP>)",
          "The labels, and the types of edges between them, as a graph to draw.",
          call -> Stream.of(new SchemaDiagram(call).row()));

  private final Call call;
  private final Catalog catalog;
  private final GraphCounts counts;
  private final Diagram diagram;

  private SchemaDiagram(Call call) {
    this.call = call;
    this.catalog = call.catalog();
    this.counts = new GraphCounts(call.execution());
    this.diagram = call.execution().entities().diagram();
  }

  private List<?> row() {
    Map<String, List<String>> indexes = indexes();
    Map<String, List<String>> constraints = constraints();
    Map<String, VertexId> vertices = new TreeMap<>();
    Stream<String> declared =
        Stream.concat(indexes.keySet().stream(), constraints.keySet().stream())
            .filter(call.visibility()::listsLabel);
    Stream.concat(counts.byLabel().keySet().stream(), declared)
        .distinct()
        .forEach(label ->
            vertices.put(
                label,
                diagram.vertex(
                    label,
                    new TreeMap<>(
                        Map.of(
                            "name",
                            label,
                            "indexes",
                            indexes.getOrDefault(label, List.of()),
                            "constraints",
                            constraints.getOrDefault(label, List.of()))))));
    return List.of(
        List.copyOf(vertices.values()),
        call.read().contains("relationships") ? edges(vertices) : List.of());
  }

  private List<EdgeValue> edges(Map<String, VertexId> vertices) {
    Set<GraphCounts.End> ends = counts.byEnd().keySet();
    List<EdgeValue> edges = new ArrayList<>();
    for (int type : ends.stream().mapToInt(GraphCounts.End::type).distinct().sorted().toArray()) {
      Function<Boolean, List<VertexId>> at =
          isStart ->
              vertices.entrySet().stream()
                  .filter(each -> ends.contains(new GraphCounts.End(each.getKey(), type, isStart)))
                  .map(Map.Entry::getValue)
                  .toList();
      List<VertexId> targets = at.apply(false);
      Map<String, Object> name = Map.of("name", catalog.types().name(type));
      for (VertexId start : at.apply(true)) {
        targets.forEach(end -> edges.add(diagram.edge(type, start, end, name)));
      }
    }
    return edges;
  }

  private Map<String, List<String>> indexes() {
    Map<String, List<String>> byLabel = new HashMap<>();
    for (Index index : mayList(Action.SHOW_INDEX) ? catalog.declaredIndexes() : List.<Index>of()) {
      String properties =
          index.properties().stream().map(catalog.properties()::name).collect(joining(","));
      for (String label : index.onEdges() ? List.<String>of() : catalog.subjectsOf(index)) {
        byLabel.computeIfAbsent(label, _ -> new ArrayList<>()).add(properties);
      }
    }
    return byLabel;
  }

  private Map<String, List<String>> constraints() {
    return !mayList(Action.SHOW_CONSTRAINT)
        ? Map.of()
        : SchemaProcedures.declaredConstraints(catalog)
            .filter(each -> each.isReady() && !each.type().onEdges())
            .sorted(Comparator.comparing(Unique::name))
            .collect(
                Collectors.groupingBy(
                    each -> each.subject(catalog),
                    Collectors.mapping(
                        each -> CreateStatements.of(each, catalog), Collectors.toList())));
  }

  private boolean mayList(Action action) {
    try {
      call.execution().graph().require(action);
      return true;
    } catch (KeystoneException e) {
      if (e.code() != ErrorCode.FORBIDDEN) {
        throw e;
      }
      return false;
    }
  }
}
