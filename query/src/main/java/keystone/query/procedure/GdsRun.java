package keystone.query.procedure;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.cypher.TokenNames;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.value.EdgeValue;
import keystone.query.batch.Batch;
import keystone.query.execution.CreationStamps;
import keystone.query.execution.Execution;
import keystone.query.gds.NodeSimilarity;
import keystone.query.gds.ProjectedGraph;
import keystone.query.gds.Settings;
import keystone.query.gds.Subgraph;
import keystone.query.gds.VertexValues;

/**
 * One call of an algorithm. It writes as any statement does, and passes over what has been deleted.
 */
final class GdsRun {
  private static final Set<String> ID_COLUMNS = Set.of("nodeId", "node1", "node2");

  final Settings settings;
  final Subgraph graph;

  private final Execution execution;
  private final Instant start;

  GdsRun(Call call) {
    execution = call.execution();
    start = execution.realTime();
    settings = new Settings(call.map(1));
    ProjectedGraph projected = call.management().projectedGraphs().get(call.name(0));
    projected.scans().forEach(execution.graph()::noteScan);
    graph = new Subgraph(execution, projected, settings);
    if (!Collections.disjoint(call.read(), ID_COLUMNS)) {
      execution.takeIdsFrom(call.name(0), graph::isSuccessor);
    }
  }

  long idOf(int vertex) {
    return graph.idOf(graph.vertex(vertex));
  }

  /** Makes writes that count themselves, and gives the row that sums them up. */
  Stream<List<Object>> writing(LongSupplier writes, List<Object> summary) {
    Instant computed = execution.realTime();
    List<Object> row = new ArrayList<>(summary);
    row.addFirst(writes.getAsLong());
    row.add(execution.graph().reportedMillis(Duration.between(start, computed)));
    row.add(execution.graph().reportedMillis(Duration.between(computed, execution.realTime())));
    row.add(settings.complete());
    return Stream.of(row);
  }

  long setProperty(String property, VertexValues values) {
    int token = define(List.of(), property);
    BitSet present = presentAmong(values.vertices());
    present.stream()
        .forEach(vertex -> {
          execution.checkpointAt(vertex);
          execution
              .mutations()
              .update(
                  graph.vertex(vertex),
                  PropertyMap.EMPTY.with(token, values.valueOf().apply(vertex)),
                  false);
        });
    return present.cardinality();
  }

  long createEdges(String type, String property, List<NodeSimilarity.Pair> pairs) {
    int token = define(List.of(type), property);
    int typeToken = execution.catalog().types().token(type);
    BitSet ends = new BitSet();
    pairs.forEach(pair -> IntStream.of(pair.one(), pair.other()).forEach(ends::set));
    BitSet present = presentAmong(ends.stream().toArray());
    int count = 0;
    for (NodeSimilarity.Pair pair : pairs) {
      if (present.get(pair.one()) && present.get(pair.other())) {
        execution.checkpointAt(count++);
        execution
            .mutations()
            .createEdge(
                new EdgeValue(
                    execution.graph().newId(),
                    typeToken,
                    graph.vertex(pair.one()),
                    graph.vertex(pair.other()),
                    PropertyMap.EMPTY.with(token, pair.similarity())));
      }
    }
    return count;
  }

  /** Returns the property's token. */
  private int define(List<String> types, String property) {
    Stream.concat(types.stream(), Stream.of(property)).forEach(TokenNames::requireValid);
    List<String> newTypes = execution.catalog().types().missing(types);
    List<String> newProperties = execution.catalog().properties().missing(List.of(property));
    if (!newTypes.isEmpty() || !newProperties.isEmpty()) {
      execution.graph().createTokens(List.of(), newTypes, newProperties);
    }
    return execution.catalog().properties().token(property);
  }

  private BitSet presentAmong(int[] vertices) {
    BitSet present = new BitSet();

    for (int from = 0; from < vertices.length; from += Batch.ROWS) {
      int[] some = Arrays.copyOfRange(vertices, from, Math.min(vertices.length, from + Batch.ROWS));
      execution.withoutGuessing(() -> {
        Map<VertexId, Long> stamps =
            CreationStamps.stampsOf(
                execution, Arrays.stream(some).mapToObj(graph::vertex).toList());
        for (int vertex : some) {
          Long stamp = stamps.get(graph.vertex(vertex));
          if (stamp != null && !graph.isSuccessor(graph.vertex(vertex), stamp)) {
            present.set(vertex);
          }
        }
      });
    }
    return present;
  }
}
