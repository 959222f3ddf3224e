package keystone.cypher.parse;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import keystone.cypher.aggregate.AggregateFunction;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expression.Aggregate;
import keystone.cypher.ast.Expression.Binary;
import keystone.cypher.ast.Expression.Case;
import keystone.cypher.ast.Expression.ListComprehension;
import keystone.cypher.ast.Expression.ListLiteral;
import keystone.cypher.ast.Expression.Literal;
import keystone.cypher.ast.Expression.MapLiteral;
import keystone.cypher.ast.Expression.MapProjection;
import keystone.cypher.ast.Expression.Property;
import keystone.cypher.ast.Expression.Quantified;
import keystone.cypher.ast.Expression.Reduce;
import keystone.cypher.ast.Expression.Variable;
import keystone.cypher.ast.Expression.When;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.Quantifier;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Lexer;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.AllReduceExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CaseAlternativeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CaseExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CountStarContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ExtendedCaseAlternativeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ExtendedCaseExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ExtendedWhenContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.FunctionInvocationContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ListComprehensionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ListItemsPredicateContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ListLiteralContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LiteralContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MapContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MapProjectionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MapProjectionElementContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.NormalizeFunctionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.NumberLiteralContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ParameterContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ParenthesizedExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PropertyKeyNameContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ReduceExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.StringLiteralContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.TrimFunctionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.VariableContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.WhenAdvancedComparisonContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.WhenEqualsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.WhenSimpleComparisonContext;

/** Converts the expressions that operators apply to: literals, CASE, comprehensions and so on. */
final class AtomConverter {
  private final Conversion conversion;

  AtomConverter(Conversion conversion) {
    this.conversion = conversion;
  }

  Expression convert(ParseTree rule) {
    Expression converted =
        switch (rule) {
          case LiteralContext literal -> literal(literal);
          case ParameterContext parameter -> conversion.parameter(parameter);
          case VariableContext variable -> new Variable(conversion.name(variable));
          case ParenthesizedExpressionContext inner -> conversion.expression(inner.expression());
          case ListLiteralContext list ->
              new ListLiteral(list.expression().stream().map(conversion::expression).toList());
          case MapContext map -> map(map, (_, last) -> last);
          case MapProjectionContext projection -> mapProjection(projection);
          case CaseExpressionContext searched -> searchedCase(searched);
          case ExtendedCaseExpressionContext simple ->
              new OperatorConverter(conversion)
                  .shared(
                      conversion.expression(simple.expression(0)),
                      subject -> simpleCase(subject, simple));
          case ListComprehensionContext comprehension -> listComprehension(comprehension);
          case ListItemsPredicateContext predicate -> quantified(predicate);
          case ReduceExpressionContext reduce ->
              new Reduce(
                  conversion.name(reduce.variable(0)),
                  conversion.expression(reduce.expression(0)),
                  conversion.name(reduce.variable(1)),
                  conversion.expression(reduce.expression(1)),
                  conversion.expression(reduce.expression(2)));
          case AllReduceExpressionContext all -> allReduce(all);
          case NormalizeFunctionContext call ->
              CallConverter.normalized(conversion.expression(call.expression()), call.normalForm());
          case CountStarContext _ -> new Aggregate(AggregateFunction.COUNT, false, List.of());
          case FunctionInvocationContext call -> new CallConverter(conversion).function(call);
          case TrimFunctionContext trim -> new CallConverter(conversion).trim(trim);
          default -> new SubqueryConverter(conversion).convert(rule);
        };
    return conversion.at(rule, converted);
  }

  private Expression allReduce(AllReduceExpressionContext context) {
    var parts = context.allReduceExpressionValidArguments();
    if (parts == null) {
      throw conversion.invalid(
          context, "Write allReduce(accumulator = initial, x IN list | step, predicate)");
    }
    return new Expression.AllReduce(
        conversion.name(parts.variable(0)), conversion.expression(parts.expression(0)),
        conversion.name(parts.variable(1)), conversion.expression(parts.expression(1)),
        conversion.expression(parts.expression(2)), conversion.expression(parts.expression(3)));
  }

