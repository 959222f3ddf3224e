package keystone.query.plan;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import org.jspecify.annotations.Nullable;

/** Short descriptions of expressions and patterns, for EXPLAIN and for messages. */
final class Text {
  /** Starts the names of variables that the text does not have. */
  static final String HIDDEN = "\0";

  /** Starts those of them that the planner makes up. */
  static final String ANONYMOUS = HIDDEN + "anon_";

  private static final String NUMBER = HIDDEN + "#";
  private static final Pattern UNWRITTEN = Pattern.compile(NUMBER + "[0-9]+|" + HIDDEN);

  private Text() {}

  /** A name of its own for each variable that is written alike, counting from 1. */
  static String numbered(String written, int number) {
    return number == 1 ? written : written + NUMBER + number;
  }

  /** Shows variables as they were written. */
  static String name(String variable) {
    return variable.contains(HIDDEN) ? UNWRITTEN.matcher(variable).replaceAll("") : variable;
  }

  static String of(Expression expression) {
    return switch (expression) {
      case Expression.Literal(Object value) ->
          value instanceof String ? "'" + value + "'" : String.valueOf(value);
      case Expression.Parameter(String name) -> "$" + name;
      case Expression.Variable(String name) -> name(name);
      case Expression.Property(var subject, String key) -> of(subject) + "." + key;
      case Expression.HasLabel(var subject, var labels) -> of(subject) + of(labels);
      case Expression.Binary(var operator, var left, var right) ->
          operand(left) + " " + symbol(operator) + " " + operand(right);
      case Expression.Unary(var operator, var operand) -> operator + "(" + of(operand) + ")";
      case Expression.FunctionCall(var function, var arguments) ->
          function.signature().name() + "(" + of(arguments) + ")";
      case Expression.Aggregate(var function, boolean distinct, var arguments) ->
          function.signature().name() + (distinct ? "(DISTINCT " : "(") + of(arguments) + ")";
      case Expression.Subquery subquery -> subquery.kind() + " {...}";
      default -> "...";
    };
  }

  static String of(List<Expression> expressions) {
    return expressions.stream().map(Text::of).collect(Collectors.joining(", "));
  }

  /** A link, written in the direction in which it is walked. */
  static String of(Link link, boolean reversed) {
    String inside = "";
    PathPattern.Arrow arrow = PathPattern.Arrow.EITHER;
    if (link.syntax() instanceof PathPattern.Relationship relationship) {
      inside = name(link.name()) + of(relationship.types());
      arrow = Link.oriented(relationship.arrow(), reversed);
    }
    PathPattern.Repeat repeat = link.repeat();
    if (repeat != null) {
      inside += "*" + repeat.min() + "..";
      inside += repeat.max() == PathPattern.Repeat.UNBOUNDED ? "" : repeat.max();
    }
    return "(%s)%s[%s]%s(%s)"
        .formatted(
            name(link.from(reversed)),
            arrow == PathPattern.Arrow.LEFT ? "<-" : "-",
            inside,
            arrow == PathPattern.Arrow.RIGHT ? "->" : "-",
            name(link.to(reversed)));
  }

  private static String of(@Nullable LabelExpression labels) {
    return switch (labels) {
      case null -> "";
      case LabelExpression.Name(String name) -> ":" + name;
      default -> ":...";
    };
  }

  private static String operand(Expression expression) {
    return expression instanceof Expression.Binary ? "(" + of(expression) + ")" : of(expression);
  }

  private static String symbol(BinaryOperator operator) {
    return switch (operator) {
      case EQUAL -> "=";
      case NOT_EQUAL -> "<>";
      case LESS -> "<";
      case LESS_OR_EQUAL -> "<=";
      case GREATER -> ">";
      case GREATER_OR_EQUAL -> ">=";
      case ADD -> "+";
      case SUBTRACT -> "-";
      case MULTIPLY -> "*";
      case DIVIDE -> "/";
      case MODULO -> "%";
      default -> operator.name().replace('_', ' ');
    };
  }
}
