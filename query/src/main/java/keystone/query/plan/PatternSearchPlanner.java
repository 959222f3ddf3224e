package keystone.query.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.PathPattern;
import keystone.model.read.ReadSpec;
import keystone.query.execution.Evaluator;
import keystone.query.expression.Infix;
import keystone.query.expression.Slot;
import keystone.query.path.Conditions;
import keystone.query.path.Counts;
import keystone.query.path.Leg;
import keystone.query.path.PatternSearchStep;
import keystone.query.path.Stride;
import keystone.query.path.Targets;
import keystone.query.plan.NamedNodes.Selectivity;
import keystone.query.relational.FilterStep;
import org.jspecify.annotations.Nullable;

/**
 * Plans a selector's whole pattern as one search, from the ends that are named by a value. The
 * search keeps nothing of a path but where it is, so each condition must be on one node or one
 * edge, or else on the path as a whole.
 */
final class PatternSearchPlanner {
  private final Builder builder;
  private final PathPattern pattern;
  private final String path;
  private final List<Expression> terms;
  private final NamedNodes nodes;
  private final int last;

  private final boolean ignoresConstraints;
  private final boolean reversed;
  // The positions of the ends that are bound before the search.
  private final List<Integer> givenEnds = new ArrayList<>();
  // The variables that the search binds.
  private final Set<String> sought = new HashSet<>();
  private final Clause.Match source;
  private boolean namesRepeat;

  /** Takes a pattern that has a name, as have all its parts. */
  PatternSearchPlanner(
      Builder builder, Clause.Match source, PathPattern pattern, @Nullable Expression where) {
    this.builder = builder;
    this.pattern = pattern;
    this.path = Objects.requireNonNull(pattern.variable());
    this.terms = Expressions.conjuncts(where);
    this.nodes = new NamedNodes(builder, pattern, terms);
    this.last = pattern.links().size();
    this.source = source;
    // Where it starts decides which of several equally short paths come first.
    Routes routes = builder.context.routes;
    this.ignoresConstraints = routes.plain || routes.detourOf(RowOrder.of(source)) != null;
    int preference = selectivity(last).compareTo(selectivity(0));
    boolean bothNamed = selectivity(0) == Selectivity.ONE && selectivity(last) == Selectivity.ONE;
    // A search from one end follows the arrows if it has the choice, as a MATCH does.
    this.reversed =
        preference > 0 || (preference == 0 && !bothNamed && longLinksPoint(PathPattern.Arrow.LEFT));
    givenEnds.add(reversed ? last : 0);
    if (bothNamed) {
      givenEnds.add(reversed ? 0 : last);
    }
    Set<String> given = builder.scope.names();
    givenEnds.forEach(end -> given.add(Patterns.nodeName(pattern, end)));
    for (int i = 0; i <= last; i++) {
      String node = Patterns.nodeName(pattern, i);
      namesRepeat |= !given.contains(node) && !sought.add(node);
    }
    for (PathPattern.Link link : pattern.links()) {
      MatchPattern.variablesOf(link)
          .forEach(name -> namesRepeat |= given.contains(name) || !sought.add(name));
    }
  }

  boolean suits() {
    Set<String> single = new HashSet<>();
    for (int i = 0; i <= last; i++) {
      single.add(Patterns.nodeName(pattern, i));
    }
    for (PathPattern.Link link : pattern.links()) {
      if (link instanceof PathPattern.Relationship edge && edge.repeat() == null) {
        single.addAll(MatchPattern.variablesOf(link));
      }
    }
    return selectivity(givenEnds.getFirst()) != Selectivity.NONE
        && !namesRepeat
        && pattern.nodes().stream()
            .allMatch(node -> isLocal(new Mentions().add(node.properties()), Set.of()))
        && pattern.links().stream()
            .allMatch(link -> isLocal(new Mentions().add(link), MatchPattern.variablesOf(link)))
        && terms.stream()
            .map(Mentions::of)
            .allMatch(term ->
                !term.unrepeatable
                    && (isOnWholePath(term)
                        || single.stream().anyMatch(name -> isLocal(term, Set.of(name)))));
  }

