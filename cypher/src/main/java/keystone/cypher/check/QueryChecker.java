package keystone.cypher.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Positions;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;
import keystone.cypher.type.StaticType;

/** Checks a query's clauses in turn, carrying the scope from each to the next. */
final class QueryChecker {

  /** Where a query stands, which decides how it may end. */
  enum Place {
    STATEMENT,
    CALL,
    EXPRESSION
  }

  /** A query in its checked form, and the types of its columns. */
  record Result(Query query, Scope columns) {
    StaticType typeOf(String column) {
      return Objects.requireNonNull(columns.find(column));
    }
  }

  private final Checker checker;
  private final Positions positions;
  private final Place place;

  QueryChecker(Checker checker, Place place) {
    this.checker = checker;
    this.positions = checker.positions;
    this.place = place;
  }

  Result check(Query query, Scope start) {
    return switch (query) {
      case Query.Single single -> single(single, start);
      case Query.Union union -> union(union, start);
    };
  }

  private Result union(Query.Union union, Scope start) {
    List<Result> results = union.parts().stream().map(part -> single(part, start)).toList();
    List<String> columns = results.getFirst().query().columns();
    List<Query.Single> parts = new ArrayList<>();
    for (Result result : results) {
      if (!Set.copyOf(result.query().columns()).equals(Set.copyOf(columns))) {
        throw positions.invalid(
            union, "All sub queries in a UNION must have the same return column names");
      }
      parts.add(inOrder((Query.Single) result.query(), columns));
    }
    Scope types = new Scope();
    for (String column : columns) {
      types.put(
          column, results.stream().map(r -> r.typeOf(column)).reduce(StaticType::or).orElseThrow());
    }
    return new Result(positions.like(union, new Query.Union(union.all(), parts)), types);
  }

  private static Query.Single inOrder(Query.Single part, List<String> columns) {
    if (part.columns().equals(columns)) {
      return part;
    }
    List<Clause> clauses = new ArrayList<>(part.clauses());
    Projection p = ((Clause.Return) clauses.removeLast()).projection();
    List<Projection.Item> items =
        p.items().stream().sorted(Comparator.comparingInt(i -> columns.indexOf(i.name()))).toList();
    clauses.add(
        new Clause.Return(
            new Projection(p.distinct(), false, items, p.orderBy(), p.skip(), p.limit())));
    return new Query.Single(List.copyOf(clauses));
  }

  private Result single(Query.Single query, Scope start) {
    List<Clause> clauses = withImplicitReturn(query.clauses());
    List<Clause> checked = new ArrayList<>();
    checker.spend(start.size());
    Scope scope = start.copy();
    for (Clause clause : clauses) {
      if (!checked.isEmpty() && checked.getLast() instanceof Clause.Return misplaced) {
        throw positions.invalid(misplaced, "RETURN can only be used at the end of the query");
      }
      Clause result;
      if (clause instanceof Clause.With with) {
        ProjectionChecker projection = new ProjectionChecker(checker, with.projection(), scope);
        result = new Clause.With(projection.check(true), projection.where(with.where()));
        scope = projection.scopeAfter();
      } else if (clause instanceof Clause.Return(Projection body)) {
        ProjectionChecker projection = new ProjectionChecker(checker, body, scope);
        result = new Clause.Return(projection.check(place == Place.CALL));
        if (body.star() && scope.allNames().isEmpty() && place != Place.EXPRESSION) {
          throw positions.invalid(clause, "RETURN * is not allowed when no variable is in scope");
        }
        scope = projection.scopeAfter();
      } else {
        result = extend(clause, scope);
      }
      checked.add(positions.like(clause, result));
    }
    checkEnding(checked.getLast());
    if (checked.getLast() instanceof Clause.Return(Projection body) && body.items().isEmpty()) {
      checked.removeLast();
      if (clauses.getLast() instanceof Clause.Return(Projection written) && written.star()) {
        checked.add(new Clause.With(body, null));
      }
    }
    return new Result(positions.like(query, new Query.Single(List.copyOf(checked))), scope);
  }

  /** A procedure call that is the whole statement returns what it yields, or else every column. */
  private List<Clause> withImplicitReturn(List<Clause> clauses) {
    if (place != Place.STATEMENT
        || clauses.size() > 1
        || !(clauses.getFirst() instanceof Clause.CallProcedure call)
        || call.procedure().columns().isEmpty()) {
      return clauses;
    }
    List<Clause.Yield> yields =
        call.yields().isEmpty() ? Clause.Yield.all(call.procedure()) : call.yields();
    Clause yielding =
        new Clause.CallProcedure(call.procedure(), call.arguments(), yields, call.where());
    return List.of(
        positions.like(call, yielding),
        new Clause.Return(Projection.of(yields.stream().map(Clause.Yield::variable).toList())));
  }

  private void checkEnding(Clause last) {
    boolean dangling =
        switch (last) {
          case Clause.Match _, Clause.Unwind _, Clause.With _ -> true;
          case Clause.CallSubquery call ->
              !call.query().columns().isEmpty()
                  || (call.batching() != null && call.batching().status() != null);
          case Clause.CallProcedure call -> !call.yields().isEmpty();
          default -> false;
        };
    if (dangling && place != Place.EXPRESSION) {
      throw positions.invalid(
          last,
          "Query cannot conclude with this clause: it must end in RETURN, FINISH or an update");
    }
  }

  /** Checks a clause that keeps the scope, and may add to it. */
  private Clause extend(Clause clause, Scope scope) {
    return switch (clause) {
      case Clause.Match match -> new PatternChecker(checker, scope).check(match);
      case Clause.Unwind(var list, var variable) -> {
        Typed source = checker.expressions(scope).check(list);
        checker.declare(scope, clause, variable, source.type().element());
        yield new Clause.Unwind(source.expression(), variable);
      }
      case Clause.CallSubquery call -> new CallChecker(checker, scope).subquery(call);
      case Clause.CallProcedure call -> new CallChecker(checker, scope).procedure(call);
      default -> new WriteChecker(checker, scope).check(clause);
    };
  }
}
