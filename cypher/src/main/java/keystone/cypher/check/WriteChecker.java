package keystone.cypher.check;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keystone.cypher.TokenNames;
import keystone.cypher.ast.Assignment;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expression.MapLiteral;
import keystone.cypher.ast.Expression.Parameter;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.PathPattern.Arrow;
import keystone.cypher.ast.PathPattern.Link;
import keystone.cypher.ast.PathPattern.Node;
import keystone.cypher.ast.PathPattern.Relationship;
import keystone.cypher.ast.Positions;
import keystone.cypher.type.StaticType;
import org.jspecify.annotations.Nullable;

/** Checks the clauses that write, and adds what they create to the scope. */
final class WriteChecker {
  private static final String BEING_WRITTEN =
      "A subquery in the properties of a CREATE or a MERGE cannot use `%s`, which that clause binds";

  private static final String BEING_NAMED =
      "A label or a type in a CREATE or a MERGE cannot use `%s`, which that clause binds";

  private final Checker checker;
  private final Positions positions;
  private final Scope scope;
  private final ExpressionChecker expressions;
  // The variables that the CREATE or the MERGE being checked brings into scope.
  private final Set<String> introduced = new HashSet<>();

  WriteChecker(Checker checker, Scope scope) {
    this.checker = checker;
    this.positions = checker.positions;
    this.scope = scope;
    this.expressions = checker.expressions(scope);
  }

  Clause check(Clause clause) {
    checker.noteWrite(clause);
    return positions.like(
        clause,
        switch (clause) {
          case Clause.Create(var patterns) -> new Clause.Create(patterns(patterns, false));
          case Clause.Merge(var pattern, var onCreate, var onMatch) ->
              new Clause.Merge(
                  patterns(List.of(pattern), true).getFirst(),
                  assignments(onCreate),
                  assignments(onMatch));
          case Clause.Update(var assignments) -> new Clause.Update(assignments(assignments));
          case Clause.Delete(var detach, var targets) ->
              new Clause.Delete(
                  detach,
                  targets.stream()
                      .map(e -> expressions.expect(e, StaticType.ENTITY.or(StaticType.PATH)))
                      .map(Typed::expression)
                      .toList());
          case Clause.Foreach each -> foreach(each);
          default -> throw positions.invalid(clause, "Only clauses that write can be in FOREACH");
        });
  }

  private Clause foreach(Clause.Foreach each) {
    Typed list = expressions.expect(each.list(), StaticType.LIST);
    Scope inner = scope.nested();
    inner.put(each.variable(), list.type().element());
    WriteChecker body = new WriteChecker(checker, inner);
    return new Clause.Foreach(
        each.variable(), list.expression(), each.body().stream().map(body::check).toList());
  }

  private List<Assignment> assignments(List<Assignment> assignments) {
    return assignments.stream().map(this::assignment).toList();
  }

  private Assignment assignment(Assignment assignment) {
    Expression target = expressions.expect(assignment.target(), StaticType.ENTITY).expression();
    return switch (assignment) {
      case Assignment.SetProperty(_, var key, var value) -> {
        checkKey(assignment.target(), key);
        yield new Assignment.SetProperty(target, key, expressions.check(value).expression());
      }
      case Assignment.Overwritten(_, var value) ->
          new Assignment.Overwritten(target, expressions.check(value).expression());
      case Assignment.SetComputed(_, var key, var value) -> {
        if (key instanceof Expression.Literal(String name)
            && !value.equals(new Expression.Literal(null))) {
          checkKey(assignment.target(), name);
        }
        yield new Assignment.SetComputed(
            target,
            expressions.expect(key, StaticType.STRING).expression(),
            expressions.check(value).expression());
      }
      case Assignment.SetLabels(var written, var labels, var present) ->
          new Assignment.SetLabels(
              expressions.expect(written, StaticType.NODE).expression(), labels, present);
      case Assignment.SetDynamicLabels(var written, var names, var present) ->
          new Assignment.SetDynamicLabels(
              expressions.expect(written, StaticType.NODE).expression(),
              expressions.names(names),
              present);
      case Assignment.SetProperties(_, var value, var replace) ->
          new Assignment.SetProperties(
              target,
              expressions.expect(value, StaticType.MAP.or(StaticType.ENTITY)).expression(),
              replace);
    };
  }

