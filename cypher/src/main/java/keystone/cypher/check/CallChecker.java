package keystone.cypher.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expression.Variable;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.Positions;
import keystone.cypher.ast.Procedure;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;
import keystone.cypher.type.StaticType;

/** Checks CALL of a subquery or a procedure, and adds what it returns to the scope. */
final class CallChecker {
  private final Checker checker;
  private final Positions positions;
  private final Scope scope;

  CallChecker(Checker checker, Scope scope) {
    this.checker = checker;
    this.positions = checker.positions;
    this.scope = scope;
  }

  Clause procedure(Clause.CallProcedure call) {
    Procedure procedure = call.procedure();
    if (procedure.access() == Procedure.Access.SCHEMA
        || procedure.access() == Procedure.Access.WRITE) {
      checker.noteWrite(call);
    } else if (procedure.access() == Procedure.Access.BATCHES) {
      checker.noteBatches(call);
    } else if (procedure.administers()) {
      checker.requireOutsideExpression(call);
    }
    ExpressionChecker expressions = checker.expressions(scope);
    List<Expression> arguments =
        call.arguments().stream().map(e -> expressions.check(e).expression()).toList();
    if (call.yields().isEmpty() && !procedure.columns().isEmpty()) {
      throw positions.invalid(
          call, "A procedure call inside a query must name its columns in YIELD");
    }
    for (Clause.Yield yielded : call.yields()) {
      if (!procedure.columns().contains(yielded.column())) {
        throw positions.invalid(
            yielded,
            "Unknown column `" + yielded.column() + "`: expected one of " + procedure.columns());
      }
      checker.declare(scope, yielded, yielded.variable(), StaticType.ANY);
    }
    return new Clause.CallProcedure(
        procedure, arguments, call.yields(), expressions.where(call.where()));
  }

  Clause subquery(Clause.CallSubquery call) {
    boolean leadingWith = call.importing() == Clause.Importing.LEADING_WITH;
    Set<String> imports =
        new TreeSet<>(
            call.importing() == Clause.Importing.EVERYTHING ? scope.allNames() : call.imports());
    Query query = call.query();
    if (leadingWith) {
      parts(query).forEach(part -> imports.addAll(importsOf(part)));
      query = imports.isEmpty() ? query : sealed(query);
    }
    checker.spend(imports.size());
    Scope imported =
        call.importing() == Clause.Importing.EVERYTHING ? scope.onlyBars().nested() : new Scope();
    for (String name : imports) {
      StaticType type = scope.find(name);
      if (type == null) {
        throw checker.undefined(call, name);
      }
      imported.put(name, type);
    }
    QueryChecker.Result result =
        checker.checkInCall(call, query, leadingWith ? imported : imported.nested());
    for (String column : result.query().columns()) {
      checker.declare(scope, call, column, result.typeOf(column));
    }
    return new Clause.CallSubquery(
        call.optional(),
        leadingWith ? Clause.Importing.LEADING_WITH : Clause.Importing.LISTED,
        List.copyOf(imports),
        result.query(),
        call.batching() == null ? null : batching(call, call.batching()));
  }

  private Clause.Batching batching(Clause call, Clause.Batching written) {
    if (written.status() != null) {
      checker.declare(scope, call, written.status(), StaticType.MAP);
    }
    return new Clause.Batching(
        constant(written.rows(), StaticType.INTEGER, "The size of a batch"),
        constant(written.retrySeconds(), StaticType.NUMBER, "The time for retries"),
        written.onError(),
        written.status());
  }

  private Expression constant(Expression written, StaticType type, String what) {
    if (Expressions.contains(written, Expression.Subquery.class::isInstance)) {
      throw positions.invalid(written, what + " cannot depend on the graph");
    }
    return checker.expressions(new Scope()).expect(written, type).expression();
  }

  /** The outer variables that a part's leading WITH names. */
  private List<String> importsOf(Query.Single part) {
    if (!(part.clauses().getFirst() instanceof Clause.With with)) {
      return List.of();
    }
    Projection p = with.projection();
    List<Expression> values = p.items().stream().map(Projection.Item::expression).toList();
    if (!p.star() && values.stream().noneMatch(e -> e instanceof Variable)) {
      return List.of();
    }
    if (!p.equals(Projection.of(p.star(), p.items()))
        || with.where() != null
        || !values.equals(p.names().stream().map(Variable::new).toList())) {
      throw positions.invalid(with, "An importing WITH can only list outer variables");
    }
    return p.star() ? scope.allNames() : p.names();
  }

  /** Starts each part that imports nothing with an empty WITH, to hide the other parts' imports. */
  private Query sealed(Query query) {
    if (!(query instanceof Query.Union union)) {
      return query;
    }
    List<Query.Single> parts = new ArrayList<>();
    for (Query.Single part : union.parts()) {
      List<Clause> clauses = new ArrayList<>(part.clauses());
      if (importsOf(part).isEmpty()) {
        clauses.addFirst(new Clause.With(Projection.of(List.of()), null));
      }
      parts.add(new Query.Single(clauses));
    }
    return positions.like(union, new Query.Union(union.all(), parts));
  }

  private static List<Query.Single> parts(Query query) {
    return query instanceof Query.Union union ? union.parts() : List.of((Query.Single) query);
  }
}
