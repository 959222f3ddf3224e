package keystone.query.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.PathPattern;
import keystone.model.VertexId;
import keystone.query.execution.Evaluator;
import keystone.query.expression.Call;
import keystone.query.expression.Slot;
import keystone.query.plan.Route.Kind;
import keystone.query.plan.Route.Move;
import keystone.query.read.EdgeSlots;
import keystone.query.relational.ApplyStep;
import keystone.query.relational.DistinctStep;
import keystone.query.relational.RankStep;
import keystone.query.relational.SortStep;
import org.jspecify.annotations.Nullable;

/**
 * Notes the route of one MATCH, and gives its rows the plain order if it takes a {@link Detour}.
 */
final class PageOrder {
  private static final String NAME = "page order";

  private static final int FEW_HOPS = 3;

  private final Builder builder;
  private final MatchPattern pattern;
  private final List<String> names;
  private final Route route;
  private @Nullable Detour detour;
  private boolean plain;
  private int rankSlot;

  PageOrder(Builder builder, MatchPattern pattern) {
    this.builder = builder;
    this.pattern = pattern;
    this.names = pattern.names();
    this.route = new Route(builder.pipeline);
  }

  /** Says which of the statement's clauses it is. Other matches have no start to choose. */
  void standFor(Clause.Match clause) {
    Routes routes = builder.context.routes;
    routes.put(clause, route);
    detour = routes.detourOf(clause);
    plain = routes.plain || (detour != null && !detour.isSortable());
  }

  /** Whether starts must be chosen as if there were no indexes and constraints. */
  boolean isPlain() {
    return plain;
  }

  /** Notes that an index or a constraint has had a say in the route. */
  void noteIndex() {
    route.mayBeDetour = true;
  }

  /** Comes just before the steps that bind a node or a link. */
  void move(Kind kind, String name) {
    sortAtEndOfDetour();
    if (detour != null && !plain && detour.from() == route.moves.size()) {
      rankSlot = builder.newSlot();
      builder.add(new RankStep(rankSlot));
    }
    BitSet bound = new BitSet();
    IntStream.range(0, names.size())
        .filter(at -> builder.scope.has(names.get(at)))
        .forEach(bound::set);
    route.moves.add(new Move(kind, names.indexOf(name), bound));
  }

  void end() {
    sortAtEndOfDetour();
    route.end();
  }

  /**
   * Where no sort gives the plain order, the detour only finds the vertices at which the plain
   * route has matches, and that route is taken from them. Returns whether it has bound them.
   */
  boolean bindStartByDetour() {
    if (detour == null
        || !plain
        || !detour.startsWithVertices()
        || !route.moves.isEmpty()
        || !pattern.links.stream().allMatch(this::canBeExhausted)
        || pattern.predicates.stream().anyMatch(term -> Mentions.of(term).unrepeatable)) {
      return false;
    }
    Move start = detour.plain().getFirst();
    String node = names.get(start.position());
    move(start.kind(), node);
    Builder inner = builder.nested(builder.scope.copy());
    new MatchPlanner(inner, pattern.copyFor(inner)).plan();
    inner.add(new DistinctStep(List.of(inner.vertex(node).value()), Text.name(node)));
    inner.add(new SortStep(keysOf(inner, List.of(start)), false, NAME));
    builder.add(new ApplyStep(inner.pipeline, false));
    builder.scope.bind(node, inner.vertex(node));
    return true;
  }

  /** Otherwise only a LIMIT would end the listing of its paths, and the detour has none. */
  private boolean canBeExhausted(Link link) {
    PathPattern.Repeat repeat = link.repeat();
    if (repeat == null || repeat.max() <= FEW_HOPS) {
      return true;
    }
    // Its distinct ends are then found breadth first.
    return pattern.links.size() == 1
        && repeat.min() <= 1
        && link.syntax() instanceof PathPattern.Relationship
        && pattern.predicates.stream()
            .flatMap(term -> Mentions.of(term).variables.stream())
            .allMatch(name -> pattern.nodes.contains(name) || !pattern.fresh.contains(name));
  }

  private void sortAtEndOfDetour() {
    if (detour != null && !plain && detour.to() == route.moves.size()) {
      List<SortStep.Key> keys = new ArrayList<>(keysOf(builder, detour.plain()));
      keys.addFirst(new SortStep.Key(rankSlot, false));
      // As if rows could tie, since those that it ranks must come in a stable order.
      builder.sortForPages(new SortStep(keys, true, NAME));
    }
  }

  private List<SortStep.Key> keysOf(Builder target, List<Move> moves) {
    return moves.stream()
        .flatMap(move -> orderOf(target.scope, move).stream())
        .map(value -> new SortStep.Key(target.slotOf(value, NAME), false))
        .toList();
  }

  private List<Evaluator> orderOf(Scope scope, Move move) {
    Binding bound = scope.get(names.get(move.position()));
    if (!(bound instanceof Binding.Edge(EdgeSlots edge, _))) {
      Evaluator vertex = bound.value();
      return move.kind() == Kind.VERTICES_BY_LABEL
          ? List.of(numberOf(vertex, VertexId::label), hashOf(vertex), vertex)
          : List.of(hashOf(vertex), vertex);
    }
    Link link = pattern.links.get(move.position() - pattern.nodes.size());
    Evaluator from = scope.get(link.from(move.kind() == Kind.HOP_BACK)).value();
    Evaluator incoming =
        Call.pure(
            List.of(edge.start(), from), (v, _) -> requireNonNull(v[0]).equals(v[1]) ? 0L : 1L);
    return move.kind() == Kind.EDGES
        ? List.of(hashOf(edge.start()), edge.start(), new Slot(edge.id()), incoming)
        : List.of(incoming, new Slot(edge.type()), new Slot(edge.id()));
  }

  /** Signed, but in the order of the unsigned hash. */
  private static Evaluator hashOf(Evaluator vertex) {
    return numberOf(vertex, id -> id.hash() + Long.MIN_VALUE);
  }

  private static Evaluator numberOf(Evaluator vertex, ToLongFunction<VertexId> number) {
    return Call.pure(
        List.of(vertex), (v, _) -> number.applyAsLong((VertexId) requireNonNull(v[0])));
  }
}
