package keystone.query.plan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Expression;

/**
 * Finds the properties that every side of an OR names the values of. From {@code (a.id = 1 AND b.id
 * = 2) OR (a.id = 2 AND b.id = 1)} follow {@code a.id IN [1, 2]} and {@code b.id IN [2, 1]}, which
 * keys and indexes can answer. The OR itself must still be tested.
 */
final class ImpliedLists {
  private final Builder builder;
  private final Set<String> fresh;
  private boolean mayFail;

  private ImpliedLists(Builder builder, Set<String> fresh) {
    this.builder = builder;
    this.fresh = fresh;
  }

  /**
   * None if another part of the term may fail, since the lists would decide which rows reach it.
   *
   * @param fresh the variables that the MATCH binds
   */
  static List<Expression> of(Expression term, Builder builder, Set<String> fresh) {
    if (!(term instanceof Expression.Binary or && or.operator() == BinaryOperator.OR)) {
      return List.of();
    }
    ImpliedLists finder = new ImpliedLists(builder, fresh);
    List<Expression> lists = new ArrayList<>();
    finder
        .valuesIn(term)
        .forEach((property, values) ->
            lists.add(
                new Expression.Binary(
                    BinaryOperator.IN, property, new Expression.ListLiteral(List.copyOf(values)))));
    return finder.mayFail ? List.of() : lists;
  }

  /** For some properties, values of which each has one wherever the test is true. */
  private Map<Expression, Set<Expression>> valuesIn(Expression test) {
    Map<Expression, Set<Expression>> values = new LinkedHashMap<>();
    if (!(test instanceof Expression.Binary(var operator, var left, var right))) {
      noteOther(test);
      return values;
    }
    if (operator == BinaryOperator.AND || operator == BinaryOperator.OR) {
      return joined(valuesIn(left), valuesIn(right), operator == BinaryOperator.OR);
    }
    if (operator == BinaryOperator.EQUAL && isSought(left) && isKnown(right)) {
      values.put(left, new LinkedHashSet<>(List.of(right)));
    } else if (operator == BinaryOperator.EQUAL && isSought(right) && isKnown(left)) {
      values.put(right, new LinkedHashSet<>(List.of(left)));
    } else if (operator == BinaryOperator.IN
        && isSought(left)
        && right instanceof Expression.ListLiteral(var listed)
        && listed.stream().allMatch(this::isKnown)) {
      values.put(left, new LinkedHashSet<>(listed));
    } else {
      noteOther(test);
    }
    return values;
  }

  private void noteOther(Expression test) {
    mayFail |= Failures.mayFail(test, builder.scope);
  }

  private static Map<Expression, Set<Expression>> joined(
      Map<Expression, Set<Expression>> left,
      Map<Expression, Set<Expression>> right,
      boolean either) {
    if (either) {
      left.keySet().retainAll(right.keySet());
      left.forEach((property, values) -> values.addAll(right.getOrDefault(property, Set.of())));
    } else {
      right.forEach(left::putIfAbsent);
    }
    return left;
  }

  private boolean isSought(Expression side) {
    return side instanceof Expression.Property(Expression.Variable(String name), _)
        && fresh.contains(name);
  }

  /**
   * Whether it is known before the MATCH, and cannot fail. A list is worked out for rows whose side
   * of the OR is not, and {@link RestOfMatch} would find a failed one again in the OR, without end.
   */
  private boolean isKnown(Expression side) {
    return switch (side) {
      case Expression.Literal _, Expression.Parameter _ -> true;
      case Expression.Variable(String name) -> builder.scope.has(name);
      default -> false;
    };
  }
}
