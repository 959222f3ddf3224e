package keystone.query.plan;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import keystone.cypher.ast.Assignment;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.Procedure;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;
import keystone.cypher.function.Traits;
import org.jspecify.annotations.Nullable;

/**
 * What an expression or a query refers to, subqueries included. Its own local variables are listed
 * too.
 */
final class Mentions {
  final Set<String> variables = new LinkedHashSet<>();
  final Set<String> properties = new HashSet<>();

  /** Whether it may read properties that it does not name. */
  boolean anyProperty;

  boolean subquery;

  /** Whether it declares variables of its own. */
  boolean locals;

  /** Whether it must be worked out just where it stands, once for each row, as a guard must. */
  boolean unrepeatable;

  /** Whether it changes anything, in the graph or by an administrative call. */
  boolean writes;

  boolean deletes;

  /** Those of all the functions and procedures that it calls. */
  Traits traits = Traits.TOTAL;

  final Set<Procedure> procedures = new LinkedHashSet<>();

  static Mentions of(Expression expression) {
    return new Mentions().add(expression);
  }

  static Mentions of(Clause clause) {
    Mentions mentions = new Mentions();
    mentions.add(clause);
    return mentions;
  }

  static Mentions of(Query query) {
    Mentions mentions = new Mentions();
    mentions.add(query);
    return mentions;
  }

  Mentions add(@Nullable Expression expression) {
    switch (expression) {
      case null -> {
        return this;
      }
      case Expression.Variable(String name) -> variables.add(name);
      case Expression.Property property -> properties.add(property.key());
      case Expression.FunctionCall(var function, _) -> add(function.traits());
      case Expression.ListComprehension _,
          Expression.Quantified _,
          Expression.Reduce _,
          Expression.AllReduce _ ->
          locals = true;
      case Expression.Subquery inner -> {
        subquery = true;
        locals = true;
        add(inner.query());
      }
      default -> {}
    }
    anyProperty |= Expressions.readsUnnamedProperty(expression);
    Expressions.children(expression).forEach(this::add);
    return this;
  }

  Mentions add(PathPattern.Link link) {
    switch (link) {
      case PathPattern.Relationship edge -> addElement(edge.variable(), edge.properties());
      case PathPattern.Group group -> add(group.where()).add(group.body());
    }
    return this;
  }

  void add(PathPattern pattern) {
    add(pattern.selector().where());
    pattern.nodes().forEach(node -> addElement(node.variable(), node.properties()));
    pattern.links().forEach(this::add);
    pattern.nameSources().forEach(this::add);
  }

  Mentions add(Assignment assignment) {
    return add(assignment.target())
        .add(assignment.value())
        .add(assignment instanceof Assignment.SetComputed computed ? computed.key() : null);
  }

  private void add(Traits more) {
    traits = traits.and(more);
    unrepeatable |= more.isUnrepeatable();
    writes |= more.has(Traits.WRITES);
  }

  private void addElement(@Nullable String variable, @Nullable Expression map) {
    if (variable != null) {
      variables.add(variable);
    }
    if (map instanceof Expression.MapLiteral(var entries)) {
      properties.addAll(entries.keySet());
    }
    add(map);
  }

  private void add(Query query) {
    switch (query) {
      case Query.Single single -> single.clauses().forEach(this::add);
      case Query.Union union -> union.parts().forEach(this::add);
    }
  }

  private void add(Clause clause) {
    switch (clause) {
      case Clause.Match match -> match.patterns().forEach(add(match.where())::add);
      case Clause.Unwind unwind -> add(unwind.list());
      case Clause.With with -> add(with.where()).add(with.projection());
      case Clause.Return last -> add(last.projection());
      case Clause.CallSubquery call -> {
        variables.addAll(call.imports());
        add(call.query());
      }
      case Clause.CallProcedure call -> {
        procedures.add(call.procedure());
        add(call.procedure().traits());
        deletes |= call.procedure().access() == Procedure.Access.WRITE;
        call.arguments().forEach(add(call.where())::add);
      }
      // Expressions cannot hold these, so nothing asks what they mention.
      case Clause.Create _, Clause.Merge _, Clause.Update _ -> writes = true;
      case Clause.Delete _ -> {
        writes = true;
        deletes = true;
      }
      case Clause.Foreach each -> each.body().forEach(this::add);
    }
  }

  private void add(Projection projection) {
    projection.items().forEach(item -> add(item.expression()));
    projection.orderBy().forEach(key -> add(key.expression()));
    add(projection.skip()).add(projection.limit());
  }
}
