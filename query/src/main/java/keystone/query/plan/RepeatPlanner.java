package keystone.query.plan;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.function.Operators;
import keystone.cypher.function.ScalarFunction;
import keystone.model.read.ReadSpec;
import keystone.query.execution.Evaluator;
import keystone.query.expression.Call;
import keystone.query.expression.Constant;
import keystone.query.expression.Infix;
import keystone.query.expression.PathLength;
import keystone.query.expression.Slot;
import keystone.query.path.BoundPath;
import keystone.query.path.Conditions;
import keystone.query.path.Cycles;
import keystone.query.path.OrderedPathsStep;
import keystone.query.path.RepeatStep;
import keystone.query.path.Repetition;
import keystone.query.path.Selection;
import keystone.query.path.ShortestPathStep;
import keystone.query.path.Stride;
import keystone.query.path.Trail;
import keystone.query.read.EdgeSlots;
import keystone.query.relational.ApplyStep;
import keystone.query.relational.DistinctStep;
import keystone.query.relational.FilterStep;
import org.jspecify.annotations.Nullable;

/** Plans links that repeat, and shortest paths. */
final class RepeatPlanner {
  private final Builder builder;
  private final Predicates predicates;
  private final Uniqueness uniqueness;
  private final Map<String, Evaluator> lengths = new HashMap<>();

  RepeatPlanner(Builder builder, Predicates predicates, Uniqueness uniqueness) {
    this.builder = builder;
    this.predicates = predicates;
    this.uniqueness = uniqueness;
  }

  /** The number of edges in a link that has been planned. */
  private Evaluator lengthOf(String link) {
    return lengths.getOrDefault(link, new Constant.Fixed(1L));
  }

  /** Whether everything that is evaluated within the link is bound. */
  boolean isReady(Link link) {
    return switch (link.syntax()) {
      case PathPattern.Relationship edge ->
          (edge.repeat() == null && !link.isShortest())
              || predicates.areBound(new Mentions().add(edge.properties()).variables, Set.of());
      case PathPattern.Group group ->
          predicates.areBound(new Mentions().add(group).variables, MatchPattern.variablesOf(group));
    };
  }

  void plan(Link link, boolean reversed) {
    if (link.syntax() instanceof PathPattern.Group || repeatOf(link).min() == 0) {
      // Its first vertex is tested, or is a result, before any edge is read.
      builder.confirm(link.from(reversed));
    }
    StridePlanner strides = new StridePlanner(builder.context, link, predicates);
    if (builder.context.uses(Optimisation.STEPWISE_CONDITIONS)) {
      strides.takeOverTotals(builder.context, predicates, reversed);
    }
    Stride first = strides.comparesEdges() ? strides.plan(builder, reversed, true) : null;
    Stride stride = strides.plan(builder, reversed, false);
    boolean closes =
        first != null
            && builder.scope.has(link.to(reversed))
            && repeatOf(link).max() != PathPattern.Repeat.UNBOUNDED;
    Stride last = closes ? strides.planLast(builder, reversed) : stride;
    Cycles.Crossing crossing = crossingOf(link);
    boolean meets =
        first == null
            && crossing != null
            && builder.scope.has(link.to(reversed))
            && builder.context.uses(Optimisation.MEETING_SEARCHES);
    if (meets && link.syntax() instanceof PathPattern.Group) {
      // A search from there tests it too.
      builder.confirm(link.to(reversed));
    }
    Stride backward = meets ? strides.plan(builder, !reversed, false) : null;
    Repetition repetition = bind(link, reversed, strides.listNames());
    builder.add(new RepeatStep(repetition, first, stride, last, backward, crossing));
    uniqueness.addTrail(repetition.trailSlot(), stride.edges());
  }

  /** How each repetition's first edge can be crossed, or null if that is left to chance. */
  private static Cycles.@Nullable Crossing crossingOf(Link link) {
    return switch (link.syntax()) {
      case PathPattern.Relationship edge ->
          edge.arrow() == PathPattern.Arrow.EITHER
              ? Cycles.Crossing.BOTH_WAYS
              : Cycles.Crossing.ONE_WAY;
      case PathPattern.Group group ->
          new Mentions().add(group).unrepeatable ? null : crossingOf(group);
    };
  }

