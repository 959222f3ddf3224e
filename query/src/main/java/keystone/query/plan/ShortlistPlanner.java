package keystone.query.plan;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.function.ScalarFunction;
import keystone.model.catalog.Index;
import keystone.query.read.PushedFilter;
import keystone.query.read.Shortlist;
import keystone.query.relational.DistinctStep;
import org.jspecify.annotations.Nullable;

/**
 * Plans a {@link Shortlist} for one node, from the part of a pattern that lies behind it. That part
 * is matched loosely: edges may repeat, and paths may be shorter, so that no path has to be listed.
 */
final class ShortlistPlanner {
  private static final int FEW_HOPS = 3;

  /** Each node of a pattern may get a shortlist, so their size must not grow with it. */
  private static final int MOST_NODES = 8;

  private final Builder builder;
  private final PlanContext context;
  private final MatchPattern pattern;
  private final Predicates predicates;
  private final List<Link> remaining;

  /** Takes the list in which the caller keeps the links that are yet to be planned. */
  ShortlistPlanner(
      Builder builder, MatchPattern pattern, Predicates predicates, List<Link> remaining) {
    this.builder = builder;
    this.context = builder.context;
    this.pattern = pattern;
    this.predicates = predicates;
    this.remaining = remaining;
  }

  /** For the far end of a hop. Null if nothing behind it has a key or an index to start from. */
  @Nullable Shortlist ofFarEnd(String node) {
    return context.uses(Optimisation.NARROW_SCANS) ? plan(node, _ -> true) : null;
  }

  /** For a node that a scan would bind. Null if it has a better start, or no other part has. */
  @Nullable Shortlist ofStart(String node) {
    return isNamed(node) ? null : plan(node, name -> !name.equals(node));
  }

  private @Nullable Shortlist plan(String node, Predicate<String> mayStart) {
    if (builder.isTrial()) {
      return null;
    }
    Set<String> nodes = nodesBehind(node);
    List<Link> links =
        remaining.stream()
            .filter(link ->
                isUsable(link) && nodes.contains(link.left()) && nodes.contains(link.right()))
            .toList();
    if (nodes.stream().filter(mayStart).noneMatch(this::isNarrow)
        && links.stream().noneMatch(this::isIndexed)) {
      return null;
    }
    Set<String> names = new HashSet<>(nodes);
    links.stream().filter(ShortlistPlanner::isOneEdge).forEach(link -> names.add(link.name()));
    List<Expression> terms =
        plainTerms()
            .filter(term -> {
              Set<String> variables = Mentions.of(term).variables;
              return !variables.stream().allMatch(builder.scope::has)
                  && predicates.areBound(variables, names);
            })
            .toList();
    List<Clause.Match> clauses = new ArrayList<>();
    clauses.add(
        new Clause.Match(
            false,
            nodes.stream().map(each -> pathOf(List.of(each), List.of())).toList(),
            terms.isEmpty() ? null : Expressions.join(BinaryOperator.AND, terms)));
    for (Link link : links) {
      clauses.add(
          new Clause.Match(
              false,
              List.of(pathOf(List.of(link.left(), link.right()), List.of(loosened(link)))),
              null));
    }
    Builder inner = builder.trial();
    new MatchPlanner(inner, clauses, RowOrder.Fixed.ANY_ROUTE).plan();
    inner.add(new DistinctStep(List.of(inner.vertex(node).value()), Text.name(node)));
    return new Shortlist(inner.pipeline, inner.vertex(node).slot());
  }

