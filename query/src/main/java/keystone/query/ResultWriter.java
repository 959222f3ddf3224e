package keystone.query;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.value.EdgeValue;
import keystone.model.value.PathValue;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Entities;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Sink;
import keystone.query.graph.Footprint;
import keystone.query.plan.Plan;
import keystone.query.result.ResultNode;
import keystone.query.result.ResultPath;
import keystone.query.result.ResultRelationship;
import keystone.query.result.RowSink;
import org.jspecify.annotations.Nullable;

/**
 * The end of a query's pipeline. It completes vertices, edges and paths for the client, fetching
 * all of a batch's vertices in one round, and hands over the rows.
 */
final class ResultWriter implements Sink {
  private static final int LONG_LIST = 256;

  /** A node or a relationship, with its ids. */
  private static final int ELEMENT_BYTES = 256;

  private final Execution execution;
  private final List<Evaluator> evaluators;
  private final List<Evaluator> ranks;
  private final RowSink sink;

  private final @Nullable Object[] lastRanks;

  ResultWriter(Execution execution, Plan plan, RowSink sink) {
    this.execution = execution;
    this.evaluators = plan.columns();
    this.ranks = plan.ranks();
    this.lastRanks = new Object[ranks.size()];
    this.sink = sink;
  }

  @Override
  public boolean accept(Batch batch) {
    if (evaluators.isEmpty()) {
      return true;
    }
    try (Memory.Scope _ = execution.memory().enter()) {
      write(batch);
    }
    return true;
  }

  private void write(Batch batch) {
    hold((long) Long.BYTES * batch.size() * evaluators.size());
    Column[] columns = Evaluator.evaluateAll(evaluators, batch, execution);
    Column[] rankColumns = Evaluator.evaluateAll(ranks, batch, execution);
    Set<VertexId> vertices = new LinkedHashSet<>();
    boolean[] hasElements = new boolean[columns.length];
    for (int i = 0; i < columns.length; i++) {
      for (int row = 0; Columns.longs(columns[i]) == null && row < batch.size(); row++) {
        hasElements[i] |= findElements(columns[i].value(row), vertices);
      }
    }
    if (!vertices.isEmpty()) {
      execution.entities().load(List.copyOf(vertices));
    }
    for (int row = 0; row < batch.size(); row++) {
      @Nullable Object[] values = new Object[columns.length];
      try (Memory.Scope _ = execution.memory().enter()) {
        for (int i = 0; i < columns.length; i++) {
          values[i] = hasElements[i] ? completed(columns[i].value(row)) : columns[i].value(row);
        }
        if (tiesWithLast(rankColumns, row)) {
          sink.tiedRow(values);
        } else {
          sink.row(values);
        }
      }
    }
  }

  private boolean tiesWithLast(Column[] rankColumns, int row) {
    boolean ties = true;
    for (int i = 0; i < rankColumns.length; i++) {
      Object rank = rankColumns[i].value(row);
      ties &= rank != null && rank.equals(lastRanks[i]);
      lastRanks[i] = rank;
    }
    return ties;
  }

  /** Collects the vertices within a value, and returns whether it holds any graph element. */
  private boolean findElements(@Nullable Object value, Set<VertexId> vertices) {
    return switch (value) {
      case VertexId vertex -> {
        vertices.add(vertex);
        yield true;
      }
      case EdgeValue _ -> true;
      case PathValue path -> findInAll(path.vertices(), vertices);
      case Map<?, ?> map -> findInAll(map.values(), vertices);
      case List<?> list -> findInAll(list, vertices);
      case null, default -> false;
    };
  }

  private boolean findInAll(Collection<?> values, Set<VertexId> vertices) {
    if (values.size() >= LONG_LIST) {
      execution.checkpoint();
    }
    boolean found = false;
    for (Object value : values) {
      found |= findElements(value, vertices);
    }
    return found;
  }

  private @Nullable Object completed(@Nullable Object value) {
    return switch (value) {
      case VertexId vertex -> node(vertex);
      case EdgeValue edge -> relationship(edge);
      case PathValue path ->
          new ResultPath(
              path.vertices().stream().map(this::node).toList(),
              path.edges().stream().map(this::relationship).toList());
      case List<?> list -> {
        hold(Footprint.ofList(list.size()));
        yield list.stream().<@Nullable Object>map(this::completed).toList();
      }
      case Map<?, ?> map -> {
        hold(Footprint.ofMap(map.size()));
        Map<Object, @Nullable Object> copy = new LinkedHashMap<>();
        map.forEach((key, entry) -> copy.put(key, completed(entry)));
        yield copy;
      }
      case null, default -> value;
    };
  }

  private ResultNode node(VertexId vertex) {
    Entities entities = execution.entities();
    boolean deleted = entities.isDeleted(vertex) && entities.inDiagram(vertex) == null;

    VertexId named = entities.identified(vertex);
    return new ResultNode(
        execution.uncheckedIdOf(named),
        execution.elementIdOf(named),
        deleted ? List.of() : entities.labels(vertex),
        held(deleted ? Map.of() : entities.properties(vertex)));
  }

  private ResultRelationship relationship(EdgeValue edge) {
    Entities entities = execution.entities();
    VertexId start = entities.identified(edge.start());
    VertexId end = entities.identified(edge.end());
    return new ResultRelationship(
        edge.id(),
        execution.elementIdOf(edge),
        execution.typeName(edge.type()),
        execution.uncheckedIdOf(start),
        execution.elementIdOf(start),
        execution.uncheckedIdOf(end),
        execution.elementIdOf(end),
        held(
            entities.isDeleted(edge) && entities.inDiagram(edge) == null
                ? Map.of()
                : entities.properties(edge)));
  }

  /** Counts an element, with its map. The values in that are already counted, with their row. */
  private Map<String, Object> held(Map<String, Object> properties) {
    hold(ELEMENT_BYTES + Footprint.ofMap(properties.size()));
    return properties;
  }

  private void hold(long bytes) {
    execution.memory().scope().grow(bytes);
  }
}