  private static Cycles.Crossing crossingOf(PathPattern.Group group) {
    PathPattern.Relationship edge = (PathPattern.Relationship) group.body().links().getFirst();
    if (edge.arrow() != PathPattern.Arrow.EITHER) {
      return Cycles.Crossing.ONE_WAY;
    }
    PathPattern.Node one = group.body().nodes().getFirst();
    PathPattern.Node other = group.body().nodes().getLast();
    Set<String> tested =
        new Mentions().add(group.where()).add(edge.properties()).add(one.properties()).variables;
    return Objects.equals(one.labels(), other.labels())
            && Objects.equals(one.properties(), other.properties())
            && !tested.contains(one.variable())
            && !tested.contains(other.variable())
        ? Cycles.Crossing.BOTH_WAYS
        : Cycles.Crossing.EITHER_WAY;
  }

  /** The number of edges in a path whose links have been planned. */
  Evaluator lengthOf(MatchPattern.NamedPath path) {
    return new PathLength(path.links().stream().map(this::lengthOf).toList());
  }

  /**
   * Plans a shortest path whose ends are both bound.
   *
   * @param completed the named path whose last link to be planned this is, if there is one
   */
  void planShortest(Link link, MatchPattern.@Nullable NamedPath completed) {
    builder.confirm(link.left());
    builder.confirm(link.right());

    StridePlanner strides = new StridePlanner(builder.context, link, predicates);
    predicates.applyReady();
    Set<String> own = new HashSet<>(strides.listNames());
    if (completed != null) {
      own.add(completed.name());
    }
    if (link.selector().form() == PathPattern.Selector.Form.PREFIX) {
      strides.avoidEdgesOf(uniqueness);
    } else {
      SelectorPlanner.refuseDeleted(builder, link.left());
    }
    List<Predicates.Term> onWholePath =
        predicates.pending().stream()
            .filter(term -> !Collections.disjoint(term.mentions.variables, own))
            .filter(term -> predicates.areBound(term.mentions.variables, own))
            .toList();
    onWholePath.forEach(predicates::remove);
    PathPattern.Selector selector = link.selector();
    Stride first = strides.plan(builder, false, true);
    Stride backward = strides.comparesEdges() ? null : strides.plan(builder, true, true);
    Stride forward = backward == null ? strides.plan(builder, false, false) : first;
    Repetition repetition = bind(link, false, strides.listNames());
    if (backward != null
        && onWholePath.isEmpty()
        && selector.form() == PathPattern.Selector.Form.FUNCTION
        && builder.context.uses(Optimisation.MEETING_SEARCHES)) {
      builder.add(new ShortestPathStep(repetition, forward, backward, selector.groups()));
    } else {
      builder.add(
          new OrderedPathsStep(
              repetition,
              new OrderedPathsStep.Strides(first, forward, backward),
              conditions(link, completed, onWholePath, own),
              selection(builder, selector)));
    }
    unwrapSingleEdge(builder, link);
  }

  static Selection selection(Builder builder, PathPattern.Selector selector) {
    return new Selection((Constant) builder.compile(selector.count()), selector.groups());
  }

  /** Tests a path of the link which has just been bound, and whose variables these are. */
  private Conditions conditions(
      Link link,
      MatchPattern.@Nullable NamedPath completed,
      List<Predicates.Term> terms,
      Set<String> own) {
    return PathConditions.plan(
        () -> {
          Builder inner = builder.nested(builder.scope.copy());
          unwrapSingleEdge(inner, link);
          if (completed != null) {
            Evaluator path = Patterns.path(inner, completed.start(), completed.links());
            inner.scope.bind(completed.name(), new Binding.Path(path, lengthOf(completed)));
          }
          return inner;
        },
        terms.stream().map(term -> term.expression).toList(),
        own);
  }