  /** Those that links or predicates tie to it, nearest first. */
  private Set<String> nodesBehind(String first) {
    List<String> nodes = new ArrayList<>(List.of(first));
    for (int at = 0; at < nodes.size(); at++) {
      String node = nodes.get(at);
      if (!builder.scope.has(node)) {
        Stream.concat(
                remaining.stream()
                    .filter(link -> link.touches(node) && isUsable(link))
                    .flatMap(link -> Stream.of(link.left(), link.right())),
                predicates.mentioning(node).stream()
                    .flatMap(term -> term.mentions.variables.stream())
                    .filter(name -> pattern.nodes.contains(name) && !builder.scope.has(name)))
            .forEach(other -> {
              if (nodes.size() < MOST_NODES && !nodes.contains(other)) {
                nodes.add(other);
              }
            });
      }
    }
    return new LinkedHashSet<>(nodes);
  }

  private Stream<Expression> plainTerms() {
    return pattern.predicates.stream()
        .filter(term -> new Predicates.Term(term, builder.scope).isPlain());
  }

  /** A link that closes a cycle would only lead back to where the route came from. */
  private boolean isUsable(Link link) {
    return !isOnRoute(link.left())
        && !isOnRoute(link.right())
        && (!(link.syntax() instanceof PathPattern.Group group) || isSelfContained(group));
  }

  private boolean isOnRoute(String node) {
    return builder.scope.has(node)
        && pattern.links.stream().anyMatch(link -> link.touches(node) && !remaining.contains(link));
  }

  private boolean isSelfContained(PathPattern.Group group) {
    Mentions mentions = new Mentions().add(group);
    return !mentions.unrepeatable
        && predicates.areBound(mentions.variables, MatchPattern.variablesOf(group));
  }

  private boolean isNarrow(String node) {
    int label = predicates.labelOf(node);
    return builder.scope.has(node)
        || isNamed(node)
        || SearchPlanner.find(context, predicates, node, false, label) != null
        || hasTest(
            node,
            key ->
                context.isKey(label, key)
                    || context.indexes(false, label, Index::ready).containsKey(key));
  }

  private boolean isNamed(String node) {
    return predicates.testsOn(node).stream()
            .anyMatch(test ->
                test.isExact() && !predicates.isStored(predicates.labelOf(node), test.key()))
        || predicates.idsOf(node, ScalarFunction.ELEMENT_ID) != null
        || predicates.idsOf(node, ScalarFunction.ID) != null
        || UniqueSeek.find(node, context, predicates) != null;
  }

  private boolean isIndexed(Link link) {
    return isOneEdge(link)
        && link.syntax() instanceof PathPattern.Relationship edge
        && edge.types() instanceof LabelExpression.Name(String type)
        && hasTest(
            link.name(),
            key -> context.indexes(true, context.names.type(type), _ -> true).containsKey(key));
  }

  private boolean hasTest(String variable, Predicate<String> isOrdered) {
    return predicates.testsOn(variable).stream()
        .anyMatch(test -> PushedFilter.suitsIndex(test.comparison()) && isOrdered.test(test.key()));
  }

  private static boolean isOneEdge(Link link) {
    return link.repeat() == null && !link.isShortest();
  }

  private static PathPattern.Link loosened(Link link) {
    PathPattern.Repeat repeat = link.repeat();
    if (repeat != null && repeat.max() > FEW_HOPS) {
      repeat = new PathPattern.Repeat(Math.min(1, repeat.min()), repeat.max());
    }
    return switch (link.syntax()) {
      case PathPattern.Group group ->
          new PathPattern.Group(group.body(), group.where(), Objects.requireNonNull(repeat));
      case PathPattern.Relationship edge -> {
        Mentions mentions = new Mentions().add(edge.properties());
        // Those of one edge are among the predicates.
        boolean kept = !isOneEdge(link) && mentions.variables.isEmpty() && !mentions.unrepeatable;
        yield new PathPattern.Relationship(
            link.name(), edge.types(), kept ? edge.properties() : null, edge.arrow(), repeat);
      }
    };
  }

  private static PathPattern pathOf(List<String> nodes, List<PathPattern.Link> links) {
    return new PathPattern(
        null,
        PathPattern.Selector.ALL,
        nodes.stream().map(name -> new PathPattern.Node(name, null, null)).toList(),
        links);
  }
}
