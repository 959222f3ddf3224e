package keystone.cypher.parse;

import java.util.List;
import java.util.function.Function;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expression.Binary;
import keystone.cypher.ast.Expression.FunctionCall;
import keystone.cypher.ast.Expression.ListComprehension;
import keystone.cypher.ast.Expression.ListLiteral;
import keystone.cypher.ast.Expression.Literal;
import keystone.cypher.ast.Expression.Property;
import keystone.cypher.ast.Expression.Slice;
import keystone.cypher.ast.Expression.Subquery;
import keystone.cypher.ast.Expression.Unary;
import keystone.cypher.ast.Expression.Variable;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.UnaryOperator;
import keystone.cypher.function.ScalarFunction;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.neo4j.cypher.internal.parser.v25.Cypher25Lexer;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ComparisonExpression6Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression10Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression11Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression1Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression2Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression3Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression4Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression5Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression6Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression7Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression8Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.Expression9Context;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.IndexPostfixContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LabelComparisonContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.NormalFormComparisonContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.NullComparisonContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PostFixContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PropertyPostfixContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RangePostfixContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.StringAndListComparisonContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.TypeComparisonContext;

/** Converts the grammar's ladder of operator precedence, from OR down to property access. */
final class OperatorConverter {
  /** The most nodes of an expression that are copied when shorthand uses it twice. */
  private static final int MAX_COPIED_NODES = 64;

  private final Conversion conversion;

  OperatorConverter(Conversion conversion) {
    this.conversion = conversion;
  }

  Expression convert(ParseTree rule) {
    ParseTree tree = rule;
    while (tree.getChildCount() == 1 && !(tree instanceof Expression1Context)) {
      tree = tree.getChild(0);
    }
    int levels = levels(tree);
    conversion.descend(tree, levels);
    Expression converted =
        switch (tree) {
          case ExpressionContext or -> logical(BinaryOperator.OR, or.expression11());
          case Expression11Context xor -> logical(BinaryOperator.XOR, xor.expression10());
          case Expression10Context and -> {
            and.AND().forEach(conversion::step);
            yield logical(BinaryOperator.AND, and.expression9());
          }
          case Expression9Context not -> negations(not);
          case Expression8Context chain -> comparisons(convert(chain.getChild(0)), chain, 1);
          case Expression7Context test ->
              predicate(convert(test.expression6()), test.comparisonExpression6());
          case Expression6Context _, Expression5Context _, Expression4Context _ -> arithmetic(tree);
          case Expression3Context sign ->
              new Unary(
                  sign.MINUS() != null ? UnaryOperator.NEGATE : UnaryOperator.PLUS,
                  convert(sign.expression2()));
          case Expression2Context access -> postfixes(access);
          case Expression1Context atom -> new AtomConverter(conversion).convert(atom.getChild(0));
          default -> throw conversion.unsupported(tree);
        };
    conversion.descend(tree, -levels);
    return conversion.at(tree, converted);
  }

  /** How high the nodes that this rule becomes can stand above its operands. */
  private static int levels(ParseTree tree) {
    int children = tree.getChildCount();
    return switch (tree) {
      case ExpressionContext _, Expression11Context _, Expression10Context _ ->
          Integer.SIZE - Integer.numberOfLeadingZeros(children / 2);
      case Expression6Context _, Expression5Context _, Expression4Context _ -> children / 2;
      default -> children;
    };
  }

  private Expression logical(BinaryOperator operator, List<? extends ParseTree> terms) {
    return Expressions.join(operator, terms.stream().map(this::convert).toList());
  }

  private Expression negations(Expression9Context context) {
    Expression result = convert(context.expression8());
    for (TerminalNode not : context.NOT().reversed()) {
      result = conversion.at(not, new Unary(UnaryOperator.NOT, result));
    }
    return result;
  }

  private Expression arithmetic(ParseTree chain) {
    Expression result = convert(chain.getChild(0));
    for (int i = 1; i < chain.getChildCount(); i += 2) {
      result = binary(result, chain.getChild(i), convert(chain.getChild(i + 1)));
    }
    return result;
  }

  private Expression comparisons(Expression left, ParseTree chain, int operatorIndex) {
    ParseTree operator = chain.getChild(operatorIndex);
    Expression right = convert(chain.getChild(operatorIndex + 1));
    if (operatorIndex + 2 == chain.getChildCount()) {
      return binary(left, operator, right);
    }
    return shared(
        right,
        middle ->
            new Binary(
                BinaryOperator.AND,
                binary(left, operator, middle),
                comparisons(middle, chain, operatorIndex + 2)));
  }

  /**
   * Builds an expression that uses {@code value} several times. A small, repeatable value is
   * copied, where the planner can see it. Any other is evaluated once, as {@code head([x IN [value]
   * | use(x)])}.
   */
  Expression shared(Expression value, Function<Expression, Expression> use) {
    int[] nodes = {0};
    boolean costly =
        Expressions.contains(
            value,
            e ->
                ++nodes[0] > MAX_COPIED_NODES
                    || e instanceof Subquery
                    || (e instanceof FunctionCall call
                        && call.function().traits().isUnrepeatable()));
    if (!costly) {
      return use.apply(value);
    }
    return conversion.naming(value, name -> let(name, value, use.apply(new Variable(name))));
  }

