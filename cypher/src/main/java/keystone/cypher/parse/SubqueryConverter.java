package keystone.cypher.parse;

import java.util.List;
import java.util.stream.Stream;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expression.FunctionCall;
import keystone.cypher.ast.Expression.Subquery;
import keystone.cypher.ast.Expression.SubqueryKind;
import keystone.cypher.ast.Expression.Variable;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;
import keystone.cypher.ast.UnaryOperator;
import keystone.cypher.function.ScalarFunction;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CollectExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CountExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ExistsExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PatternComprehensionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PatternExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.QueryWithLocalDefinitionsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShortestPathExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShortestPathPatternContext;

/** Turns every expression that reads the graph through a pattern into a {@link Subquery}. */
final class SubqueryConverter {
  private final Conversion conversion;

  SubqueryConverter(Conversion conversion) {
    this.conversion = conversion;
  }

  Expression convert(ParseTree rule) {
    return switch (rule) {
      case ExistsExpressionContext exists -> new Subquery(SubqueryKind.EXISTS, body(exists));
      case CountExpressionContext count -> new Subquery(SubqueryKind.COUNT, body(count));
      case CollectExpressionContext collect -> new Subquery(SubqueryKind.COLLECT, body(collect));
      case PatternExpressionContext pattern -> barePattern(pattern);
      case PatternComprehensionContext comprehension -> comprehension(comprehension);
      case ShortestPathExpressionContext shortest -> shortest(shortest.shortestPathPattern());
      default -> throw conversion.unsupported(rule);
    };
  }

  private Query body(ParserRuleContext braces) {
    QueryWithLocalDefinitionsContext query =
        braces.getRuleContext(QueryWithLocalDefinitionsContext.class, 0);
    if (query != null) {
      return conversion.clauses().query(query);
    }
    return new Query.Single(List.of(conversion.clauses().match(braces, false)));
  }

  private Expression barePattern(PatternExpressionContext context) {
    PatternConverter patterns = new PatternConverter(conversion, true);
    PathPattern path = patterns.chain(null, context.pathPatternNonEmpty());
    Clause match = new Clause.Match(false, List.of(path), patterns.where(null));
    Expression exists = new Subquery(SubqueryKind.EXISTS, new Query.Single(List.of(match)));
    conversion.barePatterns.add(exists);
    return exists;
  }

  private Expression comprehension(PatternComprehensionContext context) {
    PatternConverter patterns = new PatternConverter(conversion, true);
    String name = context.variable() == null ? null : conversion.name(context.variable());
    PathPattern path = patterns.chain(name, context.pathPatternNonEmpty());
    Expression where = context.whereExp == null ? null : conversion.expression(context.whereExp);
    Expression result = conversion.expression(context.barExp);
    if (Expressions.hasAggregate(result)) {
      throw conversion.invalid(context.barExp, "Can't aggregate inside a pattern comprehension");
    }
    return collect(path, patterns.where(where), result, Subquery.COMPREHENSION_COLUMN);
  }

  private Expression shortest(ShortestPathPatternContext context) {
    PatternConverter patterns = new PatternConverter(conversion, true);
    String name = conversion.hiddenName(context.getText());
    PathPattern path = patterns.shortest(name, context);
    Expression paths = collect(path, patterns.where(null), new Variable(name), name);
    if (!path.selector().groups()) {
      return new FunctionCall(ScalarFunction.HEAD, List.of(paths));
    }
    List<Expression.When> nullEnds =
        path.nodes().stream()
            .flatMap(end -> Stream.ofNullable(end.variable()))
            .map(end -> conversion.at(context, new Variable(end)))
            .map(end ->
                new Expression.When(
                    new Expression.Unary(UnaryOperator.IS_NULL, end), new Expression.Literal(null)))
            .toList();
    return nullEnds.isEmpty() ? paths : new Expression.Case(nullEnds, paths);
  }

  private static Expression collect(
      PathPattern path, @Nullable Expression where, Expression result, String column) {
    Projection projection =
        Projection.of(false, List.of(new Projection.Item(result, column, true)));
    return new Subquery(
        SubqueryKind.COLLECT,
        new Query.Single(
            List.of(new Clause.Match(false, List.of(path), where), new Clause.Return(projection))));
  }
}
