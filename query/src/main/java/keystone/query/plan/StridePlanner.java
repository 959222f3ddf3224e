package keystone.query.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.Quantifier;
import keystone.cypher.ast.Query;
import keystone.cypher.ast.UnaryOperator;
import keystone.model.read.ReadSpec;
import keystone.query.execution.Evaluator;
import keystone.query.expression.Call;
import keystone.query.expression.Slot;
import keystone.query.path.Stride;
import keystone.query.read.EdgeSlots;
import org.jspecify.annotations.Nullable;

/**
 * Plans one repetition of a link, as an ordinary MATCH from one of its ends.
 *
 * <p>It takes over predicates such as {@code all(r IN relationships(p) WHERE r.ts > $t)}, so that a
 * path is dropped at its first bad edge, by the storage node where it can. It does the same for a
 * {@link Succession}, and for a {@link RunningTotal}.
 */
final class StridePlanner {
  /** A condition on part of a path, written for a variable of this name. */
  private record Partial(PathPart part, String element, Expression condition) {}

  private final Link link;
  private final PathPattern body;
  private final List<Expression> conditions = new ArrayList<>();
  // Conditions on each vertex that is reached, written for a variable of this name.
  private final List<Expression> onVertices = new ArrayList<>();
  // Conditions on all of its vertices or edges but the first or the last.
  private final List<Partial> partials = new ArrayList<>();
  private final String reached;
  private final List<Succession> successions = new ArrayList<>();
  private final List<RunningTotal> totals = new ArrayList<>();
  private @Nullable Uniqueness avoided;

  StridePlanner(PlanContext context, Link link, Predicates predicates) {
    this(context, link);
    if ((link.syntax() instanceof PathPattern.Relationship || !link.isShortest())
        && context.uses(Optimisation.STEPWISE_CONDITIONS)) {
      predicates.pending().forEach(term -> takeOver(term, predicates));
    }
  }

  /** Takes over no predicate. */
  StridePlanner(PlanContext context, Link link) {
    this.link = link;
    this.reached = context.hiddenName();
    switch (link.syntax()) {
      case PathPattern.Group group -> {
        body = Patterns.named(group.body(), context);
        conditions.addAll(Expressions.conjuncts(group.where()));
      }
      case PathPattern.Relationship edge -> {
        PathPattern.Node any = new PathPattern.Node(null, null, null);
        PathPattern.Link single =
            new PathPattern.Relationship(null, edge.types(), edge.properties(), edge.arrow(), null);
        body =
            Patterns.named(
                new PathPattern(null, PathPattern.Selector.ALL, List.of(any, any), List.of(single)),
                context);
      }
    }
  }

  /** The lists that the link binds. The first is that of its edges. */
  List<String> listNames() {
    List<String> names = new ArrayList<>(List.of(link.name()));
    if (link.syntax() instanceof PathPattern.Group group) {
      names.addAll(MatchPattern.variablesOf(group));
    }
    return names;
  }

  /** Keeps its repetitions off the edges that the rest of its pattern has bound. */
  void avoidEdgesOf(Uniqueness pattern) {
    avoided = pattern;
  }

  /** Takes over the predicates that a walk in this direction can test as it lists paths. */
  void takeOverTotals(PlanContext context, Predicates predicates, boolean reversed) {
    List<Expression> acyclic =
        predicates.pathsOf(link).stream().map(PathPattern::isAcyclic).toList();
    for (Predicates.Term term : predicates.pending()) {
      if (acyclic.contains(term.expression)) {
        List<String> vertices =
            IntStream.range(0, body.nodes().size())
                .mapToObj(i -> Patterns.nodeName(body, i))
                .toList();
        totals.add(RunningTotal.ofVisits(reversed ? vertices.reversed() : vertices, context));
        if (link.path() != null) {
          predicates.remove(term);
        }
      } else if (!reversed
          && !term.mentions.unrepeatable
          && term.expression instanceof Expression.AllReduce all) {
        String element = elementOf(all.list());
        if (element != null
            && predicates.areBound(Mentions.of(all.initial()).variables, Set.of())
            && predicates.areBound(
                Mentions.of(all.step()).add(all.test()).variables,
                Set.of(all.accumulator(), all.variable()))) {
          totals.add(new RunningTotal(all, element));
          predicates.remove(term);
        }
      }
    }
  }

  /** Whether each repetition but the first has to recall something of those before it. */
  boolean comparesEdges() {
    return !successions.isEmpty() || !totals.isEmpty();
  }

  Stride plan(Builder outer, boolean reversed, boolean first) {
    return plan(outer, reversed, first, null);
  }

