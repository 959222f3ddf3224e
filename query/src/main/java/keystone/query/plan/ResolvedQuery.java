package keystone.query.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keystone.cypher.ast.Assignment;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;
import org.jspecify.annotations.Nullable;

/**
 * A checked query in which no two variables have one name. The planner takes no other, so whatever
 * it learns of a name holds in the whole statement, and no variable hides or captures another.
 *
 * <p>A variable keeps its name where a projection or an import only passes it on. Each column of a
 * union is one variable, which every part defines. A variable of a quantified pattern has one name
 * inside it and outside.
 */
public final class ResolvedQuery {
  private final Map<String, Integer> declarations = new HashMap<>();
  private final Query query;

  /** The query's columns may be renamed too. They keep their order. */
  public ResolvedQuery(Query checked) {
    query = query(checked, new Visible(null), new HashMap<>());
  }

  Query query() {
    return query;
  }

  /** The variables in scope, from their written names to their new ones. */
  private static final class Visible {
    private final Map<String, String> own = new HashMap<>();
    // Those of an enclosing query or expression, which no WITH drops.
    private final @Nullable Visible outer;

    Visible(@Nullable Visible outer) {
      this.outer = outer;
    }

    Visible copy() {
      Visible copy = new Visible(outer);
      copy.own.putAll(own);
      return copy;
    }

    @Nullable String find(String name) {
      String found = own.get(name);
      return found != null || outer == null ? found : outer.find(name);
    }

    String get(String name) {
      return Objects.requireNonNull(find(name), name);
    }
  }

  private String fresh(String name) {
    return Text.numbered(name, declarations.merge(name, 1, Integer::sum));
  }

  private String declare(String name, Visible scope) {
    String unique = fresh(name);
    scope.own.put(name, unique);
    return unique;
  }

  /** Leaves the new names of its columns in a map that was empty. */
  private Query query(Query written, Visible start, Map<String, String> columns) {
    return switch (written) {
      case Query.Single single -> single(single, start, columns);
      case Query.Union(boolean all, var parts) -> {
        written.columns().forEach(column -> columns.put(column, fresh(column)));
        yield new Query.Union(
            all, parts.stream().map(part -> single(part, start, columns)).toList());
      }
    };
  }

  private Query.Single single(Query.Single single, Visible start, Map<String, String> columns) {
    Visible scope = start.copy();
    List<Clause> clauses = new ArrayList<>();
    for (Clause clause : single.clauses()) {
      clauses.add(clause(clause, scope, columns));
    }
    return new Query.Single(List.copyOf(clauses));
  }

  /** Leaves the scope as it is after the clause. */
  private Clause clause(Clause clause, Visible scope, Map<String, String> columns) {
    return switch (clause) {
      case Clause.Match(boolean optional, var patterns, var where) ->
          new Clause.Match(optional, patterns(patterns, scope), optional(where, scope));
      case Clause.Unwind(var list, String name) ->
          new Clause.Unwind(expression(list, scope), declare(name, scope));
      case Clause.With with -> project(with, scope, new HashMap<>());
      case Clause.Return(var projection) ->
          new Clause.Return(
              project(new Clause.With(projection, null), scope, columns).projection());
      case Clause.Create(var patterns) -> new Clause.Create(patterns(patterns, scope));
      case Clause.Merge(var pattern, var onCreate, var onMatch) ->
          new Clause.Merge(
              patterns(List.of(pattern), scope).getFirst(),
              assignments(onCreate, scope),
              assignments(onMatch, scope));
      case Clause.Update(var assignments) -> new Clause.Update(assignments(assignments, scope));
      case Clause.Delete(boolean detach, var targets) ->
          new Clause.Delete(detach, expressions(targets, scope));
      case Clause.Foreach(String name, var list, var body) -> {
        Visible inner = new Visible(scope);
        yield new Clause.Foreach(
            declare(name, inner),
            expression(list, scope),
            single(new Query.Single(body), inner, new HashMap<>()).clauses());
      }
      case Clause.CallSubquery call -> call(call, scope);
      case Clause.CallProcedure(var procedure, var arguments, var yields, var where) ->
          new Clause.CallProcedure(
              procedure,
              expressions(arguments, scope),
              yields.stream()
                  .map(each -> new Clause.Yield(each.column(), declare(each.variable(), scope)))
                  .toList(),
              optional(where, scope));
    };
  }

  /** Takes the items' new names as far as a union has fixed them, and adds the others. */
  private Clause.With project(Clause.With with, Visible scope, Map<String, String> names) {
    Projection written = with.projection();
    List<Projection.Item> items = new ArrayList<>();
    for (Projection.Item item : written.items()) {
      Expression value = expression(item.expression(), scope);
      boolean passesOn = item.expression().equals(new Expression.Variable(item.name()));
      String name = names.computeIfAbsent(item.name(), passesOn ? scope::get : this::fresh);
      items.add(new Projection.Item(value, name, item.aliased()));
    }
    if (written.distinct() || written.aggregates()) {
      scope.own.clear();
    }
    scope.own.putAll(names);
    Projection projection =
        new Projection(
            written.distinct(),
            written.star(),
            List.copyOf(items),
            written.orderBy().stream()
                .map(key ->
                    new Projection.SortKey(expression(key.expression(), scope), key.descending()))
                .toList(),
            optional(written.skip(), scope),
            optional(written.limit(), scope));
    Expression where = optional(with.where(), scope);
    scope.own.keySet().retainAll(names.keySet());
    return new Clause.With(projection, where);
  }

