package keystone.query.plan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.Quantifier;
import keystone.cypher.ast.Query;
import keystone.cypher.ast.UnaryOperator;
import keystone.cypher.function.ScalarFunction;
import org.jspecify.annotations.Nullable;

/** The patterns of one or more MATCH clauses as named nodes, links between them, and predicates. */
final class MatchPattern {
  final Set<String> nodes = new LinkedHashSet<>();
  final List<Link> links = new ArrayList<>();
  final List<NamedPath> paths = new ArrayList<>();
  final List<Expression> predicates = new ArrayList<>();

  /** The variables that it binds and that were not bound before. */
  final Set<String> fresh = new HashSet<>();

  /** For a node beside an edge that is already bound, the one or two vertices that it can be. */
  final Map<String, Expression> candidates = new HashMap<>();

  /** For a link that repeats and whose variable is already bound, that list of edges. */
  final Map<String, Expression> boundLists = new HashMap<>();

  /** In the order of their clauses. */
  final Deque<Guarded> guarded = new ArrayDeque<>();

  private final Builder builder;
  private final IntPredicate selected;
  private final List<Clause.Match> named = new ArrayList<>();
  private int clause;

  /**
   * Predicates of a later clause, which wait until the clauses before it have rejected their rows.
   */
  record Guarded(Set<String> earlierVariables, List<Expression> terms) {}

  /** A path variable, its first node and its links. */
  record NamedPath(String name, String start, List<String> links) {}

  /** Takes the positions of the links to which a pattern's selector applies, each by itself. */
  MatchPattern(Builder builder, List<Clause.Match> clauses, IntPredicate selected) {
    this.builder = builder;
    this.selected = selected;
    Set<String> mentioned = new HashSet<>();
    for (Clause.Match match : clauses) {
      Set<String> earlier = new LinkedHashSet<>(nodes);
      earlier.addAll(fresh);
      int first = predicates.size();
      List<PathPattern> patterns =
          match.patterns().stream().map(each -> Patterns.named(each, builder.context)).toList();
      named.add(new Clause.Match(false, patterns, match.where()));
      patterns.forEach(this::add);
      Expressions.conjuncts(match.where()).forEach(this::addPredicate);
      if (clause++ > 0) {
        holdBack(first, earlier, mentioned);
      }
      mentioned.addAll(Mentions.of(new Query.Single(List.of(match))).variables);
    }
  }

  /** Those of its nodes, and then those of its links. */
  List<String> names() {
    return Stream.concat(nodes.stream(), links.stream().map(Link::name)).toList();
  }

  /**
   * Whether a MATCH means the same when it is planned together with those before. It would not if
   * their order decides what a name refers to, which path is shortest, or how often a random test
   * is made.
   */
  static boolean canJoin(List<Clause.Match> earlier, Clause.Match later) {
    // An edge that is named twice is found faster from its first binding.
    Set<String> edges = new HashSet<>();
    return Stream.concat(earlier.stream(), Stream.of(later))
        .allMatch(match -> {
          Mentions mentions = Mentions.of(new Query.Single(List.of(match)));
          return !match.optional()
              && !mentions.subquery
              && !mentions.unrepeatable
              && match.patterns().stream()
                  .allMatch(path ->
                      path.selector().keepsAll()
                          && path.links().stream()
                              .allMatch(link ->
                                  link instanceof PathPattern.Relationship edge
                                      && edge.repeat() == null
                                      && (edge.variable() == null || edges.add(edge.variable()))));
        });
  }

  /**
   * Takes out the predicates, from a position on, that a row of earlier clauses could make fail.
   * Those clauses guard only the variables that they bind or mention.
   */
  private void holdBack(int first, Set<String> earlier, Set<String> mentioned) {
    List<Expression> own = predicates.subList(first, predicates.size());
    Predicate<Expression> mayFail =
        term ->
            Failures.mayFailOn(
                term,
                builder.scope,
                name ->
                    earlier.contains(name)
                        || (builder.scope.has(name) && mentioned.contains(name)));
    List<Expression> terms = own.stream().filter(mayFail).toList();
    if (!terms.isEmpty()) {
      own.removeIf(mayFail);
      guarded.add(new Guarded(earlier, terms));
    }
  }

  private void add(PathPattern pattern) {
    for (int i = 0; i < pattern.nodes().size(); i++) {
      PathPattern.Node node = pattern.nodes().get(i);
      String name = Patterns.nodeName(pattern, i);
      nodes.add(name);
      if (!builder.scope.has(name)) {
        fresh.add(name);
      }
      if (node.labels() != null) {
        addPredicate(new Expression.HasLabel(new Expression.Variable(name), node.labels()));
      }
      addProperties(name, node.properties());
    }
    List<String> linkNames = new ArrayList<>();
    for (int i = 0; i < pattern.links().size(); i++) {
      linkNames.add(addLink(pattern, i));
    }
    if (pattern.variable() != null) {
      fresh.add(pattern.variable());
      paths.add(new NamedPath(pattern.variable(), Patterns.nodeName(pattern, 0), linkNames));
    }
  }

  private String addLink(PathPattern pattern, int index) {
    PathPattern.Link syntax = pattern.links().get(index);
    String left = Patterns.nodeName(pattern, index);
    PathPattern.Selector selector =
        selected.test(index) ? pattern.selector() : PathPattern.Selector.ALL;
    String name =
        switch (syntax) {
          case PathPattern.Relationship edge -> addRelationship(edge, left, selector);
          case PathPattern.Group group -> {
            fresh.addAll(variablesOf(group));
            yield builder.context.hiddenName();
          }
        };
    fresh.add(name);
    String wholePath = pattern.links().size() == 1 ? pattern.variable() : null;
    String right = Patterns.nodeName(pattern, index + 1);
    links.add(new Link(left, name, right, syntax, selector, wholePath, clause));
    return name;
  }

