package keystone.query.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Expression;
import keystone.cypher.function.ScalarFunction;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.search.Places;
import keystone.model.search.TermQuery;
import keystone.model.search.Trigrams;
import keystone.model.value.Point;
import keystone.query.read.PushedSearch;
import org.jspecify.annotations.Nullable;

/** Turns predicates on a scanned variable into a search of one TEXT or POINT index. */
final class SearchPlanner {
  private static final int MOST_LISTED = 256;

  private final Predicates predicates;
  private final String variable;
  private final Index index;
  private final Expression.Property property;
  private final boolean hasRangeIndex;
  private final List<Expression> operands = new ArrayList<>();
  private final List<Terms> conjuncts = new ArrayList<>();

  /** Takes the values of all the operands. */
  private interface Terms extends Function<List<?>, TermQuery> {}

  private SearchPlanner(PlanContext context, Predicates predicates, String variable, Index index) {
    this.predicates = predicates;
    this.variable = variable;
    this.index = index;
    String key = context.catalog.properties().name(index.properties().getLast());
    property = new Expression.Property(new Expression.Variable(variable), key);
    hasRangeIndex =
        context.catalog.indexes().stream()
            .anyMatch(other ->
                other.isRange()
                    && other.onEdges() == index.onEdges()
                    && other.labelOrType() == index.labelOrType()
                    && Collections.indexOfSubList(other.properties(), index.properties()) == 0);
    for (Predicates.Term term : predicates.pending()) {
      Terms terms = term.isPlain() ? termsOf(term.expression) : null;
      if (terms != null) {
        conjuncts.add(terms);
      }
    }
  }

  /** For the first index that serves a predicate, or null. */
  static @Nullable SearchPlanner find(
      PlanContext context,
      Predicates predicates,
      String variable,
      boolean onEdges,
      int labelOrType) {
    for (Index index : context.catalog.indexes()) {
      if (index.type().hasTerms()
          && index.onEdges() == onEdges
          && index.labelOrType() == labelOrType
          && context.uses(Optimisation.PUSHED_FILTERS)
          && holdsAllMatches(index, context.catalog, predicates.testsOn(variable))) {
        SearchPlanner planner = new SearchPlanner(context, predicates, variable, index);
        if (!planner.conjuncts.isEmpty()) {
          return planner;
        }
      }
    }
    return null;
  }

  private static boolean holdsAllMatches(Index part, Catalog catalog, List<Predicates.Test> tests) {
    String first = catalog.properties().name(part.properties().getFirst());
    return !part.isOfCarrier(catalog.properties())
        || tests.stream().anyMatch(test -> test.key().equals(first) && test.isExact());
  }

  PushedSearch compile(Builder builder) {
    List<Terms> all = List.copyOf(conjuncts);
    return new PushedSearch(
        index,
        !index.onEdges() && builder.context.isKey(index.labelOrType(), property.key())
            ? null
            : builder.context.property(property.key()),
        operands.stream().map(builder::compile).toList(),
        values -> new TermQuery.AllOf(all.stream().map(terms -> terms.apply(values)).toList()));
  }

  private @Nullable Terms termsOf(Expression predicate) {
    if (predicate instanceof Expression.Binary(var operator, var left, var right)
        && operator == BinaryOperator.OR) {
      int before = operands.size();
      Terms one = termsOf(left);
      Terms other = termsOf(right);
      if (one != null && other != null) {
        return values -> new TermQuery.AnyOf(List.of(one.apply(values), other.apply(values)));
      }
      operands.subList(before, operands.size()).clear();
      return null;
    }
    return switch (index.type().kind()) {
      case TEXT -> predicate instanceof Expression.Binary comparison ? ofText(comparison) : null;
      case POINT -> ofPoint(predicate);
      case RANGE, FULLTEXT -> null;
    };
  }

  private @Nullable Terms ofText(Expression.Binary test) {
    Expression operand = operandOf(test);
    Function<@Nullable Object, TermQuery> terms =
        switch (test.operator()) {
          case CONTAINS -> ifText(Trigrams::containing);
          case ENDS_WITH -> ifText(Trigrams::endingWith);
          case STARTS_WITH -> hasRangeIndex ? null : ifText(Trigrams::startingWith);
          case EQUAL -> hasRangeIndex ? null : SearchPlanner::equalText;
          case IN -> hasRangeIndex ? null : SearchPlanner::listedText;
          default -> null;
        };
    return operand == null || terms == null
        ? null
        : taking(List.of(operand), values -> terms.apply(values.getFirst()));
  }

  private @Nullable Terms ofPoint(Expression predicate) {
    if (predicate instanceof Expression.FunctionCall(var function, var arguments)) {
      return function == ScalarFunction.POINT_WITHIN_BOX && arguments.getFirst().equals(property)
          ? taking(
              arguments.subList(1, 3),
              corners ->
                  corners.get(0) instanceof Point low && corners.get(1) instanceof Point high
                      ? Places.within(low, high)
                      : TermQuery.none())
          : null;
    }
    if (!(predicate instanceof Expression.Binary test)) {
      return null;
    }
    Expression operand = operandOf(test);
    return switch (test.operator()) {
      case LESS, LESS_OR_EQUAL -> ofDistance(test.left(), test.right());
      case GREATER, GREATER_OR_EQUAL -> ofDistance(test.right(), test.left());
      case EQUAL ->
          operand == null || hasRangeIndex
              ? null
              : taking(
                  List.of(operand),
                  values ->
                      values.getFirst() instanceof Point at
                          ? Places.within(at, at)
                          : TermQuery.all());
      default -> null;
    };
  }

  private @Nullable Terms ofDistance(Expression distance, Expression bound) {
    if (!(distance instanceof Expression.FunctionCall(var function, var ends))
        || function != ScalarFunction.POINT_DISTANCE
        || !ends.contains(property)) {
      return null;
    }
    return taking(
        List.of(ends.get(1 - ends.indexOf(property)), bound),
        values ->
            values.get(0) instanceof Point centre && values.get(1) instanceof Number most
                ? Places.near(centre, most.doubleValue())
                : TermQuery.none());
  }

  /** What the property is compared with, or null. */
  private @Nullable Expression operandOf(Expression.Binary test) {
    if (test.left().equals(property)) {
      return test.right();
    }
    return test.operator() == BinaryOperator.EQUAL && test.right().equals(property)
        ? test.left()
        : null;
  }

  /**
   * Adds operands for terms that take only their values, unless one is not known before the scan.
   */
  private @Nullable Terms taking(List<Expression> own, Terms terms) {
    for (Expression operand : own) {
      Set<String> needed = Mentions.of(operand).variables;
      if (needed.contains(variable) || !predicates.areBound(needed, Set.of())) {
        return null;
      }
    }
    int first = operands.size();
    int end = first + own.size();
    operands.addAll(own);
    return values -> terms.apply(values.subList(first, end));
  }

  private static Function<@Nullable Object, TermQuery> ifText(Function<String, TermQuery> terms) {
    return value -> value instanceof String text ? terms.apply(text) : TermQuery.none();
  }

  private static TermQuery equalText(@Nullable Object value) {
    return value instanceof String text
        ? Trigrams.equalTo(text)
        : value == null ? TermQuery.none() : TermQuery.all();
  }

  private static TermQuery listedText(@Nullable Object value) {
    return value instanceof List<?> items && items.size() <= MOST_LISTED
        ? new TermQuery.AnyOf(items.stream().map(SearchPlanner::equalText).toList())
        : TermQuery.all();
  }
}
