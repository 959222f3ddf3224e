package keystone.query.plan;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Expression;
import keystone.cypher.function.ScalarFunction;
import keystone.model.VertexId;
import keystone.model.read.Comparison;
import keystone.model.read.ReadSpec;
import keystone.model.value.ByteLists;
import keystone.query.batch.Columns;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.expression.Call;
import keystone.query.expression.InPageOrder;
import keystone.query.expression.NamedVertices;
import keystone.query.expression.VertexByKey;
import keystone.query.expression.VerticesById;
import org.jspecify.annotations.Nullable;

/**
 * Binds the nodes of a MATCH that no link leads to: by their keys or unique values, or else by a
 * scan.
 */
final class StartPlanner {
  private final Builder builder;
  private final PlanContext context;
  private final MatchPattern pattern;
  private final Predicates predicates;
  private final PageOrder order;
  private final ScanPlanner scans;
  private boolean idsTellPlaces;
  private @Nullable Expression idsPassedOver;

  StartPlanner(Builder builder, MatchPattern pattern, Predicates predicates, PageOrder order) {
    this.builder = builder;
    this.context = builder.context;
    this.pattern = pattern;
    this.predicates = predicates;
    this.order = order;
    this.scans = new ScanPlanner(builder, predicates, order);
  }

  /** Plans for rows whose edges' element ids are all long ones. */
  void assumeIdsTellPlaces() {
    idsTellPlaces = true;
  }

  /** The element ids of edges from which it would have started if they were sure to be long. */
  @Nullable Expression idsPassedOver() {
    return idsPassedOver;
  }

  /** Whether a key that is known by now is computed in a way that some row may make fail. */
  boolean seekMayFail() {
    return unbound().stream()
        .flatMap(node -> Stream.ofNullable(keyTest(node, Comparison.EQUAL)))
        .anyMatch(test -> Failures.mayFailOn(test.operand(), builder.scope, _ -> true));
  }

  /**
   * Binds every node whose key is known, and returns whether there was one. Those that must be
   * checked share one round.
   */
  boolean seekAll() {
    Map<String, Predicates.Test> found = new LinkedHashMap<>();
    unbound().forEach(node -> found.computeIfAbsent(node, _ -> keyTest(node, Comparison.EQUAL)));
    List<String> byFormerKey =
        unbound().stream()
            .filter(node -> !found.containsKey(node) && testsFormerKey(node, Comparison.EQUAL))
            .toList();
    found.forEach((node, test) -> {
      int label = predicates.labelOf(node);
      Evaluator id = new VertexByKey(label, predicates.take(test).operand());
      bind(node, builder.project(id, node + " by key"), label);
    });
    found.keySet().forEach(this::checkExists);
    byFormerKey.forEach(this::start);
    return !found.isEmpty() || !byFormerKey.isEmpty();
  }

  /**
   * Binds the node, or takes the link, that is cheapest to start from. False if all nodes are
   * bound.
   */
  boolean startOne(List<Link> remaining, Uniqueness uniqueness) {
    String node = null;
    int best = Integer.MIN_VALUE;
    for (String candidate : unbound()) {
      int merit = merit(candidate);
      if (merit > best) {
        node = candidate;
        best = merit;
      }
    }
    if (node == null) {
      return false;
    }
    if (seekEdge(remaining, uniqueness)) {
      return true;
    }
    Link link = remaining.stream().max(Comparator.comparingInt(scans::merit)).orElse(null);
    if (link != null && scans.merit(link) > best && context.uses(Optimisation.NARROW_SCANS)) {
      remaining.remove(link);
      scans.scan(link, uniqueness);
      return true;
    }
    start(node);
    return true;
  }

  /** For pages, each way gives the vertices in the order of a scan, but for a bound edge's ends. */
  private void start(String node) {
    Expression candidates = pattern.candidates.get(node);
    Predicates.Test keys = keyTest(node, Comparison.IN);
    Expression elementIds = idTest(node, ScalarFunction.ELEMENT_ID);
    Expression numbers = idTest(node, ScalarFunction.ID);
    UniqueSeek seek = UniqueSeek.find(node, context, predicates);
    int label = predicates.labelOf(node);
    if (candidates == null
        && keys == null
        && elementIds == null
        && seek == null
        && numbers == null) {
      scans.scan(node);
      return;
    }

    order.move(candidates == null ? Route.Kind.VERTICES : Route.Kind.UNSORTABLE, node);
    if (candidates != null) {
      bind(node, builder.unwind(builder.compile(candidates), node), ReadSpec.ANY_LABEL);
    } else if (keys != null) {
      List<Evaluator> list = List.of(predicates.take(keys).operand());
      bindListed(node, Call.pure(list, (v, execution) -> idsOf(label, v[0], execution)), label);
    } else if (elementIds != null) {
      // The predicate stays, and rejects an id that is only spelt like this vertex's.
      List<Evaluator> list = List.of(builder.compile(elementIds));
      bindListed(
          node, Call.pure(list, (v, execution) -> verticesOf(v[0], execution)), ReadSpec.ANY_LABEL);
    } else if (seek != null) {
      bind(node, seek.plan(builder, predicates), label);
    } else if (numbers != null) {
      bindListed(node, new VerticesById(label, builder.compile(numbers)), ReadSpec.ANY_LABEL);
    }
  }

