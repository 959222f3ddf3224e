package keystone.query.procedure;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure.Access;
import keystone.cypher.function.Operators;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.value.EdgeValue;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Entities;
import keystone.query.execution.Execution;
import keystone.query.execution.Mutations;
import keystone.query.execution.Replacements;

/**
 * One call of {@code apoc.refactor.mergeNodes}. If the first vertex is to have another's key, it is
 * created again under that key, and the statement's variables follow it.
 */
final class VertexMerge {
  static final Definition DEFINITION =
      Definition.of(
          Access.WRITE,
          "apoc.refactor.mergeNodes(nodes: LIST OR NULL, config?: MAP) (node: NODE)",
          "Merges vertices into the first, which gains their labels, properties and edges.",
          new Definition.Batched(Batch.ROWS, VertexMerge::mergeAll));

  private final Execution execution;
  private final Entities entities;
  private final Mutations mutations;
  private final Adjacency edges;
  private final MergeRules rules;
  private final SequencedSet<VertexId> group;
  private final VertexId first;

  /**
   * Where an edge is to be. Edges with the same place become one, and they share it only by the id
   * 0.
   */
  private record Place(int type, VertexId start, VertexId end, long id) {
    boolean holds(EdgeValue edge) {
      return edge.start().equals(start) && edge.end().equals(end);
    }
  }

  private VertexMerge(Call call, Adjacency edges, SequencedSet<VertexId> group) {
    this.execution = call.execution();
    this.entities = execution.entities();
    this.mutations = execution.mutations();
    this.edges = edges;
    this.rules = new MergeRules(call.map(1), execution);
    this.group = group;
    this.first = group.getFirst();
  }

  static KeystoneException partlyHidden() {
    return new KeystoneException(
        ErrorCode.FORBIDDEN,
        "This user may not merge nodes whose properties or relationships are partly hidden from it");
  }

  private static List<List<List<?>>> mergeAll(List<Call> calls) {
    Execution execution = calls.getFirst().execution();
    Entities entities = execution.entities();
    Replacements replacements = execution.replacements();
    List<VertexId> all = calls.stream().flatMap(VertexMerge::verticesOf).distinct().toList();
    if (all.isEmpty()) {
      return Collections.nCopies(calls.size(), List.of());
    }
    entities.load(all);
    entities.prepareToDelete(all.stream().filter(vertex -> !entities.isDeleted(vertex)).toList());
    Adjacency edges = new Adjacency(execution, all);
    int since = replacements.count();
    for (Call call : calls) {
      SequencedSet<VertexId> group = new LinkedHashSet<>();
      verticesOf(call)
          .map(vertex -> replacements.vertex(vertex, since))
          .filter(vertex -> group.isEmpty() || !entities.isDeleted(vertex))
          .forEach(group::add);
      if (!group.isEmpty()) {
        new VertexMerge(call, edges, group).run();
      }
    }
    return calls.stream()
        .map(call ->
            verticesOf(call)
                .limit(1)
                .<List<?>>map(vertex -> List.of(replacements.vertex(vertex, since)))
                .toList())
        .toList();
  }

  private static Stream<VertexId> verticesOf(Call call) {
    return Operators.asList(call.argument(0)).stream()
        .map(item -> {
          if (item instanceof VertexId vertex) {
            return vertex;
          }
          throw Columns.mismatch("a node", item);
        });
  }

  private void run() {
    Set<String> labels = new LinkedHashSet<>();
    Map<String, Object> properties = new LinkedHashMap<>();
    for (VertexId vertex : group) {
      PropertyMap row = entities.row(entities.identified(vertex));
      if (row.size() < row.unredacted().size()) {
        throw partlyHidden();
      }
      labels.addAll(entities.labels(vertex));
      rules.merge(properties, entities.properties(vertex), false);
    }
    VertexId merged = identityOf(labels, properties);
    boolean stays = merged.equals(first);
    Map<Place, List<EdgeValue>> places = placeEdges(merged);
    Map<Place, PropertyMap> toCreate = new LinkedHashMap<>();
    places.forEach((place, parallel) -> mergeEdges(place, parallel, stays, toCreate));
    group.stream().skip(stays ? 1 : 0).forEach(vertex -> mutations.delete(vertex, 0));
    if (!stays) {
      mutations.succeed(first, merged);
    }
    mutations.update(merged, tokenized(properties), false);
    mutations.relabel(
        merged,
        labels.stream().filter(label -> !entities.labels(merged).contains(label)).toList(),
        true);
    toCreate.forEach((place, row) -> edges.create(place.type, place.start, place.end, row));
  }

  private VertexId identityOf(Set<String> labels, Map<String, Object> properties) {
    Catalog catalog = execution.catalog();
    for (String label : labels) {
      Catalog.Key key = catalog.key(catalog.labels().token(label));
      if (key != null) {
        String name = catalog.properties().name(key.property());
        VertexId vertex = VertexId.ofValue(key.label(), properties.get(name));
        if (vertex != null) {
          return vertex;
        }
        throw !properties.containsKey(name)
            ? partlyHidden()
            : new KeystoneException(
                ErrorCode.CONSTRAINT_VIOLATED,
                "`%1$s` is the key of `%2$s` nodes, so its values cannot be combined. Use {properties: {`%1$s`: 'discard', `.*`: 'combine'}}"
                    .formatted(name, label));
      }
    }
    return first;
  }

  /** Deletes the loops that are not wanted, and gives each other edge its place. */
  private Map<Place, List<EdgeValue>> placeEdges(VertexId merged) {
    Map<Place, List<EdgeValue>> places = new LinkedHashMap<>();
    for (EdgeValue edge :
        group.stream().flatMap(vertex -> edges.of(vertex).stream()).distinct().toList()) {
      VertexId start = group.contains(edge.start()) ? merged : edge.start();
      VertexId end = group.contains(edge.end()) ? merged : edge.end();
      boolean wasLoop = edge.start().equals(first) && edge.end().equals(first);
      if (start.equals(end)
          && !rules.flag("produceSelfRel", true)
          && !(wasLoop && rules.flag("preserveExistingSelfRels", true))) {
        edges.delete(edge);
      } else {
        places
            .computeIfAbsent(
                new Place(edge.type(), start, end, rules.flag("mergeRels", false) ? 0 : edge.id()),
                _ -> new ArrayList<>(1))
            .add(edge);
      }
    }
    return places;
  }

  /**
   * Keeps the first of some edges if it is in place. Otherwise it notes what is to replace them.
   */
  private void mergeEdges(
      Place place, List<EdgeValue> parallel, boolean stays, Map<Place, PropertyMap> toCreate) {
    Map<String, Object> properties = new LinkedHashMap<>();
    parallel.forEach(edge -> rules.merge(properties, entities.properties(edge), true));
    boolean keeps = stays && place.holds(parallel.getFirst());
    parallel.stream().skip(keeps ? 1 : 0).forEach(edges::delete);
    if (!keeps) {
      toCreate.put(place, tokenized(properties));
    } else if (parallel.size() > 1) {
      mutations.update(parallel.getFirst(), tokenized(properties), false);
    }
  }

  private PropertyMap tokenized(Map<String, Object> properties) {
    PropertyMap row = PropertyMap.EMPTY;
    for (Map.Entry<String, Object> property : properties.entrySet()) {
      row =
          row.with(execution.catalog().properties().token(property.getKey()), property.getValue());
    }
    return row;
  }
}
