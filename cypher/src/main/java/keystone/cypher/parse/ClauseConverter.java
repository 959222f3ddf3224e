package keystone.cypher.parse;

import java.util.ArrayList;
import java.util.List;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expression.MapProjection;
import keystone.cypher.ast.Expression.Variable;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CallClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ComposableCommandClausesContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.FilterClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.FinishClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ForeachClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LetClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LetItemContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LimitContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MatchClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.MatchModeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.OrderByContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.OrderBySkipLimitClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PatternListContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.QueryWithLocalDefinitionsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RegularQueryContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ReturnBodyContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ReturnClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ReturnItemContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ReturnItemsContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SingleQueryContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SkipContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SubqueryClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SubqueryScopeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.UnionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.UnwindClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.WhereClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.WithClauseContext;

/** Converts queries and their clauses. */
final class ClauseConverter {
  private final Conversion conversion;

  ClauseConverter(Conversion conversion) {
    this.conversion = conversion;
  }

  Query query(QueryWithLocalDefinitionsContext context) {
    conversion.refuse(context.localDefinition(0));
    if (context.nextStatement().NEXT(0) != null) {
      throw conversion.unsupported(context.nextStatement().NEXT(0), "NEXT");
    }
    RegularQueryContext regular = context.nextStatement().regularQuery(0);
    conversion.refuse(regular.when());
    UnionContext union = regular.union();
    List<Query.Single> parts = union.singleQuery().stream().map(this::single).toList();
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    int alls = union.ALL().size();
    if (alls != 0 && alls != parts.size() - 1) {
      throw conversion.invalid(union.UNION(1), "Invalid combination of UNION and UNION ALL");
    }
    return conversion.at(union.UNION(0), new Query.Union(alls > 0, parts));
  }

  private Query.Single single(SingleQueryContext context) {
    if (context.LCURLY() != null) {
      throw conversion.unsupported(context, "A query in braces");
    }
    return conversion.at(
        context, new Query.Single(clauses(new UseClauses(conversion).dropFrom(context))));
  }

  private List<Clause> clauses(List<ClauseContext> contexts) {
    List<Clause> clauses = new ArrayList<>();
    int firstOfCommands = 0;
    for (int i = 0; i < contexts.size(); i++) {
      ParseTree rule = contexts.get(i).getChild(0);
      boolean last = i == contexts.size() - 1;
      boolean followsCommand =
          i > 0 && contexts.get(i - 1).getChild(0) instanceof ComposableCommandClausesContext;
      if (!followsCommand) {
        firstOfCommands = clauses.size();
      }
      conversion.step(rule);
      switch (rule) {
        case ComposableCommandClausesContext show ->
            new ShowConverter(conversion)
                .show(show, last)
                .forEach(clause -> clauses.add(conversion.at(rule, clause)));
        case ReturnClauseContext result when followsCommand ->
            clauses.add(
                conversion.at(
                    rule,
                    new ShowConverter(conversion)
                        .returnAfter(clauses.subList(firstOfCommands, clauses.size()), result)));
        case CallClauseContext call when CallConverter.isOptionalAndAlone(call) -> {
          clauses.add(conversion.at(rule, clause(rule)));
          if (clauses.getLast() instanceof Clause.CallSubquery optional) {
            clauses.add(new Clause.Return(Projection.of(optional.query().columns())));
          }
        }
        case FinishClauseContext _ when !last ->
            throw conversion.invalid(rule, "FINISH can only be used at the end of the query");
        case FinishClauseContext _ ->
            clauses.add(conversion.at(rule, new Clause.Return(Projection.of(false, List.of()))));
        default -> clauses.add(conversion.at(rule, clause(rule)));
      }
    }
    return List.copyOf(clauses);
  }

