package keystone.cypher.parse;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expression.Literal;
import keystone.cypher.ast.Procedure;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ComposableCommandClausesContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ReturnClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShowCommandYieldContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShowConstraintCommandContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShowDatabaseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShowFunctionsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShowIndexCommandContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShowProceduresContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShowSettingsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShowTransactionsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.StringsOrExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.TerminateTransactionsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.WhereClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.YieldClauseContext;

/** Converts SHOW and TERMINATE into calls of the procedures that do their work. */
final class ShowConverter {
  /** Long columns, which a SHOW without a YIELD leaves out. */
  private static final Set<String> ONLY_IF_YIELDED =
      Set.of("createStatement", "parameters", "resourceInformation");

  private final Conversion conversion;

  ShowConverter(Conversion conversion) {
    this.conversion = conversion;
  }

  /** SHOW or TERMINATE: a call, a WITH for its options, and a RETURN if it is last. */
  List<Clause> show(ComposableCommandClausesContext context, boolean last) {
    if (context.terminateCommand() != null) {
      TerminateTransactionsContext terminate = context.terminateCommand().terminateTransactions();
      return show(
          conversion.procedure(context, "keystone.terminateTransactions"),
          ids(terminate.stringsOrExpression()),
          terminate.showCommandYieldWhere(),
          last);
    }
    ParseTree command = context.composableShowCommandClauses().getChild(1);
    return switch (command) {
      case ShowIndexCommandContext indexes ->
          show(
              conversion.procedure(context, "keystone.indexes"),
              indexes.showIndexType() == null || indexes.showIndexType().ALL() != null
                  ? List.of()
                  : List.of(new Literal(indexes.showIndexType().getText())),
              indexes.showIndexesEnd().showCommandYieldWhere(),
              last);
      case ShowConstraintCommandContext constraints ->
          show(
              conversion.procedure(context, "keystone.constraints"),
              kindOf(constraints),
              constraints
                  .getRuleContext(Cypher25Parser.ShowConstraintsEndContext.class, 0)
                  .showCommandYieldWhere(),
              last);
      case ShowTransactionsContext transactions ->
          show(
              conversion.procedure(context, "keystone.transactions"),
              ids(transactions.namesAndClauses().stringsOrExpression()),
              transactions.namesAndClauses().showCommandYieldWhere(),
              last);
      case ShowSettingsContext settings ->
          show(
              conversion.procedure(context, "keystone.settings"),
              List.of(),
              settings.namesAndClauses().showCommandYieldWhere(),
              last);
      case ShowProceduresContext procedures ->
          show(
              conversion.procedure(context, "keystone.procedures"),
              List.of(),
              procedures.showCommandYieldWhere(),
              last);
      case ShowFunctionsContext functions
          when functions.showFunctionsType() == null
              || functions.showFunctionsType().USER() == null ->
          show(
              conversion.procedure(context, "keystone.functions"),
              List.of(),
              functions.showCommandYieldWhere(),
              last);
      case ShowDatabaseContext databases when databases.symbolicAliasNameOrParameter() == null ->
          show(
              conversion.procedure(context, "keystone.databases"),
              List.of(),
              databases.showCommandYieldWhere(),
              last);

      default -> throw conversion.unsupported(command);
    };
  }

  /** A SHOW that the grammar has among the commands, and so is a whole query. */
  Query whole(
      Procedure procedure, List<Expression> arguments, @Nullable ShowCommandYieldContext options) {
    ReturnClauseContext result = options == null ? null : options.returnClause();
    List<Clause> steps = show(procedure, arguments, options, result == null);
    if (result != null) {
      steps.add(returnAfter(steps, result));
    }
    return new Query.Single(List.copyOf(steps));
  }

