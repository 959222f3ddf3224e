package keystone.cypher.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expression.Literal;
import keystone.cypher.ast.Expression.Property;
import keystone.cypher.ast.Expression.Subquery;
import keystone.cypher.ast.Expression.Variable;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.Positions;
import keystone.cypher.ast.Projection;
import keystone.cypher.parse.Limits;
import keystone.cypher.type.StaticType;
import keystone.model.ErrorCode;
import org.jspecify.annotations.Nullable;

/** Checks one WITH or RETURN, and establishes what {@link Projection} promises. */
final class ProjectionChecker {
  private static final String NOT_A_KEY =
      "Aggregation column contains implicit grouping expressions: `%s` is used beside an aggregate,"
          + " but is not a grouping key";
  private static final String DROPPED =
      "`%s` cannot be used after a DISTINCT or an aggregation that does not keep it";

  private final Checker checker;
  private final Positions positions;
  private final Projection projection;
  private final Scope before;
  private final Scope after;
  private final List<Projection.Item> items = new ArrayList<>();
  // The keys that hold a pattern comprehension. As in Neo4j, one that is repeated is matched anew.
  private final Set<String> matchedAnew = new HashSet<>();
  private final boolean aggregates;

  ProjectionChecker(Checker checker, Projection projection, Scope before) {
    this.checker = checker;
    this.positions = checker.positions;
    this.projection = projection;
    this.before = before;
    this.after = before.emptied();
    this.aggregates = projection.aggregates();
    if (projection.star()) {
      Set<String> named = Set.copyOf(projection.names());
      before.ownNames().stream()
          .filter(name -> !named.contains(name))
          .forEach(name -> items.add(new Projection.Item(new Variable(name), name, true)));
    }
    items.addAll(projection.items());
    if (items.size() > Limits.COLUMNS) {
      throw positions.error(
          ErrorCode.LIMIT_EXCEEDED,
          projection,
          "The statement exceeds the limit of " + Limits.COLUMNS + " columns");
    }
  }

  /** The scope that follows the projection, once {@link #check} has run. */
  Scope scopeAfter() {
    return after;
  }

  /** With {@code passesOn}, the columns become variables, so each must have a proper name. */
  Projection check(boolean passesOn) {
    ExpressionChecker besideAggregates = besideAggregates();
    Set<String> names = new HashSet<>();
    List<Projection.Item> checked = new ArrayList<>();
    for (Projection.Item item : items) {
      int comprehensions = checker.patternComprehensionCount();
      boolean aggregating = Expressions.hasAggregate(item.expression());
      Typed value =
          aggregating
              ? besideAggregates.check(item.expression())
              : checker.expressions(before).check(item.expression());
      if ((aggregates || projection.distinct())
          && !aggregating
          && checker.patternComprehensionCount() > comprehensions) {
        matchedAnew.add(item.name());
      }
      if (passesOn) {
        checkName(item);
      }
      if (!names.add(item.name())) {
        throw positions.invalid(
            item, "Multiple result columns have the name `" + item.name() + "`");
      }
      after.put(item.name(), value.type());
      checked.add(
          positions.like(
              item, new Projection.Item(value.expression(), item.name(), item.aliased())));
    }
    List<Projection.SortKey> orderBy =
        projection.orderBy().stream()
            .map(key ->
                new Projection.SortKey(
                    following(key.expression(), breaksTies(key))
                        .check(key.expression())
                        .expression(),
                    key.descending()))
            .toList();
    return positions.like(
        projection,
        new Projection(
            projection.distinct(),
            false,
            List.copyOf(checked),
            orderBy,
            count(projection.skip(), "SKIP"),
            count(projection.limit(), "LIMIT")));
  }

  /** Checks a WITH's WHERE, once {@link #check} has run. */
  @Nullable Expression where(@Nullable Expression where) {
    return where == null ? null : following(where, false).predicate(where);
  }

  private void checkName(Projection.Item item) {
    if (!item.aliased() && !(item.expression() instanceof Variable)) {
      throw positions.invalid(item, "This expression must be aliased (use AS)");
    }
    if (before.isOuter(item.name()) && !passesThrough(item)) {
      throw positions.invalid(
          item, "The variable `" + item.name() + "` is shadowing a variable in the outer scope");
    }
  }