  void plan() {
    Route route = Route.ofChosenPaths(builder.pipeline);

    givenEnds.forEach(
        end -> route.moves.add(new Route.Move(Route.Kind.UNSORTABLE, end, new BitSet())));
    builder.context.routes.put(RowOrder.of(source), route);
    addSteps();
    route.end();
  }

  private void addSteps() {
    new MatchPlanner(
            builder,
            givenEnds.stream().map(end -> alone(pattern.nodes().get(end))).toList(),
            joined(termsOn(Set.of())),
            RowOrder.Fixed.PLAIN_ROUTE)
        .plan();
    String far = Patterns.nodeName(pattern, reversed ? 0 : last);
    Integer toSlot = builder.scope.has(far) ? builder.vertex(far).slot() : null;
    int fromSlot = builder.vertex(Patterns.nodeName(pattern, givenEnds.getFirst())).slot();
    Targets targets = toSlot == null ? targets(reversed ? 0 : last) : null;
    Scope after = builder.scope.copy();
    List<Leg> legs = new ArrayList<>();
    List<String> links = new ArrayList<>();
    for (int i = 0; i < last; i++) {
      links.add(builder.context.hiddenName());
      legs.add(leg(i, links.getLast(), toSlot != null || targets != null, after));
    }
    builder.scope = after;
    int lengthSlot = builder.newSlot();
    Evaluator whole = Patterns.path(builder, Patterns.nodeName(pattern, 0), links);
    Set<String> own = new HashSet<>(sought);
    own.add(path);
    Conditions conditions =
        PathConditions.plan(
            () -> {
              Builder inner = builder.nested(after.copy());
              inner.scope.bind(path, new Binding.Path(whole, new Slot(lengthSlot)));
              return inner;
            },
            terms.stream().filter(term -> isOnWholePath(Mentions.of(term))).toList(),
            own);
    builder.add(
        new PatternSearchStep(
            new PatternSearchStep.Shape(
                fromSlot,
                toSlot,
                targets,
                reversed ? legs.reversed() : legs,
                reversed,
                lengthSlot,
                Text.name(path)),
            conditions,
            RepeatPlanner.selection(builder, pattern.selector())));
    // In a slot, which is what an OPTIONAL makes null.
    after.bind(
        path, new Binding.Path(new Slot(builder.project(whole, path)), new Slot(lengthSlot)));
  }

  /** Null unless the node at this position is named by values. */
  private @Nullable Targets targets(int position) {
    Map<String, Expression> values = nodes.equated(position);
    if (values.isEmpty()) {
      return null;
    }
    String name = Patterns.nodeName(pattern, position);
    PathPattern.Node node =
        new PathPattern.Node(
            name, pattern.nodes().get(position).labels(), new Expression.MapLiteral(values));
    Builder inner = builder.nested(builder.scope.copy());
    new MatchPlanner(inner, List.of(alone(node)), null, RowOrder.Fixed.ANY_ROUTE).plan();
    return new Targets(
        inner.pipeline,
        inner.vertex(name).slot(),
        nodes.selectivity(position, true) == Selectivity.ONE);
  }

  /** Binds its variables in the scope that follows the search. */
  private Leg leg(int position, String name, boolean bothWays, Scope after) {
    PathPattern.Link syntax = pattern.links().get(position);
    boolean repeats = !(syntax instanceof PathPattern.Relationship edge && edge.repeat() == null);
    PathPattern.Group group = asGroup(syntax);
    StridePlanner strides =
        new StridePlanner(
            builder.context,
            new Link(
                Patterns.nodeName(pattern, position),
                name,
                Patterns.nodeName(pattern, position + 1),
                group,
                PathPattern.Selector.ALL,
                null,
                0));
    Stride stride = strides.plan(builder, reversed, true);
    Stride back = bothWays ? strides.plan(builder, !reversed, true) : null;
    int[] slots = strides.listNames().stream().mapToInt(_ -> builder.newSlot()).toArray();
    for (int i = 0; i < slots.length; i++) {
      after.bind(strides.listNames().get(i), new Binding.Value(new Slot(slots[i])));
    }
    int reached = reversed ? position : position + 1;
    int nodeSlot = builder.newSlot();
    if (sought.contains(Patterns.nodeName(pattern, reached))) {
      after.bind(
          Patterns.nodeName(pattern, reached),
          new Binding.Vertex(nodeSlot, ReadSpec.ANY_LABEL, false));
    }
    return new Leg(
        stride,
        back,
        new Counts(group.repeat().min(), group.repeat().max()),
        repeats,
        slots,
        test(reached),
        nodeSlot);
  }