  private Expression literal(LiteralContext context) {
    return switch (context.getChild(0)) {
      case NumberLiteralContext number -> new Literal(Literals.number(conversion, number));
      case StringLiteralContext string -> new Literal(Literals.string(string));
      case MapContext map -> map(map, (_, last) -> last);
      default ->
          switch (context.start.getType()) {
            case Cypher25Lexer.TRUE -> new Literal(true);
            case Cypher25Lexer.FALSE -> new Literal(false);
            case Cypher25Lexer.NULL -> new Literal(null);
            case Cypher25Lexer.NAN -> new Literal(Double.NaN);
            case Cypher25Lexer.INF, Cypher25Lexer.INFINITY -> new Literal(Double.POSITIVE_INFINITY);
            default -> throw conversion.unsupported(context);
          };
    };
  }

  /** Takes what to make of the two values of a repeated key. */
  Expression map(MapContext context, BiFunction<Expression, Expression, Expression> repeated) {
    Map<String, Expression> entries = new LinkedHashMap<>();
    List<PropertyKeyNameContext> keys = context.propertyKeyName();
    List<ExpressionContext> values = context.expression();
    for (int i = 0; i < keys.size(); i++) {
      entries.merge(conversion.name(keys.get(i)), conversion.expression(values.get(i)), repeated);
    }
    return new MapLiteral(Collections.unmodifiableMap(entries));
  }

  private Expression mapProjection(MapProjectionContext context) {
    Expression subject = convert(context.variable());
    Map<String, Expression> entries = new LinkedHashMap<>();
    boolean all = false;
    for (MapProjectionElementContext element : context.mapProjectionElement()) {
      if (element.expression() != null) {
        entries.put(
            conversion.name(element.propertyKeyName()),
            conversion.expression(element.expression()));
      } else if (element.property() != null) {
        String key = conversion.propertyName(element.property().propertyKeyName());
        entries.put(key, conversion.at(element, new Property(subject, key)));
      } else if (element.variable() != null) {
        entries.put(conversion.name(element.variable()), convert(element.variable()));
      } else {
        all = true;
      }
    }
    return new MapProjection(subject, all, Collections.unmodifiableMap(entries));
  }

  private Expression searchedCase(CaseExpressionContext context) {
    List<When> branches = new ArrayList<>();
    for (CaseAlternativeContext branch : context.caseAlternative()) {
      branches.add(
          new When(
              conversion.expression(branch.expression(0)),
              conversion.expression(branch.expression(1))));
    }
    return new Case(List.copyOf(branches), orNull(context.expression()));
  }

  private Expression simpleCase(Expression subject, ExtendedCaseExpressionContext context) {
    List<When> branches = new ArrayList<>();
    for (ExtendedCaseAlternativeContext branch : context.extendedCaseAlternative()) {
      List<Expression> tests =
          branch.extendedWhen().stream().map(when -> caseTest(subject, when)).toList();
      branches.add(
          new When(
              Expressions.join(BinaryOperator.OR, tests),
              conversion.expression(branch.expression())));
    }
    return new Case(List.copyOf(branches), orNull(context.elseExp));
  }

  private Expression caseTest(Expression subject, ExtendedWhenContext context) {
    OperatorConverter operators = new OperatorConverter(conversion);
    return switch (context) {
      case WhenEqualsContext equals ->
          new Binary(BinaryOperator.EQUAL, subject, operators.convert(equals.expression()));
      case WhenSimpleComparisonContext simple ->
          operators.binary(subject, simple.getChild(0), operators.convert(simple.expression7()));
      case WhenAdvancedComparisonContext test ->
          operators.predicate(subject, test.comparisonExpression6());
      default -> throw conversion.unsupported(context);
    };
  }

  private Expression orNull(@Nullable ExpressionContext context) {
    return context == null ? new Literal(null) : conversion.expression(context);
  }

  private Expression listComprehension(ListComprehensionContext context) {
    return new ListComprehension(
        conversion.name(context.variable()),
        conversion.expression(context.expression(0)),
        context.whereExp == null ? null : conversion.expression(context.whereExp),
        context.barExp == null
            ? convert(context.variable())
            : conversion.expression(context.barExp));
  }

  private Expression quantified(ListItemsPredicateContext context) {
    String name = context.start.getText();
    if (context.WHERE() == null) {
      throw conversion.invalid(context, name + "(...) requires a WHERE predicate");
    }
    return new Quantified(
        Quantifier.valueOf(name.toUpperCase(Locale.ROOT)),
        conversion.name(context.variable()),
        conversion.expression(context.expression(0)),
        conversion.expression(context.expression(1)));
  }
}
