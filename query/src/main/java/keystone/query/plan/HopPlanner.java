package keystone.query.plan;

import java.util.List;
import java.util.Set;
import keystone.cypher.ast.PathPattern;
import keystone.model.read.Comparison;
import keystone.model.read.ReadSpec;
import keystone.query.read.EdgeSlots;
import keystone.query.read.ExpandStep;
import keystone.query.read.Hop;
import keystone.query.read.PushedFilter;
import keystone.query.read.Shortlist;
import org.jspecify.annotations.Nullable;

/** Plans a link that is a single edge, with every filter that its read can take. */
final class HopPlanner {
  private static final Set<Comparison> BOUNDS =
      Set.of(
          Comparison.EQUAL,
          Comparison.LESS,
          Comparison.LESS_OR_EQUAL,
          Comparison.GREATER,
          Comparison.GREATER_OR_EQUAL);

  private final Builder builder;
  private final Predicates predicates;
  private final Uniqueness uniqueness;

  HopPlanner(Builder builder, Predicates predicates, Uniqueness uniqueness) {
    this.builder = builder;
    this.predicates = predicates;
    this.uniqueness = uniqueness;
  }

  void plan(Link link, boolean reversed, @Nullable Shortlist farEnds) {
    PathPattern.Relationship syntax = (PathPattern.Relationship) link.syntax();
    PathPattern.Arrow arrow = Link.oriented(syntax.arrow(), reversed);
    String far = link.to(reversed);
    boolean into = builder.scope.has(far);
    int farLabel = into ? ReadSpec.ANY_LABEL : predicates.labelOf(far);

    List<PushedFilter> filters = predicates.takeConstant(link.name(), _ -> true);
    PushedFilter bound = into ? null : takeBound(link.name());
    int farSlot = into ? builder.vertex(far).slot() : builder.newSlot();
    EdgeSlots edge =
        new EdgeSlots(
            builder.pipeline,
            builder.vertex(link.from(reversed)).slot(),
            farSlot,
            arrow != PathPattern.Arrow.LEFT,
            arrow != PathPattern.Arrow.RIGHT,
            builder.context.typesToRead(syntax.types()));
    List<EdgeSlots> distinctFrom = uniqueness.rivalsOf(link, edge);
    builder.add(
        new ExpandStep(
            new Hop(edge, into, farLabel, filters, bound, distinctFrom, Text.of(link, reversed)),
            builder.pipeline.lastStep(),
            farEnds));

    uniqueness.addEdge(link, edge);
    builder.scope.bind(link.name(), new Binding.Edge(edge, false));
    if (!into) {
      builder.scope.bind(far, new Binding.Vertex(farSlot, farLabel, false));
    }
  }

  private @Nullable PushedFilter takeBound(String edge) {
    for (Predicates.Test test : predicates.pushableOn(edge)) {
      if (BOUNDS.contains(test.comparison())) {
        return predicates.take(test);
      }
    }
    return null;
  }
}