  private PathPattern.Group asGroup(PathPattern.Link link) {
    return switch (link) {
      case PathPattern.Group group -> group;
      case PathPattern.Relationship(var name, var types, var properties, var arrow, var repeat) -> {
        PathPattern.Node any = new PathPattern.Node(null, null, null);
        PathPattern.Link edge = new PathPattern.Relationship(name, types, properties, arrow, null);
        yield new PathPattern.Group(
            new PathPattern(null, PathPattern.Selector.ALL, List.of(any, any), List.of(edge)),
            joined(termsOn(MatchPattern.variablesOf(link))),
            Objects.requireNonNullElse(repeat, new PathPattern.Repeat(1, 1)));
      }
    };
  }

  /** A stride that stays where it is, if that vertex can be the node at a position. */
  private Stride test(int position) {
    String name = Patterns.nodeName(pattern, position);
    Builder inner = builder.nested(builder.scope.copy());
    int slot = inner.newSlot();
    List<Expression> own = List.of();
    if (sought.contains(name)) {
      inner.scope.bind(name, new Binding.Vertex(slot, ReadSpec.ANY_LABEL, false));
      own = termsOn(Set.of(name));
    } else {
      inner.add(
          new FilterStep(
              new Infix(BinaryOperator.EQUAL, new Slot(slot), inner.scope.get(name).value()),
              Text.name(name)));
    }
    if (!givenEnds.contains(position)) {
      new MatchPlanner(
              inner,
              List.of(alone(pattern.nodes().get(position))),
              joined(own),
              RowOrder.Fixed.ANY_ROUTE)
          .plan();
    }
    return new Stride(inner.pipeline, slot, slot, List.of(), List.of(), new int[0]);
  }

  /** Whether it needs none of the variables that the search binds, but for these. */
  private boolean isLocal(Mentions mentions, Set<String> own) {
    return !mentions.unrepeatable
        && !mentions.variables.contains(path)
        && mentions.variables.stream()
            .allMatch(name -> own.contains(name) || !sought.contains(name));
  }

  /** Whether it needs the path, or joins two of its parts. */
  private boolean isOnWholePath(Mentions term) {
    return term.variables.contains(path)
        || term.variables.stream().filter(sought::contains).count() > 1;
  }

  /** The terms that need just these of the variables that the search binds. */
  private List<Expression> termsOn(Set<String> own) {
    return terms.stream()
        .filter(
            term -> isLocal(Mentions.of(term), own) && Mentions.of(term).variables.containsAll(own))
        .toList();
  }

  private boolean longLinksPoint(PathPattern.Arrow arrow) {
    return pattern.links().stream()
        .filter(SearchedLinks::isLong)
        .flatMap(link ->
            link instanceof PathPattern.Group group
                ? group.body().links().stream()
                : Stream.of(link))
        .anyMatch(step -> ((PathPattern.Relationship) step).arrow() == arrow);
  }

  private Selectivity selectivity(int position) {
    return nodes.selectivity(position, !ignoresConstraints);
  }

  private static PathPattern alone(PathPattern.Node node) {
    return new PathPattern(null, PathPattern.Selector.ALL, List.of(node), List.of());
  }

  private static @Nullable Expression joined(List<Expression> terms) {
    return terms.isEmpty() ? null : Expressions.join(BinaryOperator.AND, terms);
  }
}
