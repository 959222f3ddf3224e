package keystone.query.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.function.ScalarFunction;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.read.Comparison;
import keystone.query.batch.Columns;
import keystone.query.execution.Evaluator;
import keystone.query.expression.Call;
import keystone.query.expression.Slot;
import keystone.query.relational.FilterStep;
import org.jspecify.annotations.Nullable;

/**
 * Plans a MATCH, greedily. In order of preference, the next step:
 *
 * <ol>
 *   <li>binds every node that is named by its key, which reads nothing;
 *   <li>follows a link whose ends are both bound;
 *   <li>follows a link from a bound node, preferring selective and outgoing ones, since in-degrees
 *       are the ones that grow without bound;
 *   <li>starts afresh: from a list of keys, or by a scan of vertices or edges;
 *   <li>finds a shortest path.
 * </ol>
 */
final class MatchPlanner {
  private final Builder builder;
  private final MatchPattern pattern;
  private final Predicates predicates;
  private final PageOrder order;
  final StartPlanner starts;
  private final Uniqueness uniqueness;
  private final HopPlanner hops;
  private final RepeatPlanner repeats;
  private final List<Link> remaining;
  private final ShortlistPlanner shortlists;
  private boolean scansForEnds = true;

  /** A link, and whether it is walked from right to left. */
  private record Walk(Link link, boolean reversed) {
    Route.Kind kind() {
      if (link.repeat() != null || link.isShortest()) {
        return reversed ? Route.Kind.UNSORTABLE_BACK : Route.Kind.UNSORTABLE;
      }
      return reversed ? Route.Kind.HOP_BACK : Route.Kind.HOP;
    }
  }

  MatchPlanner(
      Builder builder, List<PathPattern> patterns, @Nullable Expression where, RowOrder order) {
    this(builder, List.of(new Clause.Match(false, patterns, where)), order);
  }

  /** Plans clauses that {@linkplain MatchPattern#canJoin can be joined} as one. */
  MatchPlanner(Builder builder, List<Clause.Match> clauses, RowOrder order) {
    this(builder, new MatchPattern(builder, clauses, _ -> true), order);
  }

  MatchPlanner(Builder builder, MatchPattern pattern, RowOrder rowOrder) {
    this.builder = builder;
    this.pattern = pattern;
    this.predicates = new Predicates(builder, pattern);
    this.order = new PageOrder(builder, pattern, rowOrder);
    this.starts = new StartPlanner(builder, pattern, predicates, order);
    this.uniqueness = new Uniqueness(builder, pattern.predicates);
    this.hops = new HopPlanner(builder, predicates, uniqueness);
    this.repeats = new RepeatPlanner(builder, predicates, uniqueness);
    this.remaining = new ArrayList<>(pattern.links);
    this.shortlists = new ShortlistPlanner(builder, pattern, predicates, remaining);
  }

  /** Has a selector search only between ends that its link joins, however few they seem to be. */
  MatchPlanner withReachedEnds() {
    scansForEnds = false;
    return this;
  }

  void plan() {
    pattern.nodes.stream().filter(builder.scope::has).forEach(this::reuse);
    do {
      do {
        bindPaths();
        if (starts.seekMayFail()) {
          predicates.applyReady();
        }
        predicates.screenOperands();
      } while (starts.seekAll() || releaseGuarded());
      if (builder.context.uses(Optimisation.EARLY_PREDICATES)) {
        predicates.applyReady();
      }
      predicates.screenOperands();
    } while ((pattern.links.size() > 1
            && remaining.stream().anyMatch(link -> repeats.bindReachable(link, order)))
        || follow(false)
        || remaining.stream()
            .filter(link -> link.isShortest() && !hasNarrowEnd(link))
            .anyMatch(link -> repeats.bindReachable(link, order))
        || order.bindStartOfDetour(shortlists, predicates)
        || starts.startOne(remaining, uniqueness)
        || follow(true));
    predicates.applyReady();
    predicates.applyUnrepeatable();
    order.end();
    if (!remaining.isEmpty() || !predicates.pending().isEmpty()) {
      throw KeystoneException.unsupported("A pattern whose repeated parts refer to each other");
    }
  }