  private void bindListed(String node, Evaluator vertices, int label) {
    bind(node, builder.unwind(new InPageOrder(vertices), node), label);
    checkExists(node);
  }

  /**
   * Takes a link whose id is known. A short element id takes a scan of all edges, and so does any
   * number, so those give way to whatever else may narrow the start. This does not go by indexes,
   * so that they cannot change the order of pages.
   */
  private boolean seekEdge(List<Link> remaining, Uniqueness uniqueness) {
    for (ScalarFunction kind : List.of(ScalarFunction.ELEMENT_ID, ScalarFunction.ID)) {
      for (Link link : remaining) {
        Expression ids = scans.canBind(link) ? idTest(link.name(), kind) : null;
        if (ids == null || unbound().stream().anyMatch(this::isLookedUp)) {
          continue;
        }
        boolean mayTellPlaces = kind == ScalarFunction.ELEMENT_ID;
        if ((mayTellPlaces && idsTellPlaces) || isOnlyClue(link, remaining)) {
          idsTellPlaces = false;
          remaining.remove(link);
          scans.seek(link, ids, kind, uniqueness);
          return true;
        }
        if (mayTellPlaces && idsPassedOver == null) {
          idsPassedOver = ids;
        }
      }
    }
    return false;
  }

  /** Whether any other start would go through all vertices, or through all edges of this type. */
  private boolean isOnlyClue(Link link, List<Link> remaining) {
    return predicates.mentioning(link.name()).stream()
                .filter(term -> isOnlyAbout(link.name(), term))
                .count()
            <= 1
        && unbound().stream()
            .allMatch(node ->
                predicates.mentioning(node).stream().noneMatch(term -> isOnlyAbout(node, term)))
        && remaining.stream().allMatch(other -> other.equals(link) || scans.merit(other) < 0);
  }

  private boolean isOnlyAbout(String variable, Predicates.Term term) {
    return predicates.areBound(term.mentions.variables, Set.of(variable));
  }

  private boolean isLookedUp(String node) {
    return pattern.candidates.containsKey(node)
        || keyTest(node, Comparison.IN) != null
        || testsFormerKey(node, Comparison.IN)
        || idTest(node, ScalarFunction.ELEMENT_ID) != null
        || idTest(node, ScalarFunction.ID) != null;
  }

  private List<String> unbound() {
    return pattern.nodes.stream().filter(node -> !builder.scope.has(node)).toList();
  }

  private int merit(String node) {
    if (pattern.candidates.containsKey(node)) {
      return Integer.MAX_VALUE;
    }
    return isLookedUp(node) ? ScanPlanner.MERIT_OF_A_LOOKUP : scans.merit(node);
  }

  private @Nullable Expression idTest(String node, ScalarFunction kind) {
    return context.uses(Optimisation.KEY_LOOKUPS) ? predicates.idsOf(node, kind) : null;
  }

  private Predicates.@Nullable Test keyTest(String node, Comparison comparison) {
    int label = context.labels.namedSoleLabel(predicates.labelsWrittenOn(node));
    for (Predicates.Test test : predicates.testsOn(node)) {
      if (context.uses(Optimisation.KEY_LOOKUPS)
          && test.comparison() == comparison
          && context.isKey(label, test.key())) {
        return test;
      }
    }
    return null;
  }

  /** The plain route stays as it was before the key's release. */
  private boolean testsFormerKey(String node, Comparison comparison) {
    return order.isPlain()
        && context.uses(Optimisation.KEY_LOOKUPS)
        && predicates.testsOn(node).stream()
            .anyMatch(test ->
                test.comparison() == comparison
                    && context.wasKey(predicates.labelsWrittenOn(node), test.key()))
        && context.routes.startAtFormerKey();
  }

  private static List<VertexId> idsOf(int label, @Nullable Object keys, Execution execution) {
    if (keys != null && !ByteLists.isListOrBytes(keys)) {
      throw Columns.mismatch("a list", keys);
    }
    return NamedVertices.in(keys, key -> execution.vertexOfKey(label, key), execution);
  }

  private static List<VertexId> verticesOf(@Nullable Object elementIds, Execution execution) {
    return NamedVertices.in(
        elementIds,
        elementId -> {
          VertexId id = elementId instanceof String text ? execution.vertexOfElementId(text) : null;
          return id != null && execution.names().isLabel(id.label()) ? id : null;
        },
        execution);
  }

  /** Its slot may hold nulls, but only until its check or its first hop has dropped those rows. */
  private void bind(String node, int slot, int label) {
    builder.scope.bind(node, new Binding.Vertex(slot, label, false));
  }

  /** An edge shows that its ends exist, so a node that is expanded needs no read of its own. */
  private void checkExists(String node) {
    builder.presume(node);
    if (!context.uses(Optimisation.PRESUMED_EXISTENCE)
        || pattern.links.stream().noneMatch(link -> link.proves(node))) {
      builder.confirm(node);
    }
  }
}
