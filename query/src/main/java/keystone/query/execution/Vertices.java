package keystone.query.execution;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.value.EdgeValue;
import keystone.model.value.PathValue;
import keystone.query.batch.ColumnBuilder;
import keystone.query.batch.Columns;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/** Finds and replaces the vertices and edges in values, at any depth. */
final class Vertices {
  private Vertices() {}

  /** Visits each edge and each vertex, the ends of edges among them. */
  static void forEach(
      Execution execution,
      Column[] columns,
      Consumer<VertexId> vertices,
      Consumer<EdgeValue> edges) {
    for (Column column : columns) {
      Object previous = null;
      for (int row = 0; Columns.longs(column) == null && row < column.size(); row++) {
        // A join repeats one list over many rows.
        if (!Footprint.isShared(column.value(row), previous)) {
          previous = column.value(row);
          visit(execution, previous, vertices, edges);
        }
      }
    }
  }

  private static void visit(
      Execution execution,
      @Nullable Object value,
      Consumer<VertexId> vertices,
      Consumer<EdgeValue> edges) {
    execution.checkpointIfLarge(value);
    Consumer<@Nullable Object> part = each -> visit(execution, each, vertices, edges);
    switch (value) {
      case VertexId vertex -> vertices.accept(vertex);
      case EdgeValue edge -> {
        edges.accept(edge);
        vertices.accept(edge.start());
        vertices.accept(edge.end());
      }
      case PathValue path -> {
        path.vertices().forEach(vertices);
        path.edges().forEach(part);
      }
      case List<?> list -> list.forEach(part);
      case Map<?, ?> map -> map.values().forEach(part);
      case null, default -> {}
    }
  }

  static Column replaced(Column column, UnaryOperator<VertexId> replacement) {
    return replaced(column, replacement, edge -> replaced(edge, replacement));
  }

  static Column replaced(
      Column column, UnaryOperator<VertexId> vertices, UnaryOperator<EdgeValue> edges) {
    if (Columns.longs(column) != null) {
      return column;
    }
    ColumnBuilder result = new ColumnBuilder(column.size());
    Object previous = null;
    Object current = null;
    for (int row = 0; row < column.size(); row++) {
      Object value = column.value(row);
      current = Footprint.isShared(value, previous) ? current : replacedIn(value, vertices, edges);
      previous = value;
      result.add(current);
    }
    return result.build();
  }

  static EdgeValue replaced(EdgeValue edge, UnaryOperator<VertexId> replacement) {
    return edge.between(replacement.apply(edge.start()), replacement.apply(edge.end()));
  }

  private static @Nullable Object replacedIn(
      @Nullable Object value, UnaryOperator<VertexId> vertices, UnaryOperator<EdgeValue> edges) {
    return switch (value) {
      case VertexId vertex -> vertices.apply(vertex);
      case EdgeValue edge -> edges.apply(edge);
      case PathValue path ->
          new PathValue(
              path.vertices().stream().map(vertices).toList(),
              path.edges().stream().map(edges).toList());
      case List<?> list ->
          list.stream()
              .<@Nullable Object>map(element -> replacedIn(element, vertices, edges))
              .toList();
      case Map<?, ?> map -> {
        Map<Object, @Nullable Object> copy = new LinkedHashMap<>();
        map.forEach((key, entry) -> copy.put(key, replacedIn(entry, vertices, edges)));
        yield copy;
      }
      case null, default -> value;
    };
  }
}