  /** Plans a later repetition that must end at the link's far end, which is bound. */
  Stride planLast(Builder outer, boolean reversed) {
    return plan(outer, reversed, false, outer.vertex(link.to(reversed)));
  }

  private Stride plan(
      Builder outer, boolean reversed, boolean first, Binding.@Nullable Vertex target) {
    Builder inner = outer.nested(outer.scope.copy());
    int last = body.nodes().size() - 1;
    String end = Patterns.nodeName(body, reversed ? 0 : last);
    if (target != null) {
      inner.scope.bind(end, target);
    }
    int startSlot = inner.newSlot();
    inner.scope.bind(
        Patterns.nodeName(body, reversed ? last : 0),
        new Binding.Vertex(startSlot, ReadSpec.ANY_LABEL, false));
    List<Expression> all = new ArrayList<>(conditions);
    onVertices.forEach(condition -> all.add(renamed(condition, reached, end)));
    partials.forEach(partial -> all.addAll(impliedBy(partial, outer.scope, reversed)));
    Map<Expression, Expression> recalled = new LinkedHashMap<>();
    for (Succession succession : successions) {
      Expression condition =
          succession.condition(
              reversed,
              property ->
                  recalled.computeIfAbsent(
                      property, _ -> new Expression.Variable(outer.context.hiddenName())));
      if (!first) {
        all.addAll(Expressions.conjuncts(condition));
      }
    }
    List<Expression.Variable> before =
        totals.stream().map(_ -> new Expression.Variable(outer.context.hiddenName())).toList();
    int[] recalledSlots =
        first
            ? new int[0]
            : bindAll(inner, Stream.concat(recalled.values().stream(), before.stream()).toList());
    for (int i = 0; i < totals.size(); i++) {
      Expression.AllReduce reduction = totals.get(i).reduction();
      if (first) {
        inner.scope.bind(
            before.get(i).name(),
            inner.bindingFor(reduction.initial(), inner.scope, reduction.accumulator()));
      }
      all.addAll(totals.get(i).bounds(before.get(i)));
    }
    Expression where = all.isEmpty() ? null : Expressions.join(BinaryOperator.AND, all);
    new MatchPlanner(inner, List.of(body), where, RowOrder.Fixed.PLAIN_ROUTE).plan();

    List<EdgeSlots> edges =
        Patterns.edgeNames(body).stream()
            .map(name -> ((Binding.Edge) inner.scope.get(name)).slots())
            .toList();
    if (avoided != null) {
      avoided.keepOff(inner, edges);
    }
    List<Evaluator> after =
        IntStream.range(0, totals.size())
            .mapToObj(i -> totals.get(i).advance(inner, inner.scope.get(before.get(i).name())))
            .toList();
    List<Evaluator> crossed = edges.stream().map(EdgeSlots::value).toList();
    List<Evaluator> items = new ArrayList<>();
    items.add(
        crossed.size() == 1
            ? crossed.getFirst()
            : Call.pure(crossed, (values, _) -> Arrays.asList(values.clone())));
    listNames().stream().skip(1).forEach(name -> items.add(inner.scope.get(name).value()));
    recalled.keySet().forEach(property -> items.add(inner.compile(property)));
    items.addAll(after);
    return new Stride(
        inner.pipeline, startSlot, inner.vertex(end).slot(), edges, items, recalledSlots);
  }

  /**
   * What one stride can test of a condition on part of the path. A stride does not know its place,
   * so whatever lies as near to an end as the part leaves out passes. A path may also come back
   * there, which is why the whole condition is still tested on each path.
   */
  private List<Expression> impliedBy(Partial partial, Scope outer, boolean reversed) {
    PathPart part = partial.part;
    String start = Patterns.nodeName(body, reversed ? 1 : 0);
    String end = Patterns.nodeName(body, reversed ? 0 : 1);
    int skipsNear = part.skipsNear(reversed);
    int skipsFar = part.skipsFar(reversed);
    String tested = part.ofVertices() ? end : Patterns.edgeNames(body).getFirst();
    if (skipsFar > 0 && !outer.has(link.to(reversed))) {
      if (!part.ofVertices() || skipsFar > 1) {
        return List.of();
      }
      // No stride starts at the last vertex.
      tested = start;
      skipsFar = 0;
    } else if (part.ofVertices()) {
      // None ends at the first.
      skipsNear--;
    }
    if (Math.max(skipsNear, skipsFar) > 1 && !SearchedLinks.isLong(link.syntax())) {
      return List.of();
    }
    List<Expression> any = new ArrayList<>();
    for (int hops = 0; hops < Math.max(skipsNear, skipsFar); hops++) {
      if (hops < skipsNear) {
        any.add(leadsTo(link.from(reversed), start, hops, reversed));
      }
      if (hops < skipsFar) {
        any.add(leadsTo(end, link.to(reversed), hops, reversed));
      }
    }
    any.add(renamed(partial.condition, partial.element, tested));
    return List.of(Expressions.join(BinaryOperator.OR, any));
  }

