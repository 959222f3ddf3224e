package keystone.query.plan;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.UnaryOperator;
import keystone.cypher.function.Traits;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ConstraintType;
import org.jspecify.annotations.Nullable;

/**
 * Splits a MATCH or a WITH whose terms read what a later call writes. One match must see the calls
 * for those before it, so such terms are tested after the MATCH.
 *
 * <p>They also stay in it, unless its vertices are found without them. Matches have no order, so
 * those that fail before any call may be taken to come first.
 *
 * @param bound variables that earlier clauses have bound. They decide only the speed
 * @param isDisturbed whether a term reads what a later call writes
 */
record LateTerms(Builder builder, Set<String> bound, Predicate<Expression> isDisturbed) {
  /** Makes a WITH that only filters. */
  static final Projection EVERYTHING = Projection.of(true, List.of());

  private record Sorted(List<Expression> early, List<Expression> late) {}

  /** The MATCH, and then its filter if it has one. */
  List<Clause> split(Clause.Match match) {
    if (match.optional() || !keepsAll(match)) {
      return testedAgain(match);
    }

    List<Expression> repeatable = termsOf(match, term -> !Mentions.of(term).unrepeatable);
    Sorted terms = sorted(repeatable);
    // A guard comes after the other terms of its MATCH.
    terms.late.addAll(termsOf(match, term -> Mentions.of(term).unrepeatable));
    return List.of(
        testing(match, isFoundBy(terms.early, match) ? terms.early : repeatable),
        filter(terms.late));
  }

  /** The WITH and its early terms, and then its late ones. It must have some of those. */
  List<Clause> split(Clause.With with) {
    Sorted terms = sorted(Expressions.conjuncts(with.where()));
    Projection items = with.projection();
    return List.of(
        new Clause.With(ProjectionPlanner.keepingScope(items), allOf(terms.early)),
        new Clause.With(Projection.of(items.names()), allOf(terms.late)));
  }

  private Sorted sorted(List<Expression> terms) {
    Sorted sorted = new Sorted(new ArrayList<>(), new ArrayList<>());
    for (Expression term : terms) {
      // A late term may be what keeps a later one from failing. No term passes a guard.
      boolean follows = !sorted.late.isEmpty();
      boolean isLate =
          isDisturbed.test(term)
              || (follows && Failures.mayFail(term, builder.scope))
              || (follows && Mentions.of(term).unrepeatable)
              || sorted.late.stream().anyMatch(late -> Mentions.of(late).traits.mustRun());
      (isLate ? sorted.late : sorted.early).add(term);
    }
    return sorted;
  }

  /** A plain MATCH without its guards, and then those. Otherwise just the MATCH. */
  static List<Clause> guardsLast(Clause.Match match) {
    Predicate<Expression> isGuard = term -> Mentions.of(term).traits.has(Traits.GUARDS);
    List<Expression> guards = termsOf(match, isGuard);
    return guards.isEmpty() || match.optional() || !keepsAll(match)
        ? List.of(match)
        : List.of(testing(match, termsOf(match, isGuard.negate())), filter(guards));
  }

  /** For a MATCH whose terms also decide which path is chosen, or whether a row gets nulls. */
  private List<Clause> testedAgain(Clause.Match match) {
    List<Expression> again =
        termsOf(match, isDisturbed.and(term -> !Mentions.of(term).traits.has(Traits.VARIES)));
    if (again.isEmpty()) {
      return List.of(match);
    }
    if (!match.optional()) {
      return List.of(match, filter(again));
    }

    // A path is null just where there is no match. A row's first match always passes again.
    List<PathPattern> patterns = new ArrayList<>(match.patterns());
    PathPattern first = patterns.getFirst();
    // An anonymous name would end with a clause that has dynamic labels.
    String path =
        Objects.requireNonNullElse(first.variable(), "path" + builder.context.hiddenName());
    patterns.set(0, new PathPattern(path, first.selector(), first.nodes(), first.links()));
    Expression.When unmatched =
        new Expression.When(
            new Expression.Unary(UnaryOperator.IS_NULL, new Expression.Variable(path)),
            new Expression.Literal(true));
    return List.of(
        new Clause.Match(true, patterns, match.where()),
        filter(
            again.stream()
                .<Expression>map(term -> new Expression.Case(List.of(unmatched), term))
                .toList()));
  }

  /** Whether each path is a few hops from a vertex that is bound, or that these terms name. */
  private boolean isFoundBy(List<Expression> terms, Clause.Match match) {
    Set<String> found = new HashSet<>(bound);
    for (PathPattern path : match.patterns()) {
      if (!path.links().stream()
              .allMatch(
                  link -> link instanceof PathPattern.Relationship edge && edge.repeat() == null)
          || path.nodes().stream()
              .noneMatch(node -> found.contains(node.variable()) || isNamedBy(terms, node))) {
        return false;
      }
      path.nodes().stream()
          .map(PathPattern.Node::variable)
          .filter(Objects::nonNull)
          .forEach(found::add);
    }
    return true;
  }

  private boolean isNamedBy(List<Expression> terms, PathPattern.Node node) {
    return node.labels() instanceof LabelExpression.Name(String label)
        && Stream.concat(
                Patterns.entries(node.properties()).keySet().stream(),
                terms.stream().flatMap(term -> propertiesEquated(term, node)))
            .anyMatch(property -> isUnique(builder.context.names.label(label), property));
  }

  private static Stream<String> propertiesEquated(Expression term, PathPattern.Node node) {
    return term instanceof Expression.Binary(var operator, var left, _)
            && operator == BinaryOperator.EQUAL
            && left instanceof Expression.Property(Expression.Variable(String name), String key)
            && name.equals(node.variable())
        ? Stream.of(key)
        : Stream.empty();
  }

  private boolean isUnique(int label, String property) {
    Catalog catalog = builder.context.catalog;
    return builder.context.isKey(label, property)
        || catalog.declaredUniques().stream()
            .filter(each -> each.isLike(ConstraintType.UNIQUE_VERTICES, label, each.properties()))
            .map(each -> each.properties().stream().map(catalog.properties()::name).toList())
            .anyMatch(List.of(property)::equals);
  }

  private static boolean keepsAll(Clause.Match match) {
    return match.patterns().stream().allMatch(path -> path.selector().keepsAll());
  }

  private static List<Expression> termsOf(Clause.Match match, Predicate<Expression> chosen) {
    return Expressions.conjuncts(match.where()).stream().filter(chosen).toList();
  }

  private static Clause.Match testing(Clause.Match match, List<Expression> terms) {
    return new Clause.Match(false, match.patterns(), allOf(terms));
  }

  private static @Nullable Expression allOf(List<Expression> terms) {
    return terms.isEmpty() ? null : Expressions.join(BinaryOperator.AND, terms);
  }

  private static Clause filter(List<Expression> terms) {
    return new Clause.With(EVERYTHING, Expressions.join(BinaryOperator.AND, terms));
  }
}