  private String addRelationship(
      PathPattern.Relationship edge, String left, PathPattern.Selector selector) {
    String name = Objects.requireNonNull(edge.variable());
    if (builder.scope.has(name) || fresh.contains(name)) {
      // Match an edge of its own, which has to be the bound one.
      Expression bound = new Expression.Variable(name);
      if (builder.scope.has(name) && edge.repeat() == null) {
        candidates.put(left, endsOf(bound, edge.arrow()));
      }
      name = builder.context.hiddenName();
      if (edge.repeat() != null
          && selector.keepsAll()
          && builder.context.uses(Optimisation.BOUND_PATHS)) {
        addBoundList(name, bound, edge, left);
      } else {
        predicates.add(equal(new Expression.Variable(name), bound));
      }
    }
    if (edge.repeat() == null && selector.keepsAll()) {
      addProperties(name, edge.properties());
    }
    return name;
  }

  private void addBoundList(
      String link, Expression list, PathPattern.Relationship edge, String left) {
    boundLists.put(link, list);
    if (Objects.requireNonNull(edge.repeat()).min() > 0) {
      candidates.put(
          left,
          endsOf(new Expression.FunctionCall(ScalarFunction.HEAD, List.of(list)), edge.arrow()));
    }
    String each = builder.context.hiddenName();
    Patterns.entries(edge.properties())
        .forEach((key, value) ->
            predicates.add(
                new Expression.Quantified(
                    Quantifier.ALL,
                    each,
                    new Expression.Variable(link),
                    equal(new Expression.Property(new Expression.Variable(each), key), value))));
  }

  /** The variables of a link of a {@linkplain Patterns#named named} pattern. */
  static Set<String> variablesOf(PathPattern.Link link) {
    return switch (link) {
      case PathPattern.Relationship edge -> Set.of(Objects.requireNonNull(edge.variable()));
      case PathPattern.Group group -> variablesOf(group);
    };
  }

  /** The variables that a quantified pattern declares. Outside it, each is a list. */
  static Set<String> variablesOf(PathPattern.Group group) {
    Set<String> names = new LinkedHashSet<>();
    for (PathPattern.Node node : group.body().nodes()) {
      if (node.variable() != null) {
        names.add(node.variable());
      }
    }
    for (PathPattern.Link link : group.body().links()) {
      if (link instanceof PathPattern.Relationship edge && edge.variable() != null) {
        names.add(edge.variable());
      }
    }
    return names;
  }

  private void addProperties(String variable, @Nullable Expression properties) {
    Expression subject = new Expression.Variable(variable);
    Patterns.entries(properties)
        .forEach(
            (key, value) -> predicates.add(equal(new Expression.Property(subject, key), value)));
  }

  private void addPredicate(Expression predicate) {
    if (predicate instanceof Expression.HasLabel(var subject, LabelExpression.AllOf(var parts))) {
      parts.forEach(part -> addPredicate(new Expression.HasLabel(subject, part)));
    } else if (predicate
            instanceof Expression.Unary(var operator, Expression.HasLabel(var subject, var test))
        && operator == UnaryOperator.NOT) {
      predicates.add(new Expression.HasLabel(subject, new LabelExpression.Not(test)));
    } else {
      Expression term = asMembership(predicate);
      if (builder.context.uses(Optimisation.IMPLIED_LISTS)) {
        predicates.addAll(ImpliedLists.of(term, builder, fresh));
      }
      predicates.add(term);
    }
  }

  /** Rewrites {@code n.p = 1 OR n.p = $two} as an IN, which keys and indexes can answer. */
  private static Expression asMembership(Expression predicate) {
    List<Expression> values = new ArrayList<>();
    Set<Expression> subjects = new HashSet<>();
    return predicate instanceof Expression.Binary or
            && or.operator() == BinaryOperator.OR
            && collectEqualities(predicate, subjects, values)
            && subjects.size() == 1
        ? new Expression.Binary(
            BinaryOperator.IN, subjects.iterator().next(), new Expression.ListLiteral(values))
        : predicate;
  }

  private static boolean collectEqualities(
      Expression part, Set<Expression> subjects, List<Expression> values) {
    if (!(part instanceof Expression.Binary(var operator, var left, var right))) {
      return false;
    }
    if (operator == BinaryOperator.OR) {
      return collectEqualities(left, subjects, values)
          && collectEqualities(right, subjects, values);
    }
    subjects.add(left);
    values.add(right);
    return operator == BinaryOperator.EQUAL
        && left instanceof Expression.Property(Expression.Variable _, _)
        && (right instanceof Expression.Literal || right instanceof Expression.Parameter);
  }

  private static Expression endsOf(Expression edge, PathPattern.Arrow arrow) {
    Expression start = new Expression.FunctionCall(ScalarFunction.START_NODE, List.of(edge));
    Expression end = new Expression.FunctionCall(ScalarFunction.END_NODE, List.of(edge));
    return switch (arrow) {
      case RIGHT -> start;
      case LEFT -> end;
      case EITHER ->
          new Expression.Case(
              List.of(new Expression.When(equal(start, end), start)),
              new Expression.ListLiteral(List.of(start, end)));
    };
  }

  private static Expression equal(Expression left, Expression right) {
    return new Expression.Binary(BinaryOperator.EQUAL, left, right);
  }
}