  /** The RETURN that follows the steps of commands. Its star keeps the order of their YIELDs. */
  Clause returnAfter(List<Clause> steps, ReturnClauseContext context) {
    Clause result = conversion.clauses().clause(context);
    if (!(result instanceof Clause.Return(Projection body) && body.star())) {
      return result;
    }
    List<String> starred = new ArrayList<>();
    for (Clause step : steps) {
      if (step instanceof Clause.With yielded) {
        starred.addAll(yielded.projection().names());
      }
    }
    starred.removeAll(body.names());
    List<Projection.Item> items = new ArrayList<>(Projection.of(starred).items());
    items.addAll(body.items());
    // The star stays, for any other variable in scope.
    return new Clause.Return(
        conversion.at(
            context.returnBody(),
            new Projection(
                body.distinct(),
                true,
                List.copyOf(items),
                body.orderBy(),
                body.skip(),
                body.limit())));
  }

  /** The entity type and the kind that the words before CONSTRAINTS name, each empty for any. */
  private static List<Expression> kindOf(ShowConstraintCommandContext command) {
    String words =
        IntStream.range(0, command.getChildCount() - 1)
            .mapToObj(at -> command.getChild(at).getText())
            .collect(joining())
            .toUpperCase(Locale.ROOT);
    return Stream.of(List.of("NODE", "REL"), List.of("UNIQUE", "KEY", "EXIST", "TYPE"))
        .<Expression>map(
            choices -> new Literal(choices.stream().filter(words::contains).findAny().orElse("")))
        .toList();
  }

  /** The transaction ids that a command names, as its procedure's arguments. */
  private List<Expression> ids(@Nullable StringsOrExpressionContext ids) {
    if (ids == null) {
      return List.of();
    }
    if (ids.expression() != null) {
      return List.of(conversion.expression(ids.expression()));
    }
    return List.of(
        new Expression.ListLiteral(
            ids.stringList().stringLiteral().stream()
                .<Expression>map(id -> new Literal(Literals.string(id)))
                .toList()));
  }

  private List<Clause> show(
      Procedure procedure,
      List<Expression> arguments,
      @Nullable ParserRuleContext options,
      boolean last) {
    YieldClauseContext yield =
        options == null ? null : options.getRuleContext(YieldClauseContext.class, 0);
    List<Clause.Yield> yields =
        yield == null || yield.TIMES() != null
            ? Clause.Yield.all(procedure).stream()
                .filter(each -> yield != null || !ONLY_IF_YIELDED.contains(each.column()))
                .toList()
            : yield.yieldItem().stream()
                .map(item -> new CallConverter(conversion).yielded(item.variable()))
                .toList();
    ClauseConverter clauses = conversion.clauses();
    List<Clause> steps = new ArrayList<>();
    steps.add(
        new Clause.CallProcedure(
            procedure,
            arguments,
            yields,
            options == null
                ? null
                : clauses.where(options.getRuleContext(WhereClauseContext.class, 0))));
    if (yield != null) {
      Projection projection =
          new Projection(
              false,
              true,
              variables(yields).items(),
              clauses.orderBy(yield.orderBy()).stream()
                  .map(key ->
                      new Projection.SortKey(
                          withColumnNames(key.expression(), yields), key.descending()))
                  .toList(),
              count(yield.yieldSkip()),
              count(yield.yieldLimit()));
      Expression where = clauses.where(yield.whereClause());
      steps.add(new Clause.With(projection, where == null ? null : withColumnNames(where, yields)));
    }
    if (last) {
      steps.add(new Clause.Return(variables(yields)));
    }
    return steps;
  }

  private static Projection variables(List<Clause.Yield> yields) {
    return Projection.of(yields.stream().map(Clause.Yield::variable).toList());
  }

  /**
   * A YIELD's ORDER BY and WHERE see a renamed column under its own name too. There, and only
   * there, that name hides a variable of an earlier clause.
   */
  private static Expression withColumnNames(Expression expression, List<Clause.Yield> yields) {
    Set<String> visible = new HashSet<>(variables(yields).names());
    Expression result = expression;
    for (Clause.Yield item : yields) {
      if (visible.add(item.column())) {
        result =
            OperatorConverter.let(item.column(), new Expression.Variable(item.variable()), result);
      }
    }
    return result;
  }

  private @Nullable Expression count(@Nullable ParseTree skipOrLimit) {
    if (skipOrLimit == null) {
      return null;
    }
    ParseTree number = skipOrLimit.getChild(1);
    return conversion.at(number, new Literal((long) Literals.bound(conversion, number)));
  }
}