  Clause clause(ParseTree rule) {
    return switch (rule) {
      case MatchClauseContext match -> {
        conversion.refuse(match.searchClause());
        // Hints are dropped: they cannot change a result.
        yield match(match, match.OPTIONAL() != null);
      }
      case UnwindClauseContext unwind ->
          new Clause.Unwind(
              conversion.expression(unwind.expression()), conversion.name(unwind.variable()));
      case WithClauseContext with ->
          new Clause.With(projection(with.returnBody()), where(with.whereClause()));
      case ReturnClauseContext result -> new Clause.Return(projection(result.returnBody()));
      case FilterClauseContext filter ->
          new Clause.With(
              Projection.of(true, List.of()), conversion.expression(filter.expression()));
      case LetClauseContext let ->
          new Clause.With(
              Projection.of(true, let.letItem().stream().map(this::let).toList()), null);
      case OrderBySkipLimitClauseContext order ->
          new Clause.With(projection(order, false, true, List.of()), null);
      case CallClauseContext call -> new CallConverter(conversion).procedure(call);
      case SubqueryClauseContext call -> subquery(call);
      case ForeachClauseContext each ->
          new Clause.Foreach(
              conversion.name(each.variable()),
              conversion.expression(each.expression()),
              clauses(each.clause()));
      default -> new WriteConverter(conversion).convert(rule);
    };
  }

  /** A MATCH from any rule that holds a list of patterns, and perhaps a WHERE. */
  Clause match(ParserRuleContext context, boolean optional) {
    MatchModeContext mode = context.getRuleContext(MatchModeContext.class, 0);
    if (mode != null && mode.REPEATABLE() != null) {
      throw conversion.unsupported(mode, "REPEATABLE ELEMENTS");
    }
    PatternConverter patterns = new PatternConverter(conversion, true);
    List<PathPattern> paths =
        patterns.patterns(context.getRuleContext(PatternListContext.class, 0));
    Expression where = where(context.getRuleContext(WhereClauseContext.class, 0));
    return new Clause.Match(optional, paths, patterns.where(where));
  }

  private Clause subquery(SubqueryClauseContext context) {
    SubqueryScopeContext scope = context.subqueryScope();
    Clause.Importing importing =
        scope == null
            ? Clause.Importing.LEADING_WITH
            : scope.TIMES() != null ? Clause.Importing.EVERYTHING : Clause.Importing.LISTED;
    return new Clause.CallSubquery(
        context.OPTIONAL() != null,
        importing,
        scope == null ? List.of() : scope.variable().stream().map(conversion::name).toList(),
        query(context.queryWithLocalDefinitions()),
        context.subqueryInTransactionsParameters() == null
            ? null
            : new BatchingConverter(conversion)
                .convert(context.subqueryInTransactionsParameters()));
  }

  private Projection projection(ReturnBodyContext context) {
    conversion.refuse(context.groupBy());
    ReturnItemsContext items = context.returnItems();
    return projection(
        context,
        context.DISTINCT() != null,
        items.TIMES() != null,
        items.returnItem().stream().map(this::item).toList());
  }

  private Projection projection(
      ParserRuleContext context, boolean distinct, boolean star, List<Projection.Item> items) {
    SkipContext skip = context.getRuleContext(SkipContext.class, 0);
    LimitContext limit = context.getRuleContext(LimitContext.class, 0);
    return conversion.at(
        context,
        new Projection(
            distinct,
            star,
            items,
            orderBy(context.getRuleContext(OrderByContext.class, 0)),
            skip == null ? null : conversion.expression(skip.expression()),
            limit == null ? null : conversion.expression(limit.expression())));
  }

  private Projection.Item item(ReturnItemContext context) {
    Expression expression = conversion.expression(context.expression());
    String name;
    if (context.variable() != null) {
      name = conversion.name(context.variable());
    } else if (expression instanceof Variable variable) {
      name = variable.name();
    } else if (expression instanceof MapProjection(Variable subject, _, _)) {
      name = subject.name();
    } else {
      name = conversion.source(context.expression());
    }
    boolean aliased = context.variable() != null || expression instanceof MapProjection;
    return conversion.at(context, new Projection.Item(expression, name, aliased));
  }

  private Projection.Item let(LetItemContext context) {
    Expression value = conversion.expression(context.expression());
    if (Expressions.hasAggregate(value)) {
      throw conversion.invalid(context, "Invalid use of an aggregating function in LET");
    }
    return conversion.at(
        context, new Projection.Item(value, conversion.name(context.variable()), true));
  }

  List<Projection.SortKey> orderBy(@Nullable OrderByContext context) {
    if (context == null) {
      return List.of();
    }
    return context.orderItem().stream()
        .map(key ->
            new Projection.SortKey(
                conversion.expression(key.expression()), key.descToken() != null))
        .toList();
  }

  @Nullable Expression where(@Nullable WhereClauseContext context) {
    return context == null ? null : conversion.expression(context.expression());
  }
}