  /** Makes the next clause's guarded predicates pending, if those before it are now matched. */
  private boolean releaseGuarded() {
    MatchPattern.Guarded next = pattern.guarded.peek();
    if (next == null || !predicates.areBound(next.earlierVariables(), Set.of())) {
      return false;
    }
    next.earlierVariables().forEach(builder::confirm);
    predicates.applyReady();
    pattern.guarded.remove().terms().forEach(predicates::add);
    return true;
  }

  /**
   * Whether an end that is not bound is likely to be one of a few vertices. In a pattern of several
   * links that does not help, since the other end is then many, and each pair costs a search.
   */
  private boolean hasNarrowEnd(Link link) {
    String far = builder.scope.has(link.left()) ? link.right() : link.left();
    return predicates.idsOf(far, ScalarFunction.ELEMENT_ID) != null
        || (scansForEnds && predicates.testsOn(far).stream().anyMatch(Predicates.Test::isExact));
  }

  /** Takes in a node that an earlier clause bound. */
  private void reuse(String node) {
    Binding.Vertex vertex = builder.vertex(node);
    if (vertex.mayBeNull() && pattern.links.stream().noneMatch(link -> link.touches(node))) {
      Evaluator present = Call.pure(List.of(vertex.value()), (v, _) -> isVertex(v[0]));
      builder.add(new FilterStep(present, Text.name(node) + " IS NOT NULL"));
    }
  }

  private static boolean isVertex(@Nullable Object value) {
    if (value != null && !(value instanceof VertexId)) {
      throw Columns.mismatch("a node", value);
    }
    return value != null;
  }

  private boolean follow(boolean shortest) {
    Walk best = null;
    for (Link link : remaining) {
      if (link.isShortest() != shortest || !repeats.isReady(link)) {
        continue;
      }
      for (Walk walk : List.of(new Walk(link, false), new Walk(link, true))) {
        if (builder.scope.has(link.from(walk.reversed))
            && (best == null || merit(walk) > merit(best))) {
          best = walk;
        }
      }
    }
    if (best == null) {
      return false;
    }
    remaining.remove(best.link);
    order.move(best.kind(), best.link.name());
    if (shortest) {
      repeats.planShortest(best.link, pathCompletedBy(best.link));
    } else if (pattern.boundLists.containsKey(best.link.name())) {
      repeats.planBound(
          best.link,
          best.reversed,
          Objects.requireNonNull(pattern.boundLists.get(best.link.name())));
    } else if (best.link.repeat() != null) {
      repeats.plan(best.link, best.reversed);
    } else {
      String far = best.link.to(best.reversed);
      hops.plan(best.link, best.reversed, builder.scope.has(far) ? null : shortlists.ofFarEnd(far));
    }
    Stream.of(best.link.left(), best.link.right())
        .filter(best.link::proves)
        .forEach(builder::proven);
    return true;
  }

  private MatchPattern.@Nullable NamedPath pathCompletedBy(Link last) {
    for (MatchPattern.NamedPath path : pattern.paths) {
      if (path.links().contains(last.name())
          && remaining.stream().noneMatch(link -> path.links().contains(link.name()))) {
        return path;
      }
    }
    return null;
  }

  private int merit(Walk walk) {
    Link link = walk.link;
    boolean single = link.repeat() == null || pattern.boundLists.containsKey(link.name());
    boolean closes = builder.scope.has(link.to(walk.reversed));
    boolean selective =
        predicates.testsOn(link.name()).stream()
            .anyMatch(test -> test.comparison() == Comparison.EQUAL);
    return (single ? 8 : 0)
        + (closes ? 4 : 0)
        + (selective ? 2 : 0)
        + (link.isOutgoing(walk.reversed) ? 1 : 0);
  }

  private void bindPaths() {
    for (MatchPattern.NamedPath path : pattern.paths) {
      if (builder.scope.has(path.name())
          || !builder.scope.has(path.start())
          || !path.links().stream().allMatch(builder.scope::has)) {
        continue;
      }
      Evaluator length = repeats.lengthOf(path);

      int whole = builder.project(Patterns.path(builder, path.start(), path.links()), path.name());
      int lengthSlot = builder.project(length, "length(" + path.name() + ")");
      builder.scope.bind(path.name(), new Binding.Path(new Slot(whole), new Slot(lengthSlot)));
    }
  }
}