  private Clause call(Clause.CallSubquery call, Visible scope) {
    Visible imported = new Visible(null);
    call.imports().forEach(name -> imported.own.put(name, scope.get(name)));
    Map<String, String> columns = new HashMap<>();
    boolean lasting = call.importing() != Clause.Importing.LEADING_WITH;
    Query body = query(call.query(), lasting ? new Visible(imported) : imported, columns);
    scope.own.putAll(columns);
    Clause.Batching batching = call.batching();
    return new Clause.CallSubquery(
        call.optional(),
        call.importing(),
        call.imports().stream().map(imported::get).toList(),
        body,
        batching == null
            ? null
            : new Clause.Batching(
                expression(batching.rows(), scope),
                expression(batching.retrySeconds(), scope),
                batching.onError(),
                batching.status() == null ? null : declare(batching.status(), scope)));
  }

  /** The expressions in a clause's patterns see all that the clause binds. */
  private List<PathPattern> patterns(List<PathPattern> patterns, Visible scope) {
    patterns.forEach(pattern -> declareNew(pattern, scope));
    return patterns.stream().map(pattern -> pattern(pattern, scope)).toList();
  }

  private void declareNew(PathPattern pattern, Visible scope) {
    declareIfNew(pattern.variable(), scope);
    pattern.nodes().forEach(node -> declareIfNew(node.variable(), scope));
    for (PathPattern.Link link : pattern.links()) {
      switch (link) {
        case PathPattern.Relationship edge -> declareIfNew(edge.variable(), scope);
        case PathPattern.Group group -> declareNew(group.body(), scope);
      }
    }
  }

  private void declareIfNew(@Nullable String name, Visible scope) {
    if (name != null && scope.find(name) == null) {
      declare(name, scope);
    }
  }

  private PathPattern pattern(PathPattern pattern, Visible scope) {
    PathPattern.Selector selector = pattern.selector();
    return new PathPattern(
        name(pattern.variable(), scope),
        new PathPattern.Selector(
            selector.form(),
            selector.count(),
            selector.groups(),
            optional(selector.where(), scope)),
        pattern.nodes().stream()
            .map(node ->
                new PathPattern.Node(
                    name(node.variable(), scope),
                    labels(node.labels(), scope),
                    optional(node.properties(), scope)))
            .toList(),
        pattern.links().stream().map(link -> link(link, scope)).toList());
  }

  private PathPattern.Link link(PathPattern.Link link, Visible scope) {
    return switch (link) {
      case PathPattern.Relationship(var name, var types, var properties, var arrow, var repeat) ->
          new PathPattern.Relationship(
              name(name, scope), labels(types, scope), optional(properties, scope), arrow, repeat);
      case PathPattern.Group(var body, var where, var repeat) ->
          new PathPattern.Group(pattern(body, scope), optional(where, scope), repeat);
    };
  }

  private static @Nullable String name(@Nullable String written, Visible scope) {
    return written == null ? null : scope.get(written);
  }

  private @Nullable LabelExpression labels(@Nullable LabelExpression test, Visible scope) {
    return test == null
        ? null
        : test.mapDynamic(
            part -> new LabelExpression.Dynamic(expression(part.source(), scope), part.any()));
  }

  private List<Assignment> assignments(List<Assignment> assignments, Visible scope) {
    return assignments.stream().map(each -> assignment(each, scope)).toList();
  }

  private Assignment assignment(Assignment assignment, Visible scope) {
    Expression target = expression(assignment.target(), scope);
    Expression value = expression(assignment.value(), scope);
    return switch (assignment) {
      case Assignment.SetProperty one -> new Assignment.SetProperty(target, one.key(), value);
      case Assignment.Overwritten _ -> new Assignment.Overwritten(target, value);
      case Assignment.SetComputed one ->
          new Assignment.SetComputed(target, expression(one.key(), scope), value);
      case Assignment.SetProperties all ->
          new Assignment.SetProperties(target, value, all.replace());
      case Assignment.SetLabels change ->
          new Assignment.SetLabels(target, change.labels(), change.present());
      case Assignment.SetDynamicLabels change ->
          new Assignment.SetDynamicLabels(target, value, change.present());
    };
  }

  private List<Expression> expressions(List<Expression> all, Visible scope) {
    return all.stream().map(each -> expression(each, scope)).toList();
  }

  private @Nullable Expression optional(@Nullable Expression written, Visible scope) {
    return written == null ? null : expression(written, scope);
  }

  private Expression expression(Expression written, Visible scope) {
    return switch (written) {
      case Expression.Variable(String name) -> new Expression.Variable(scope.get(name));
      case Expression.Subquery(var kind, Query body) ->
          new Expression.Subquery(kind, query(body, new Visible(scope), new HashMap<>()));
      case Expression.ListComprehension(String name, var list, var filter, var result) -> {
        Visible inner = new Visible(scope);
        yield new Expression.ListComprehension(
            declare(name, inner),
            expression(list, scope),
            optional(filter, inner),
            expression(result, inner));
      }
      case Expression.Quantified(var quantifier, String name, var list, var predicate) -> {
        Visible inner = new Visible(scope);
        yield new Expression.Quantified(
            quantifier,
            declare(name, inner),
            expression(list, scope),
            expression(predicate, inner));
      }
      case Expression.Reduce(String total, var initial, String name, var list, var step) -> {
        Visible inner = new Visible(scope);
        yield new Expression.Reduce(
            declare(total, inner),
            expression(initial, scope),
            declare(name, inner),
            expression(list, scope),
            expression(step, inner));
      }
      case Expression.AllReduce all -> {
        Visible inner = new Visible(scope);
        yield new Expression.AllReduce(
            declare(all.accumulator(), inner),
            expression(all.initial(), scope),
            declare(all.variable(), inner),
            expression(all.list(), scope),
            expression(all.step(), inner),
            expression(all.test(), inner));
      }
      default -> Expressions.mapChildren(written, child -> expression(child, scope));
    };
  }
}
