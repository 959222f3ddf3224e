package keystone.cypher.function;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import keystone.model.VertexId;
import keystone.model.value.EdgeValue;
import keystone.model.value.PathValue;
import org.jspecify.annotations.Nullable;

/** The functions of {@code apoc.path}, which cut and join paths. */
final class ApocPaths {
  private ApocPaths() {}

  static @Nullable Object apply(Apoc call) {
    if (call.value(0) == null) {
      return call.function == ScalarFunction.PATH_COMBINE ? call.value(1) : null;
    }
    if (call.function == ScalarFunction.PATH_CREATE) {
      return create(call);
    }
    PathValue path = call.as(PathValue.class, call.value(0));
    return switch (call.function) {
      case PATH_ELEMENTS -> path.elements();
      case PATH_SLICE ->
          slice(path, call.optional(1, Long.class, 0L), call.optional(2, Long.class, -1L));
      default -> call.value(1) instanceof PathValue next ? combine(call, path, next) : path;
    };
  }

  /** It takes the edges in any order, for as long as one goes on from the path's end. */
  private static PathValue create(Apoc call) {
    Map<VertexId, Deque<EdgeValue>> byEnd = new HashMap<>();
    for (Object item : call.list(1)) {
      EdgeValue edge = call.as(EdgeValue.class, item);
      call.growth.add(4L * Growth.ENTRY_BYTES);
      byEnd.computeIfAbsent(edge.start(), _ -> new ArrayDeque<>(2)).add(edge);
      byEnd.computeIfAbsent(edge.end(), _ -> new ArrayDeque<>(2)).add(edge);
    }
    List<VertexId> vertices = new ArrayList<>(List.of(call.as(VertexId.class, call.value(0))));
    Set<EdgeValue> edges = new LinkedHashSet<>();
    for (Deque<EdgeValue> here = byEnd.get(vertices.getLast());
        here != null && !here.isEmpty();
        here = byEnd.get(vertices.getLast())) {
      EdgeValue edge = here.remove();
      if (edges.add(edge)) {
        vertices.add(edge.start().equals(vertices.getLast()) ? edge.end() : edge.start());
      }
    }
    return new PathValue(vertices, List.copyOf(edges));
  }

  /** A length of -1 is all the rest. */
  private static PathValue slice(PathValue path, long offset, long length) {
    int from = Math.clamp(offset, 0, path.edges().size());
    int to =
        length == -1
            ? path.edges().size()
            : from + Math.clamp(length, 0, path.edges().size() - from);
    return new PathValue(
        List.copyOf(path.vertices().subList(from, to + 1)),
        List.copyOf(path.edges().subList(from, to)));
  }

  private static PathValue combine(Apoc call, PathValue first, PathValue next) {
    if (!first.vertices().getLast().equals(next.vertices().getFirst())) {
      throw call.failure("the second path does not start where the first ends");
    }
    call.growth.add(2 * Lists.copyBytes(first.edges().size() + next.edges().size()));
    return new PathValue(
        Stream.concat(first.vertices().stream(), next.vertices().stream().skip(1)).toList(),
        Stream.concat(first.edges().stream(), next.edges().stream()).toList());
  }
}
