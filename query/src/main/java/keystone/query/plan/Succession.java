package keystone.query.plan;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.function.ScalarFunction;
import org.jspecify.annotations.Nullable;

/**
 * A condition on each two consecutive repetitions of a link, which Cypher has to spell with
 * indexes: {@code all(i IN range(1, size(r) - 1) WHERE r[i - 1].ts < r[i].ts)}, or the same with
 * {@code i} and {@code i + 1}. Checked at every step, it is a bound that storage nodes can apply,
 * and the paths that it rules out are never listed.
 *
 * @param test the condition, in which a variable of a repetition starts with {@link #EARLIER} or
 *     {@link #LATER}
 */
record Succession(Expression test) {
  private static final String EARLIER = Text.HIDDEN + "<";
  private static final String LATER = Text.HIDDEN + ">";

  /**
   * For a list that has one element for each repetition, that element's variable. Otherwise null.
   */
  interface Elements {
    @Nullable String of(Expression list);
  }

  /** Recognises a test that must hold for each {@code index} in {@code range}, or returns null. */
  static @Nullable Succession of(
      String index, Expression range, Expression test, Link link, Elements elements) {
    Expression i = new Expression.Variable(index);
    Predicate<Expression> isLength =
        length ->
            (link.hasSingleEdges() && link.isOfItsPath(ScalarFunction.LENGTH, length))
                || (length instanceof Expression.FunctionCall(var function, var arguments)
                    && function == ScalarFunction.SIZE
                    && elements.of(arguments.getFirst()) != null);
    Expression rewritten;
    if (isRange(range, 1, 1, isLength)) {
      rewritten = withElements(test, offset(BinaryOperator.SUBTRACT, i, 1), i, elements);
    } else if (isRange(range, 0, 2, isLength)) {
      rewritten = withElements(test, i, offset(BinaryOperator.ADD, i, 1), elements);
    } else {
      return null;
    }
    return Mentions.of(rewritten).variables.contains(index) ? null : new Succession(rewritten);
  }

  /** The variables that it reads besides those of the two repetitions. */
  Set<String> otherVariables() {
    Set<String> names = new HashSet<>(Mentions.of(test).variables);
    names.removeIf(Succession::isOwn);
    return names;
  }

  /**
   * The condition on a walk's next repetition.
   *
   * @param recalled gives what stands for a property in the repetition that the walk made last
   */
  Expression condition(boolean reversed, Function<Expression, Expression> recalled) {
    return replaced(test, reversed ? LATER : EARLIER, recalled);
  }

  private static boolean isOwn(String name) {
    return name.startsWith(EARLIER) || name.startsWith(LATER);
  }

  private static Expression replaced(
      Expression part, String last, Function<Expression, Expression> recalled) {
    if (part instanceof Expression.Property(Expression.Variable(String name), var key)
        && isOwn(name)) {
      Expression property =
          new Expression.Property(new Expression.Variable(name.substring(last.length())), key);
      return name.startsWith(last) ? recalled.apply(property) : property;
    }
    return Expressions.mapChildren(part, child -> replaced(child, last, recalled));
  }

  /**
   * Replaces the properties of the elements at two positions. Any other use of the index remains.
   */
  private static Expression withElements(
      Expression part, Expression earlier, Expression later, Elements elements) {
    if (part
            instanceof
            Expression.Property(Expression.Binary(var operator, var list, var at), var key)
        && operator == BinaryOperator.SUBSCRIPT
        && elements.of(list) != null
        && (at.equals(earlier) || at.equals(later))) {
      return new Expression.Property(
          new Expression.Variable((at.equals(earlier) ? EARLIER : LATER) + elements.of(list)), key);
    }
    return Expressions.mapChildren(part, child -> withElements(child, earlier, later, elements));
  }

  /** Whether it is {@code range(first, size - fromEnd)}, for the number of repetitions. */
  private static boolean isRange(
      Expression range, long first, long fromEnd, Predicate<Expression> isLength) {
    return range instanceof Expression.FunctionCall(var function, var arguments)
        && function == ScalarFunction.RANGE
        && arguments.size() == 2
        && arguments.getFirst().equals(new Expression.Literal(first))
        && arguments.getLast() instanceof Expression.Binary last
        && last.equals(offset(BinaryOperator.SUBTRACT, last.left(), fromEnd))
        && isLength.test(last.left());
  }

  private static Expression offset(BinaryOperator operator, Expression base, long amount) {
    return new Expression.Binary(operator, base, new Expression.Literal(amount));
  }
}
