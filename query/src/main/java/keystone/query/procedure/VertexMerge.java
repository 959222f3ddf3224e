package keystone.query.procedure;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure.Access;
import keystone.cypher.function.Operators;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.KeyInTheWay;
import keystone.model.value.EdgeValue;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Entities;
import keystone.query.execution.Execution;
import keystone.query.execution.Mutations;
import keystone.query.execution.Replacements;
import keystone.query.graph.Visibility;
import keystone.query.write.Creation;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code apoc.refactor.mergeNodes}. If the first vertex is to have another's key, it is
 * created again under that key, and the statement's variables follow it and its edges.
 *
 * <p>Those edges get new ids, since the change feed gives a transaction's creations before its
 * deletions.
 */
final class VertexMerge {
  static final Definition DEFINITION =
      Definition.of(
          Access.WRITE,
          "apoc.refactor.mergeNodes(nodes: LIST OR NULL, config?: MAP) (node: NODE)",
          "Merges vertices into the first, which gains their labels, properties and edges.",
          new Definition.Batched(Batch.ROWS, VertexMerge::mergeAll));

  /** Stands for the id of each edge that is to become one with its parallel edges. */
  private static final long FOLDED = -1;

  private final Execution execution;
  private final Entities entities;
  private final Mutations mutations;
  private final Adjacency edges;
  private final MergeRules rules;
  private final SequencedSet<VertexId> group;
  private final VertexId first;

  /** Where an edge is to be. Edges with the same place become one. */
  private record Place(int type, VertexId start, VertexId end, long id) {
    boolean holds(EdgeValue edge) {
      return edge.start().equals(start) && edge.end().equals(end);
    }
  }

  /** An edge to create, and the one of the first vertex that it stands for, if any. */
  private record NewEdge(Place place, PropertyMap row, @Nullable EdgeValue inPlaceOf) {}

  private VertexMerge(Call call, Adjacency edges, SequencedSet<VertexId> group) {
    this.execution = call.execution();
    this.entities = execution.entities();
    this.mutations = execution.mutations();
    this.edges = edges;
    this.rules = new MergeRules(call.map(1), execution);
    this.group = group;
    this.first = group.getFirst();
  }