  /** The checker for aggregating items: outside an aggregate, they see only simple keys. */
  private ExpressionChecker besideAggregates() {
    Scope keys = before.emptied();
    Map<Expression, Typed> properties = new HashMap<>();
    for (Projection.Item item : items) {
      if (aggregates && isSimple(item.expression())) {
        Typed key = checker.expressions(before).check(item.expression());
        if (item.expression() instanceof Variable variable) {
          keys.put(variable.name(), key.type());
        } else {
          properties.put(item.expression(), key);
        }
      }
    }
    Scope visible = aggregates ? keys.barring(droppedBy(keys), NOT_A_KEY) : keys;
    return new ExpressionChecker(checker, visible, before, properties);
  }

  private List<String> droppedBy(Scope later) {
    return before.ownNames().stream().filter(name -> !later.has(name)).toList();
  }

  /** Whether it has a subquery that an item has too, where the same names must mean the same. */
  private boolean repeatsSubquery(Expression whole) {
    Set<Expression> subqueries = new HashSet<>();
    for (Projection.Item item : items) {
      if (!matchedAnew.contains(item.name())) {
        addSubqueries(item.expression(), subqueries);
      }
    }
    return Expressions.contains(whole, e -> e instanceof Subquery && subqueries.contains(e));
  }

  private static void addSubqueries(Expression e, Set<Expression> subqueries) {
    if (e instanceof Subquery) {
      subqueries.add(e);
    }
    Expressions.children(e).forEach(child -> addSubqueries(child, subqueries));
  }

  /**
   * Whether a sort key that repeats an item may stand for it, whatever it holds. Matched anew with
   * no variable left, it is the same for all rows. If no key follows it, any order is then right.
   */
  private boolean breaksTies(Projection.SortKey key) {
    return !matchedAnew.isEmpty()
        && key.equals(projection.orderBy().getLast())
        && before.allNames().stream().noneMatch(after::has);
  }

  /** The checker for a sort key or a WHERE, which reuses what the items have computed. */
  private ExpressionChecker following(Expression whole, boolean breaksTies) {
    checker.spend(
        before.size()
            + items.stream().mapToLong(item -> Expressions.size(item.expression())).sum());
    boolean grouped = aggregates || projection.distinct();
    Scope visible = grouped ? after : before.copy();
    Set<Expression> renamed = new HashSet<>();
    for (Projection.Item item : items) {
      visible.put(item.name(), typeOf(item));
      if (!passesThrough(item)) {
        renamed.add(new Variable(item.name()));
      }
    }
    boolean onlySimpleKeys = Expressions.hasAggregate(whole);
    Map<Expression, Typed> computed = new HashMap<>();
    for (Projection.Item item : items) {
      Expression e = item.expression();
      boolean asWhole = e.equals(whole) && !renamed.contains(e);
      boolean asPart =
          grouped
              && !Expressions.contains(
                  e, part -> part instanceof Variable && renamed.contains(part))
              && (!onlySimpleKeys || isSimple(e) || Expressions.hasAggregate(e));
      boolean stands =
          matchedAnew.contains(item.name()) ? asWhole && breaksTies : asWhole || asPart;
      if (stands && !(e instanceof Literal)) {
        computed.putIfAbsent(e, new Typed(new Variable(item.name()), typeOf(item)));
      }
    }
    if (grouped && (onlySimpleKeys || repeatsSubquery(whole))) {
      visible = visible.barring(droppedBy(visible), DROPPED);
    }
    return new ExpressionChecker(checker, visible, null, computed);
  }

  private @Nullable Expression count(@Nullable Expression e, String keyword) {
    if (e == null) {
      return null;
    }
    if (Expressions.contains(e, Subquery.class::isInstance)) {
      throw positions.invalid(e, keyword + " cannot read the graph");
    }
    if (e instanceof Variable || (e instanceof Literal(var value) && !isCount(value))) {
      throw positions.invalid(
          e, "Invalid input: " + keyword + " takes a non-negative integer, and no variables");
    }
    return checker.expressions(new Scope()).expect(e, StaticType.INTEGER).expression();
  }

  private static boolean isCount(@Nullable Object value) {
    return value instanceof Long number && number >= 0;
  }

  private StaticType typeOf(Projection.Item item) {
    return Objects.requireNonNull(after.find(item.name()));
  }

  private static boolean passesThrough(Projection.Item item) {
    return item.expression() instanceof Variable variable && variable.name().equals(item.name());
  }

  private static boolean isSimple(Expression e) {
    return e instanceof Variable || (e instanceof Property access && isSimple(access.subject()));
  }
}