  /** Plans a link whose edges are those of a list. */
  void planBound(Link link, boolean reversed, Expression list) {
    PathPattern.Relationship syntax = (PathPattern.Relationship) link.syntax();
    builder.confirm(link.from(reversed));
    BoundPath path =
        new BoundPath(
            Link.oriented(syntax.arrow(), reversed),
            syntax.types() == null ? null : builder.context.matchingTypes(syntax.types()),
            repeatOf(link),
            reversed);
    Evaluator edges = builder.compile(list);
    int from = builder.vertex(link.from(reversed)).slot();
    String far = link.to(reversed);
    int end =
        builder.project(
            Call.pure(
                List.of(new Slot(from), edges),
                (v, execution) -> path.follow(v[0], v[1], execution.entities())),
            far);
    if (!builder.scope.has(far)) {
      builder.scope.bind(far, new Binding.Vertex(end, ReadSpec.ANY_LABEL, false));
    }
    builder.add(
        new FilterStep(
            new Infix(BinaryOperator.EQUAL, new Slot(end), builder.vertex(far).value()),
            Text.of(link, reversed)));
    int length =
        builder.project(
            builder.compile(new Expression.FunctionCall(ScalarFunction.SIZE, List.of(list))),
            link.name());
    lengths.put(link.name(), new Slot(length));
    builder.scope.bind(link.name(), new Binding.Path(edges, new Slot(length)));
    int trail =
        builder.project(
            Call.pure(List.of(edges), (v, _) -> Trail.of(Operators.asList(v[0]))), link.name());
    uniqueness.addTrail(
        trail,
        List.of(
            new EdgeSlots(
                builder.pipeline,
                from,
                end,
                true,
                true,
                builder.context.typesToRead(syntax.types()))));
  }

  /**
   * Binds the far end of a path selector's link to each vertex that its edges can reach. Returns
   * whether it did.
   */
  boolean bindReachable(Link link, PageOrder order) {
    boolean reversed = !builder.scope.has(link.left());
    String far = link.to(reversed);
    List<PathPattern.Link> steps =
        link.syntax() instanceof PathPattern.Group group
            ? group.body().links()
            : List.of(link.syntax());
    if (link.selector().form() != PathPattern.Selector.Form.PREFIX
        || !builder.scope.has(link.from(reversed))
        || builder.scope.has(far)
        || steps.size() > 1) {
      return false;
    }
    order.move(Route.Kind.UNSORTABLE, far);
    builder.confirm(link.from(reversed));
    PathPattern.Relationship edge = (PathPattern.Relationship) steps.getFirst();
    PathPattern.Repeat repeat =
        new PathPattern.Repeat(Math.min(1, repeatOf(link).min()), repeatOf(link).max());
    PathPattern anyPath =
        new PathPattern(
            null,
            PathPattern.Selector.ALL,
            List.of(
                new PathPattern.Node(link.left(), null, null),
                new PathPattern.Node(link.right(), null, null)),
            List.of(new PathPattern.Relationship(null, edge.types(), null, edge.arrow(), repeat)));
    Builder inner = builder.nested(builder.scope.copy());
    new MatchPlanner(inner, List.of(anyPath), null, RowOrder.Fixed.ANY_ROUTE).plan();
    inner.add(new DistinctStep(List.of(inner.vertex(far).value()), Text.name(far)));
    builder.add(new ApplyStep(inner.pipeline, false));
    builder.scope.bind(far, inner.vertex(far));
    return true;
  }

  /** In {@code shortestPath((a)-[r]->(b))}, the variable is an edge and not a list. */
  private static void unwrapSingleEdge(Builder target, Link link) {
    if (link.repeat() == null) {
      Expression only =
          new Expression.FunctionCall(
              ScalarFunction.HEAD, List.of(new Expression.Variable(link.name())));
      target.scope.bind(link.name(), target.bindingFor(only, target.scope, link.name()));
    }
  }

  /** Gives slots to all that the link binds. The caller adds the step that fills them. */
  private Repetition bind(Link link, boolean reversed, List<String> listNames) {
    String far = link.to(reversed);
    boolean into = builder.scope.has(far);
    Repetition repetition =
        new Repetition(
            builder.vertex(link.from(reversed)).slot(),
            into ? builder.vertex(far).slot() : builder.newSlot(),
            into,
            repeatOf(link).min(),
            repeatOf(link).max(),
            reversed,
            listNames.stream().mapToInt(_ -> builder.newSlot()).toArray(),
            builder.newSlot(),
            builder.newSlot(),
            Text.of(link, reversed));
    if (!into) {
      builder.scope.bind(far, new Binding.Vertex(repetition.toSlot(), ReadSpec.ANY_LABEL, false));
    }
    for (int i = 0; i < listNames.size(); i++) {
      builder.scope.bind(listNames.get(i), new Binding.Value(new Slot(repetition.listSlots()[i])));
    }
    lengths.put(link.name(), new Slot(repetition.lengthSlot()));
    builder.scope.bind(
        link.name(),
        new Binding.Path(builder.scope.get(link.name()).value(), lengthOf(link.name())));
    return repetition;
  }

  private static PathPattern.Repeat repeatOf(Link link) {
    return Objects.requireNonNullElse(link.repeat(), new PathPattern.Repeat(1, 1));
  }
}