  private static KeystoneException forbidden(String which) {
    return new KeystoneException(ErrorCode.FORBIDDEN, "This user may not merge nodes " + which);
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
    Adjacency edges =
        new Adjacency(
            execution,
            calls.stream()
                .filter(call -> verticesOf(call).count() > 1)
                .flatMap(VertexMerge::verticesOf)
                .distinct()
                .toList());
    int since = replacements.count();
    for (Call call : calls) {
      execution.checkpoint();
      SequencedSet<VertexId> group = new LinkedHashSet<>();
      verticesOf(call)
          .map(vertex -> replacements.vertex(vertex, since))
          .filter(vertex -> group.isEmpty() || !entities.isDeleted(vertex))
          .forEach(group::add);
      group.stream().limit(1).forEach(entities::checkNotDeleted);
      if (group.size() > 1) {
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
    call.execution().checkpointIfLarge(call.argument(0));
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
    MergeRules.Merged ofVertices = rules.new Merged(false);
    entities.load(List.copyOf(group));
    for (VertexId vertex : group) {
      VertexId stored = entities.identified(vertex);
      PropertyMap row = entities.row(stored).unredacted();
      PropertyMap asFound = execution.graph().writes().ownSight().in(stored, row);
      // It goes by the rights alone, so that a refusal tells nothing of the values.
      Visibility visibility = execution.graph().visibility();
      if (!visibility.showsWholeVertex(vertex.label(), row)
          || !visibility.showsWholeVertex(vertex.label(), asFound)
          || !edges.of(vertex).stream().allMatch(edge -> visibility.showsWholeEdges(edge.type()))) {
        throw forbidden("unless it may read every property of them and of their relationships");
      }
      labels.addAll(entities.labels(vertex));
      ofVertices.add(entities.properties(vertex));
    }
    Map<String, Object> properties = ofVertices.properties();
    VertexId merged = identityOf(labels, properties);
    boolean stays = merged.equals(first);
    group.stream().skip(stays ? 1 : 0).forEach(this::requireDeletable);
    if (!group.contains(merged)) {
      // First, so that only one who may create the vertex learns whether its key is taken.
      execution.graph().writeGuard().creating(merged, PropertyMap.EMPTY);
      Creation.requireFreeKey(execution, merged);
    }
    List<NewEdge> toCreate = new ArrayList<>();
    placeEdges(merged).forEach((place, parallel) -> mergeEdges(place, parallel, stays, toCreate));
    for (VertexId other : group.stream().skip(1).toList()) {
      execution.checkpoint();
      mutations.delete(other, 0);
    }
    if (!stays) {
      mutations.move(first, merged, labels);
    }
    // Labels first, since rights to properties may go by them.
    List<String> own = entities.labels(merged);
    mutations.relabel(merged, labels.stream().filter(label -> !own.contains(label)).toList(), true);
    mutations.update(merged, tokenized(properties), false);
    for (NewEdge edge : toCreate) {
      EdgeValue made = edges.create(edge.place.type, edge.place.start, edge.place.end, edge.row);
      if (edge.inPlaceOf != null) {
        execution.replacements().moved(edge.inPlaceOf, made);
      }
    }
  }

  /** It tells no more than a DETACH DELETE would. A vertex that stays keeps its hidden edges. */
  private void requireDeletable(VertexId vertex) {
    execution.graph().writeGuard().deleting(vertex, entities::labels);
    if (edges.hasHidden(vertex)) {
      throw forbidden("with relationships that are hidden from it");
    }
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
        execution
            .graph()
            .writeGuard()
            .updating(first, entities::labels, PropertyMap.EMPTY.with(key.property(), true));
        throw new KeyInTheWay(
            key,
            "`%1$s` is the key of `%2$s` nodes, so it must stay one integer or string. Use {properties: {`%1$s`: 'discard', `.*`: 'combine'}}"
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
      boolean wasLoop = edge.start().equals(edge.end());
      boolean ownLoop = wasLoop && edge.start().equals(first);
      boolean folds =
          rules.flag("mergeRels", false)
              && !(ownLoop && rules.flag("preserveExistingSelfRels", true));
      // As in APOC, an edge between two of the vertices goes only if edges are folded.
      if (start.equals(end)
          && !rules.flag("produceSelfRel", true)
          && (folds || (wasLoop && !ownLoop))) {
        edges.delete(edge);
      } else {
        places
            .computeIfAbsent(
                new Place(edge.type(), start, end, folds ? FOLDED : edge.id()),
                _ -> new ArrayList<>(1))
            .add(edge);
      }
      execution.checkpoint();
    }
    return places;
  }

  /**
   * Keeps the first of some edges if it is in place. Otherwise it notes what is to replace them.
   */
  private void mergeEdges(
      Place place, List<EdgeValue> parallel, boolean stays, List<NewEdge> toCreate) {
    EdgeValue leader = parallel.getFirst();
    boolean keeps = stays && place.holds(leader);
    if (keeps && parallel.size() == 1) {
      return;
    }
    MergeRules.Merged merged = rules.new Merged(true);
    parallel.forEach(edge -> merged.add(entities.properties(edge)));
    PropertyMap row = tokenized(merged.properties());
    parallel.stream().skip(keeps ? 1 : 0).forEach(edges::delete);
    if (keeps) {
      mutations.update(leader, row, false);
    } else {
      boolean ofFirstAlone =
          Stream.of(leader.start(), leader.end())
              .allMatch(end -> end.equals(first) || !group.contains(end));
      toCreate.add(new NewEdge(place, row, ofFirstAlone ? leader : null));
    }
  }

  private PropertyMap tokenized(Map<String, Object> properties) {
    Map<Integer, Object> byToken = new TreeMap<>();
    properties.forEach(
        (name, value) -> byToken.put(execution.catalog().properties().token(name), value));
    return new PropertyMap(
        byToken.keySet().stream().mapToInt(Integer::intValue).toArray(),
        byToken.values().toArray());
  }
}
