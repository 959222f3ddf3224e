package keystone.cypher.parse;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import keystone.cypher.aggregate.AggregateFunction;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expression.Aggregate;
import keystone.cypher.ast.Expression.Case;
import keystone.cypher.ast.Expression.FunctionCall;
import keystone.cypher.ast.Expression.ListLiteral;
import keystone.cypher.ast.Expression.Literal;
import keystone.cypher.ast.Expression.MapLiteral;
import keystone.cypher.ast.Expression.Parameter;
import keystone.cypher.ast.Expression.Property;
import keystone.cypher.ast.Expression.Subquery;
import keystone.cypher.ast.Expression.SubqueryKind;
import keystone.cypher.ast.Expression.Unary;
import keystone.cypher.ast.Expression.Variable;
import keystone.cypher.ast.Expression.When;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.Procedure;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;
import keystone.cypher.ast.UnaryOperator;
import keystone.cypher.function.ScalarFunction;
import keystone.cypher.function.Signature;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CallClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.FunctionInvocationContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.FunctionNameContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ProcedureNameContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.TrimFunctionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.VariableContext;

/** Converts calls of functions and procedures, and finds what they name. */
final class CallConverter {
  /** Functions of Neo4j's that Keystone lacks. Any other unknown name is the caller's mistake. */
  private static final Pattern KNOWN_ELSEWHERE =
      Pattern.compile(
          "(?i)format|cosh|sinh|tanh|coth|file|linenumber|uuid|cardinality"
              + "|collect_list|duration_between|(local|zoned)_(date)?time|percentile_(cont|disc)"
              + "|stdev_(pop|samp)|vector_dimension_count"
              + "|(apoc|gds|vector|graph|db|coll|string|uuid)\\..*");

  /** Those to which Neo4j allows one more argument: a pattern for text, or a limit. */
  private static final Pattern LONGER_ELSEWHERE =
      Pattern.compile("(?i)date|(local)?(date)?time|duration|replace");

  private static final int MAX_LAZY_FALLBACKS = 8;

  private final Conversion conversion;

  CallConverter(Conversion conversion) {
    this.conversion = conversion;
  }

  Expression function(FunctionInvocationContext context) {
    FunctionNameContext written = context.functionName();
    String name = conversion.qualifiedName(written.namespace(), written.symbolicNameString());
    List<Expression> arguments =
        context.functionArgument().stream()
            .map(argument -> conversion.expression(argument.expression()))
            .toList();
    boolean distinct = context.DISTINCT() != null;
    AggregateFunction aggregate = AggregateFunction.named(name);
    if (aggregate != null) {
      checkCount(context, aggregate.signature(), arguments.size());
      return new Aggregate(aggregate, distinct, arguments);
    }
    if (name.equalsIgnoreCase("gds.util.asNode") && arguments.size() == 1) {
      return arguments.getFirst() instanceof Expression.Variable(String id)
          ? vertexWithId(id)
          : conversion.naming(
              arguments.getFirst(),
              own -> OperatorConverter.let(own, arguments.getFirst(), vertexWithId(own)));
    }
    if (name.equalsIgnoreCase("gds.util.asNodes") && arguments.size() == 1) {
      String id = conversion.hiddenName("gds.util.asNodes");
      return new Expression.ListComprehension(id, arguments.getFirst(), null, vertexWithId(id));
    }
    if (name.equalsIgnoreCase("exists")) {
      if (arguments.size() == 1 && conversion.barePatterns.contains(arguments.getFirst())) {
        return new Subquery(SubqueryKind.EXISTS, ((Subquery) arguments.getFirst()).query());
      }
      throw conversion.invalid(
          context, "exists(...) takes a pattern. For a property, use `x.property IS NOT NULL`");
    }
    ScalarFunction function = ScalarFunction.named(name);
    if (function == null) {
      throw KNOWN_ELSEWHERE.matcher(name).matches()
          ? conversion.unsupported(context, "The function " + name + "()")
          : conversion.invalid(context, "Unknown function '" + name + "'");
    }
    if (distinct) {
      throw conversion.invalid(context, "Invalid use of DISTINCT with function '" + name + "'");
    }
    if (arguments.size() == function.signature().maxArguments() + 1
        && LONGER_ELSEWHERE.matcher(name).matches()) {
      throw conversion.unsupported(
          context, "The function %s() with %d arguments".formatted(name, arguments.size()));
    }
    checkCount(context, function.signature(), arguments.size());
    return function == ScalarFunction.COALESCE
        ? coalesce(arguments)
        : new FunctionCall(function, arguments);
  }

  static Expression normalized(Expression text, @Nullable ParseTree form) {
    String name = form == null ? "NFC" : form.getText().toUpperCase(Locale.ROOT);
    return new FunctionCall(ScalarFunction.NORMALIZE, List.of(text, new Expression.Literal(name)));
  }