  private List<PathPattern> patterns(List<PathPattern> patterns, boolean merging) {
    introduced.clear();
    for (PathPattern pattern : patterns) {
      introduced.addAll(PatternChecker.variables(pattern));
      Stream.ofNullable(pattern.variable()).forEach(introduced::add);
    }
    introduced.removeIf(scope::has);
    return patterns.stream().map(pattern -> pattern(pattern, merging)).toList();
  }

  private PathPattern pattern(PathPattern pattern, boolean merging) {
    List<Node> nodes =
        pattern.nodes().stream().map(n -> node(n, pattern.links().isEmpty(), merging)).toList();
    List<Link> links = pattern.links().stream().map(link -> relationship(link, merging)).toList();
    if (pattern.variable() != null) {
      checker.declare(scope, pattern, pattern.variable(), StaticType.PATH);
    }
    return positions.like(
        pattern, new PathPattern(pattern.variable(), pattern.selector(), nodes, links));
  }

  private Node node(Node node, boolean alone, boolean merging) {
    String name = node.variable();
    boolean described = node.labels() != null || node.properties() != null;
    if (name != null && scope.has(name) && (alone || described)) {
      throw checker.alreadyDeclared(node, name);
    }
    Expression properties = properties(node.properties(), merging);
    if (node.labels() != null && !node.labels().isPlainList()) {
      throw positions.invalid(node, "A label expression cannot be used to create a node");
    }
    PatternChecker.bind(checker, scope, node, name, StaticType.NODE);
    return positions.like(node, new Node(name, labels(node.labels()), properties));
  }

  private Link relationship(Link link, boolean merging) {
    String clause = merging ? "MERGE" : "CREATE";
    if (!(link instanceof Relationship edge) || edge.repeat() != null) {
      throw positions.invalid(link, "Variable length relationships cannot be used in " + clause);
    }
    Expression properties = properties(edge.properties(), merging);
    if (edge.variable() != null) {
      checker.declare(scope, edge, edge.variable(), StaticType.RELATIONSHIP);
    }
    if (!(edge.types() instanceof LabelExpression.Name
        || (edge.types() instanceof LabelExpression.Dynamic type && !type.any()))) {
      throw positions.invalid(
          edge, "Exactly one relationship type must be specified for " + clause);
    }
    if (!merging && edge.arrow() == Arrow.EITHER) {
      throw positions.invalid(edge, "Only directed relationships are supported in CREATE");
    }
    return positions.like(
        edge,
        new Relationship(edge.variable(), labels(edge.types()), properties, edge.arrow(), null));
  }

  private @Nullable LabelExpression labels(@Nullable LabelExpression labels) {
    if (labels == null || labels.sources().isEmpty()) {
      return labels;
    }
    checker.spend(introduced.size());
    return checker.expressions(scope.barring(introduced, BEING_NAMED)).labels(labels);
  }

  private @Nullable Expression properties(@Nullable Expression map, boolean merging) {
    if (merging && map instanceof Parameter) {
      throw positions.invalid(
          map, "Parameter maps cannot be used in MERGE patterns: write {id: $map.id} instead");
    }
    if (map instanceof MapLiteral literal) {
      literal.entries().keySet().forEach(key -> checkKey(literal, key));
    }
    if (map != null && Expressions.contains(map, Expression.Subquery.class::isInstance)) {
      checker.spend(introduced.size());
      return checker.expressions(scope.barring(introduced, BEING_WRITTEN)).check(map).expression();
    }
    return map == null ? null : expressions.check(map).expression();
  }

  private void checkKey(Expression where, String key) {
    if (!TokenNames.isValid(key)) {
      throw positions.invalid(where, TokenNames.RULE);
    }
  }
}
