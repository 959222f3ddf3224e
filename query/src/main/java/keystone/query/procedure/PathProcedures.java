package keystone.query.procedure;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import keystone.cypher.ast.Procedure.Access;
import keystone.cypher.function.Growth;
import keystone.model.VertexId;
import keystone.model.value.EdgeValue;
import keystone.query.batch.Batch;
import keystone.query.execution.Execution;
import keystone.query.graph.Footprint;
import keystone.query.walk.Branch;
import keystone.query.walk.EdgeFilter;
import org.jspecify.annotations.Nullable;

/** The procedures of {@code apoc.path}. */
final class PathProcedures {
  private static final String PARAMETERS = "(startNode: ANY OR NULL, config: MAP OR NULL) ";

  static final List<Definition> ALL =
      List.of(
          Definition.of(
              Access.READ,
              "apoc.path.expand(startNode: ANY OR NULL, relFilter: STRING OR NULL, labelFilter: STRING OR NULL, minDepth: NUMBER, maxDepth: NUMBER) (path: PATH)",
              "The paths from some vertices that pass two filters.",
              PathProcedures::expand),
          Definition.of(
              Access.READ,
              "apoc.path.expandConfig" + PARAMETERS + "(path: PATH OR NULL)",
              "The paths from some vertices that the options allow.",
              call -> rows(call, PathOptions::paths, Branch::path)),
          Definition.of(
              Access.READ,
              "apoc.path.spanningTree" + PARAMETERS + "(path: PATH OR NULL)",
              "One path to each vertex that can be reached.",
              call -> rows(call, options -> options.tree(true), Branch::path)),
          Definition.of(
              Access.READ,
              "apoc.path.subgraphNodes" + PARAMETERS + "(node: NODE OR NULL)",
              "The vertices that can be reached.",
              call -> rows(call, options -> options.tree(false), Branch::end)),
          Definition.of(
              Access.READ,
              "apoc.path.subgraphAll"
                  + PARAMETERS
                  + "(nodes: LIST<NODE>, relationships: LIST<RELATIONSHIP>)",
              "The vertices that can be reached, and all the edges among them, of any type.",
              PathProcedures::subgraph));

  private PathProcedures() {}

  private static Stream<List<?>> expand(Call call) {
    Map<String, @Nullable Object> options = new HashMap<>();
    List<String> names = List.of("relationshipFilter", "labelFilter", "minLevel", "maxLevel");
    names.forEach(name -> options.put(name, call.argument(1 + names.indexOf(name))));
    return new PathOptions(call, options).paths().map(branch -> List.of(branch.path()));
  }

  private static Stream<List<?>> rows(
      Call call, Function<PathOptions, Stream<Branch>> walk, Function<Branch, Object> column) {
    PathOptions options = new PathOptions(call, call.map(1));
    boolean optional = options.isOptional();
    Stream<Branch> branches = walk.apply(options);
    Iterator<Branch> each = branches.iterator();
    Stream<List<?>> rows =
        optional && !each.hasNext()
            ? Stream.of(Collections.singletonList(null))
            : StreamSupport.stream(
                    Spliterators.spliteratorUnknownSize(each, Spliterator.ORDERED), false)
                .map(branch -> List.of(column.apply(branch)));
    return rows.onClose(branches::close);
  }

  private static Stream<List<?>> subgraph(Call call) {
    Execution execution = call.execution();
    Set<VertexId> reached = new LinkedHashSet<>();
    try (Stream<Branch> tree = new PathOptions(call, call.map(1)).tree(false)) {
      tree.forEach(branch -> {
        execution.charge(Growth.ENTRY_BYTES + Footprint.of(branch.end()));
        reached.add(branch.end());
      });
    }
    List<VertexId> vertices = List.copyOf(reached);
    List<EdgeValue> edges = new ArrayList<>();
    for (int from = 0;
        from < vertices.size() && call.read().contains("relationships");
        from += Batch.ROWS) {
      EdgeFilter.OUTGOING.read(
          execution,
          vertices.subList(from, Math.min(vertices.size(), from + Batch.ROWS)),
          true,
          (_, edge) -> {
            if (reached.contains(edge.end())) {
              execution.charge(Footprint.of(edge));
              edges.add(edge);
            }
          });
    }
    edges.sort(Comparator.comparingLong(EdgeValue::id));
    return Stream.of(List.of(vertices, edges));
  }
}