  /** The body's value, with a variable of its own for this value. */
  static Expression let(String name, Expression value, Expression body) {
    Expression once = new ListComprehension(name, new ListLiteral(List.of(value)), null, body);
    return new FunctionCall(ScalarFunction.HEAD, List.of(once));
  }

  Expression binary(Expression left, ParseTree token, Expression right) {
    BinaryOperator operator =
        switch (((TerminalNode) token).getSymbol().getType()) {
          case Cypher25Lexer.EQ -> BinaryOperator.EQUAL;
          case Cypher25Lexer.NEQ -> BinaryOperator.NOT_EQUAL;
          case Cypher25Lexer.LT -> BinaryOperator.LESS;
          case Cypher25Lexer.LE -> BinaryOperator.LESS_OR_EQUAL;
          case Cypher25Lexer.GT -> BinaryOperator.GREATER;
          case Cypher25Lexer.GE -> BinaryOperator.GREATER_OR_EQUAL;
          case Cypher25Lexer.PLUS -> BinaryOperator.ADD;
          case Cypher25Lexer.MINUS -> BinaryOperator.SUBTRACT;
          case Cypher25Lexer.TIMES -> BinaryOperator.MULTIPLY;
          case Cypher25Lexer.DIVIDE -> BinaryOperator.DIVIDE;
          case Cypher25Lexer.PERCENT -> BinaryOperator.MODULO;
          case Cypher25Lexer.POW -> BinaryOperator.POWER;
          case Cypher25Lexer.DOUBLEBAR -> BinaryOperator.CONCATENATE;
          case Cypher25Lexer.STARTS -> BinaryOperator.STARTS_WITH;
          case Cypher25Lexer.ENDS -> BinaryOperator.ENDS_WITH;
          case Cypher25Lexer.CONTAINS -> BinaryOperator.CONTAINS;
          case Cypher25Lexer.REGEQ -> BinaryOperator.MATCHES;
          case Cypher25Lexer.IN -> BinaryOperator.IN;
          case Cypher25Lexer.INVALID_NEQ ->
              throw conversion.invalid(token, "Unknown operation '!=': inequality is '<>'");
          default -> throw conversion.unsupported(token);
        };
    return conversion.at(token, new Binary(operator, left, right));
  }

  /** A test that follows its subject, such as {@code IS NULL} or {@code IN list}. */
  Expression predicate(Expression subject, ComparisonExpression6Context context) {
    return switch (context) {
      case StringAndListComparisonContext test ->
          binary(subject, test.getChild(0), convert(test.expression6()));
      case NullComparisonContext test ->
          new Unary(
              test.NOT() == null ? UnaryOperator.IS_NULL : UnaryOperator.IS_NOT_NULL, subject);
      case LabelComparisonContext test -> {
        LabelExpression labels = new LabelConverter(conversion).convert(test.labelExpression4());
        Expression hasLabel = labels.on(subject);
        yield test.NOT() == null ? hasLabel : new Unary(UnaryOperator.NOT, hasLabel);
      }
      case TypeComparisonContext test -> {
        Expression hasType =
            new Expression.HasType(subject, new TypeConverter(conversion).convert(test.type()));
        yield test.NOT() == null ? hasType : new Unary(UnaryOperator.NOT, hasType);
      }
      case NormalFormComparisonContext test ->
          shared(
              subject,
              value -> {
                // Only a string starts with anything. For other values the answer is null.
                Expression isText =
                    new Binary(BinaryOperator.STARTS_WITH, value, new Expression.Literal(""));
                Expression same =
                    new Binary(
                        test.NOT() == null ? BinaryOperator.EQUAL : BinaryOperator.NOT_EQUAL,
                        value,
                        CallConverter.normalized(
                            new Expression.FunctionCall(
                                ScalarFunction.TO_STRING_OR_NULL, List.of(value)),
                            test.normalForm()));
                return new Expression.Case(
                    List.of(new Expression.When(isText, same)), new Expression.Literal(null));
              });
      default -> throw conversion.unsupported(context);
    };
  }

  private Expression postfixes(Expression2Context context) {
    Expression result = convert(context.expression1());
    for (PostFixContext postfix : context.postFix()) {
      result = conversion.at(context, postfix(result, postfix));
    }
    return result;
  }

  private Expression postfix(Expression subject, PostFixContext context) {
    return switch (context) {
      case PropertyPostfixContext access ->
          new Property(subject, conversion.propertyName(access.property().propertyKeyName()));
      case IndexPostfixContext index ->
          new Binary(BinaryOperator.SUBSCRIPT, subject, convert(index.expression()));
      case RangePostfixContext range ->
          new Slice(
              subject,
              range.fromExp == null ? new Literal(0L) : convert(range.fromExp),
              range.toExp == null ? new Literal(Long.MAX_VALUE) : convert(range.toExp));
      default -> throw conversion.unsupported(context);
    };
  }
}