  /** A fallback that could fail or be costly is put in a CASE, so that it runs only if needed. */
  private Expression coalesce(List<Expression> arguments) {
    List<Expression> fallbacks = arguments.subList(1, arguments.size());
    if (fallbacks.stream().allMatch(CallConverter::isPlain)
        || fallbacks.stream().anyMatch(Expressions::hasAggregate)
        || fallbacks.size() > MAX_LAZY_FALLBACKS) {
      return new FunctionCall(ScalarFunction.COALESCE, arguments);
    }
    Expression otherwise = fallbacks.size() == 1 ? fallbacks.getFirst() : coalesce(fallbacks);
    return new OperatorConverter(conversion)
        .shared(
            arguments.getFirst(),
            first ->
                new Case(
                    List.of(new When(new Unary(UnaryOperator.IS_NOT_NULL, first), first)),
                    otherwise));
  }

  private static boolean isPlain(Expression e) {
    return switch (e) {
      case Literal _, Parameter _, Variable _ -> true;
      case Property _, ListLiteral _, MapLiteral _ ->
          Expressions.children(e).stream().allMatch(CallConverter::isPlain);
      default -> false;
    };
  }

  /** {@code head(COLLECT { MATCH (n) WHERE id(n) = variable RETURN n })}. */
  private Expression vertexWithId(String variable) {
    String node = conversion.hiddenName("gds.util.asNode");
    PathPattern any =
        new PathPattern(
            null,
            PathPattern.Selector.ALL,
            List.of(new PathPattern.Node(node, null, null)),
            List.of());
    Expression id =
        new Expression.FunctionCall(ScalarFunction.ID, List.of(new Expression.Variable(node)));
    Clause match =
        new Clause.Match(
            false,
            List.of(any),
            new Expression.Binary(BinaryOperator.EQUAL, id, new Expression.Variable(variable)));
    Query found = new Query.Single(List.of(match, new Clause.Return(Projection.of(List.of(node)))));
    Expression vertex =
        new Expression.FunctionCall(
            ScalarFunction.HEAD,
            List.of(new Expression.Subquery(Expression.SubqueryKind.COLLECT, found)));
    return new Expression.FunctionCall(ScalarFunction.AS_NODE, List.of(vertex));
  }

  private void checkCount(ParseTree call, Signature signature, int count) {
    if (count < signature.minArguments() || count > signature.maxArguments()) {
      String problem = count < signature.minArguments() ? "Insufficient" : "Too many";
      throw conversion.invalid(
          call, problem + " parameters for function '" + signature.name() + "'");
    }
  }

  /** {@code trim([LEADING | TRAILING | BOTH] [characters] FROM text)}. */
  Expression trim(TrimFunctionContext context) {
    ScalarFunction function =
        context.LEADING() != null
            ? ScalarFunction.LTRIM
            : context.TRAILING() != null ? ScalarFunction.RTRIM : ScalarFunction.TRIM;
    return new FunctionCall(
        function, context.expression().reversed().stream().map(conversion::expression).toList());
  }

  Clause procedure(CallClauseContext context) {

    ProcedureNameContext written = context.procedureName();
    String name = conversion.qualifiedName(written.namespace(), written.symbolicNameString());
    Clause write = new ApocWrites(conversion, context).convert(name);
    if (write != null) {
      return write;
    }
    Procedure procedure = conversion.procedure(written, name);
    List<Expression> arguments =
        context.procedureArgument().stream()
            .map(argument -> conversion.expression(argument.expression()))
            .toList();
    if (!procedure.takes(arguments.size())) {
      throw conversion.invalid(context, "Wrong number of arguments for procedure " + name);
    }
    List<Clause.Yield> yields = yields(context, procedure);
    Clause call =
        new Clause.CallProcedure(
            procedure, arguments, yields, conversion.clauses().where(context.whereClause()));
    if (context.OPTIONAL() == null || yields.isEmpty()) {
      return call;
    }
    Clause result =
        new Clause.Return(Projection.of(yields.stream().map(Clause.Yield::variable).toList()));
    return new Clause.CallSubquery(
        true,
        Clause.Importing.EVERYTHING,
        List.of(),
        new Query.Single(List.of(conversion.at(context, call), result)),
        null);
  }

  private List<Clause.Yield> yields(CallClauseContext context, Procedure procedure) {
    return context.procedureResultItem().isEmpty() && isOptionalAndAlone(context)
        ? Clause.Yield.all(procedure)
        : context.procedureResultItem().stream().map(item -> yielded(item.variable())).toList();
  }

  /** Whether it is an OPTIONAL CALL and the whole statement, which then returns what it yields. */
  static boolean isOptionalAndAlone(CallClauseContext call) {
    ParserRuleContext query = call.getParent().getParent();
    return call.OPTIONAL() != null
        && !UseClauses.isNested(query)
        && UseClauses.without(query.getRuleContexts(ClauseContext.class)).size() == 1;
  }

  Clause.Yield yielded(List<VariableContext> columnAndAlias) {
    return conversion.at(
        columnAndAlias.getFirst(),
        new Clause.Yield(
            conversion.name(columnAndAlias.getFirst()), conversion.name(columnAndAlias.getLast())));
  }
}
