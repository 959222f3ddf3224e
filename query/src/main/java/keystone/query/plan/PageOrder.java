package keystone.query.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import keystone.cypher.ast.PathPattern;
import keystone.model.VertexId;
import keystone.query.execution.Evaluator;
import keystone.query.expression.Call;
import keystone.query.expression.Slot;
import keystone.query.plan.Route.Kind;
import keystone.query.plan.Route.Move;
import keystone.query.read.EdgeSlots;
import keystone.query.read.PagedStartStep;
import keystone.query.read.Shortlist;
import keystone.query.relational.RankStep;
import keystone.query.relational.SortStep;
import org.jspecify.annotations.Nullable;

/**
 * Notes the route of one MATCH, and gives its rows the plain order if it takes a {@link Detour}.
 */
final class PageOrder {
  private static final String NAME = "page order";

  private final Builder builder;
  private final MatchPattern pattern;
  private final List<String> names;
  private final Route route;
  private final @Nullable Detour detour;
  private final boolean plain;
  private int rankSlot;

  PageOrder(Builder builder, MatchPattern pattern, RowOrder order) {
    this.builder = builder;
    this.pattern = pattern;
    this.names = pattern.names();
    this.route = new Route(builder.pipeline);
    Routes routes = builder.context.routes;
    if (order instanceof RowOrder.OfClause clause) {
      routes.put(clause, route);
      detour = routes.detourOf(clause);
      plain = routes.plain || (detour != null && !detour.isSorted());
    } else {
      detour = null;
      plain = order == RowOrder.Fixed.PLAIN_ROUTE;
    }
  }

  /**
   * Whether starts must be chosen as if there were no indexes and constraints, and no key had been
   * released.
   */
  boolean isPlain() {
    return plain;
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
   * Where the plain route is taken, indexes may still narrow the vertices at which it starts.
   * Returns whether it has bound them.
   */
  boolean bindStartOfDetour(ShortlistPlanner shortlists, Predicates predicates) {
    Move start = detour == null || !plain ? null : detour.plainMove(route.moves.size());
    if (start == null || start.kind() != Kind.VERTICES) {
      return false;
    }
    String node = names.get(start.position());
    Shortlist shortlist = shortlists.ofStart(node);
    if (shortlist == null) {
      return false;
    }
    move(start.kind(), node);
    int label = predicates.labelOf(node);
    int slot = builder.newSlot();
    builder.add(
        new PagedStartStep(
            label, predicates.copyConstant(node, label), slot, shortlist, Text.name(node)));
    builder.scope.bind(node, new Binding.Vertex(slot, label, false));
    return true;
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
      return List.of(hashOf(vertex), vertex);
    }
    Link link = pattern.links.get(move.position() - pattern.nodes.size());
    Evaluator from = scope.get(link.from(move.kind() == Kind.HOP_BACK)).value();
    // A self-loop counts as outgoing only if the link takes both directions.
    boolean eitherWay =
        ((PathPattern.Relationship) link.syntax()).arrow() == PathPattern.Arrow.EITHER;
    Evaluator incoming =
        Call.pure(
            List.of(edge.start(), from),
            (v, _) -> eitherWay && !requireNonNull(v[0]).equals(v[1]) ? 1L : 0L);
    return move.kind() == Kind.EDGES
        ? List.of(hashOf(edge.start()), edge.start(), new Slot(edge.id()), incoming)
        : List.of(incoming, new Slot(edge.type()), new Slot(edge.id()));
  }

  /** Signed, but in the order of the unsigned hash. */
  private static Evaluator hashOf(Evaluator vertex) {
    return Call.pure(
        List.of(vertex),
        (v, execution) ->
            execution.scanOrder().placeOf((VertexId) requireNonNull(v[0])) + Long.MIN_VALUE);
  }
}
