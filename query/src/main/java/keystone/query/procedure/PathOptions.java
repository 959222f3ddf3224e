package keystone.query.procedure;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.cypher.function.Growth;
import keystone.cypher.function.Operators;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.read.ReadSpec;
import keystone.query.batch.Batch;
import keystone.query.execution.CreationStamps;
import keystone.query.execution.Execution;
import keystone.query.expression.Constant;
import keystone.query.expression.VerticesById;
import keystone.query.walk.Branch;
import keystone.query.walk.EdgeFilter;
import keystone.query.walk.FilterNames;
import keystone.query.walk.FilterText;
import keystone.query.walk.Route;
import keystone.query.walk.VertexFilter;
import keystone.query.walk.Walk;
import org.jspecify.annotations.Nullable;

/** Reads the start and the options of a call of {@code apoc.path}. */
final class PathOptions {
  private static final List<String> NAMES =
      List.of(
          "minLevel",
          "maxLevel",
          "relationshipFilter",
          "labelFilter",
          "sequence",
          "beginSequenceAtStart",
          "uniqueness",
          "bfs",
          "filterStartNode",
          "limit",
          "optional",
          "endNodes",
          "terminatorNodes",
          "allowlistNodes",
          "denylistNodes",
          "whitelistNodes",
          "blacklistNodes");

  private final Call call;
  private final Execution execution;
  private final Options options;

  PathOptions(Call call, Map<?, ?> given) {
    this.call = call;
    this.execution = call.execution();
    this.options = new Options(call, given, NAMES);
  }

  boolean isOptional() {
    return options.get("optional", Boolean.class, false);
  }

  /** Every path that the options allow. */
  Stream<Branch> paths() {
    return walk(
        options.choice("uniqueness", Route.Uniqueness.values(), Route.Uniqueness.RELATIONSHIP_PATH),
        true);
  }

  /** One path to each vertex, whatever uniqueness the options give. */
  Stream<Branch> tree(boolean withProperties) {
    if (options.integer("minLevel", -1) > 1) {
      throw call.failure("minLevel can only be 0 or 1");
    }
    return walk(Route.Uniqueness.NODE_GLOBAL, withProperties);
  }

  private Stream<Branch> walk(Route.Uniqueness uniqueness, boolean withProperties) {
    boolean beginsAtStart = options.get("beginSequenceAtStart", Boolean.class, true);
    List<String> sequence = steps("sequence");
    List<String> edges =
        sequence.isEmpty()
            ? steps("relationshipFilter")
            : everyOther(sequence, beginsAtStart ? 1 : 0);
    List<String> labels =
        sequence.isEmpty() ? steps("labelFilter") : everyOther(sequence, beginsAtStart ? 0 : 1);
    FilterNames.note(execution, labels, edges);
    Route route =
        new Route(
            options.integer("minLevel", -1),
            bound("maxLevel"),
            (edges.isEmpty() ? List.of("") : edges)
                .stream().map(step -> EdgeFilter.parse(step, execution.names())).toList(),
            VertexFilter.ofLabels(labels),
            VertexFilter.ofVertices(
                vertices("denylistNodes", "blacklistNodes"),
                vertices("terminatorNodes"),
                vertices("endNodes"),
                vertices("allowlistNodes", "whitelistNodes")),
            beginsAtStart,
            options.get("filterStartNode", Boolean.class, false),
            uniqueness,
            options.get("bfs", Boolean.class, true),
            withProperties);
    long limit = bound("limit");
    return Walk.from(execution, route, verticesIn(call.argument(0))).limit(limit);
  }

  private long bound(String name) {
    long value = options.integer(name, -1);
    if (value < -1) {
      throw call.failure(name + " cannot be less than -1");
    }
    return value == -1 ? Long.MAX_VALUE : value;
  }

  private List<String> steps(String name) {
    String text = options.get(name, String.class, "");
    if (text.length() > Character.MAX_VALUE) {
      throw call.failure(name + " is too long");
    }
    return FilterText.steps(text);
  }

  private static List<String> everyOther(List<String> sequence, int first) {
    return IntStream.iterate(first, at -> at < sequence.size(), at -> at + 2)
        .mapToObj(sequence::get)
        .toList();
  }

  /** Those of the first option that has any. */
  private Set<VertexId> vertices(String... names) {
    Set<VertexId> found = new HashSet<>();
    for (int i = 0; i < names.length && found.isEmpty(); i++) {
      found.addAll(verticesIn(options.value(names[i])));
    }
    return found;
  }

  /** Takes a vertex, its id or its element id, or a list of them. */
  private List<VertexId> verticesIn(@Nullable Object value) {
    List<?> items = Operators.asList(value);
    execution.checkpointIfLarge(items);
    execution.charge((long) Growth.ENTRY_BYTES * items.size());
    Map<Object, VertexId> named = byId(items);
    List<VertexId> vertices = new ArrayList<>();
    for (Object item : items) {
      VertexId vertex =
          item instanceof VertexId given
              ? given
              : named.get(item instanceof Number id ? (Object) id.longValue() : item);
      if (vertex == null) {
        throw call.failure("it was given a value that is neither a node nor the id of one");
      }
      execution.entities().checkNotDeleted(vertex);
      vertices.add(vertex);
    }
    return vertices;
  }

  /** Those that exist, and that the user may see. */
  private Map<Object, VertexId> byId(List<?> items) {
    Map<Object, VertexId> named = new HashMap<>();
    List<?> ids = items.stream().filter(Number.class::isInstance).toList();
    if (!ids.isEmpty()) {
      Column found =
          new VerticesById(ReadSpec.ANY_LABEL, new Constant.Fixed(ids))
              .evaluate(new Batch(1, 0), execution);
      for (Object each : Operators.asList(found.value(0))) {
        if (each instanceof VertexId vertex) {
          named.put(execution.uncheckedIdOf(vertex), vertex);
        }
      }
    }
    for (Object item : items) {
      VertexId vertex = item instanceof String id ? execution.vertexOfElementId(id) : null;
      if (vertex != null && execution.names().isLabel(vertex.label())) {
        named.put(item, vertex);
      }
    }
    if (!named.isEmpty()) {
      named
          .values()
          .retainAll(CreationStamps.stampsOf(execution, List.copyOf(named.values())).keySet());
    }
    return named;
  }
}