  /** Whether so many of the link's edges lead from one vertex to another. */
  private Expression leadsTo(String from, String to, int hops, boolean reversed) {
    if (hops == 0) {
      return new Expression.Binary(
          BinaryOperator.EQUAL, new Expression.Variable(from), new Expression.Variable(to));
    }
    PathPattern.Relationship edge = (PathPattern.Relationship) body.links().getFirst();
    // A group's properties may refer to its own variables.
    PathPattern.Link hop =
        new PathPattern.Relationship(
            null,
            edge.types(),
            link.syntax() instanceof PathPattern.Group ? null : edge.properties(),
            Link.oriented(edge.arrow(), reversed),
            null);
    List<PathPattern.Node> nodes =
        IntStream.rangeClosed(0, hops)
            .mapToObj(i -> new PathPattern.Node(i == 0 ? from : i == hops ? to : null, null, null))
            .toList();
    PathPattern way =
        new PathPattern(null, PathPattern.Selector.ALL, nodes, Collections.nCopies(hops, hop));
    return new Expression.Subquery(
        Expression.SubqueryKind.EXISTS,
        new Query.Single(List.of(new Clause.Match(false, List.of(way), null))));
  }

  private static int[] bindAll(Builder inner, Collection<Expression> variables) {
    IntArrayList slots = new IntArrayList();
    for (Expression variable : variables) {
      slots.add(inner.newSlot());
      inner.scope.bind(
          ((Expression.Variable) variable).name(), new Binding.Value(new Slot(slots.topInt())));
    }
    return slots.toIntArray();
  }

  private void takeOver(Predicates.Term term, Predicates predicates) {
    if (!(withNoneForNotAny(term.expression)
            instanceof Expression.Quantified(var quantifier, var element, var list, var test))
        || (quantifier != Quantifier.ALL && quantifier != Quantifier.NONE)) {
      return;
    }
    Mentions mentions = Mentions.of(test);
    if (mentions.locals || mentions.unrepeatable) {
      return;
    }
    Expression condition =
        quantifier == Quantifier.ALL ? test : new Expression.Unary(UnaryOperator.NOT, test);
    Succession succession = Succession.of(element, list, condition, link, this::elementOf);
    if (succession != null && predicates.areBound(succession.otherVariables(), Set.of())) {
      successions.add(succession);
      predicates.remove(term);
      return;
    }
    if (!predicates.areBound(mentions.variables, Set.of(element))) {
      return;
    }
    // A search for ends alone takes an undirected edge to be as good either way.
    String own = elementOf(list);
    if (own != null
        && (link.isItsEdges(list)
            || !link.hasSingleEdges()
            || ((PathPattern.Relationship) body.links().getFirst()).arrow()
                != PathPattern.Arrow.EITHER)) {
      conditions.add(renamed(condition, element, own));
      predicates.remove(term);
      return;
    }
    PathPart part = link.hasSingleEdges() ? PathPart.of(list, link) : null;
    if (part == null) {
      return;
    }
    if (!part.isWhole()) {
      partials.add(new Partial(part, element, condition));
    } else if (!part.ofVertices()) {
      conditions.add(renamed(condition, element, Patterns.edgeNames(body).getFirst()));
      predicates.remove(term);
    } else {
      onVertices.add(renamed(condition, element, reached));
      predicates.remove(term);
      predicates.add(renamed(condition, element, link.left()));
      predicates.add(renamed(condition, element, link.right()));
    }
  }

  /** As {@link Succession.Elements}. */
  private @Nullable String elementOf(Expression list) {
    if (link.isItsEdges(list)) {
      return Patterns.edgeNames(body).getFirst();
    }
    return list instanceof Expression.Variable(String name) && listNames().indexOf(name) > 0
        ? name
        : null;
  }

  private static Expression withNoneForNotAny(Expression term) {
    return term instanceof Expression.Unary(var operator, Expression.Quantified any)
            && operator == UnaryOperator.NOT
            && any.quantifier() == Quantifier.ANY
        ? new Expression.Quantified(Quantifier.NONE, any.variable(), any.list(), any.predicate())
        : term;
  }

  /** For an expression that declares no variables of its own. */
  private static Expression renamed(Expression expression, String from, String to) {
    return expression.equals(new Expression.Variable(from))
        ? new Expression.Variable(to)
        : Expressions.mapChildren(expression, child -> renamed(child, from, to));
  }
}
