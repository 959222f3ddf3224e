package keystone.query.plan;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Assignment;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.read.ReadSpec;
import keystone.query.execution.Evaluator;
import keystone.query.write.Assignments;
import keystone.query.write.Batching;
import keystone.query.write.MergePlan;
import keystone.query.write.MergeStep;
import keystone.query.write.NewElement;

/** Plans a MERGE: a match of its pattern, and a creation of it that fills the same slots. */
final class MergePlanner {
  private final Builder builder;
  private final PlanContext context;
  private final Clause.Merge merge;

  MergePlanner(Builder builder, Clause.Merge merge) {
    this.builder = builder;
    this.context = builder.context;
    this.merge = merge;
  }

  /**
   * Whether the pattern's values are the same for each row whatever the rows before it have merged.
   */
  static boolean valuesStay(Builder builder, Clause.Merge merge) {
    Effects values = new Effects(builder.context, builder.scope);
    merge.pattern().nodes().forEach(node -> values.add(node.properties()));
    merge
        .pattern()
        .links()
        .forEach(link -> values.add(((PathPattern.Relationship) link).properties()));
    merge.pattern().nameSources().forEach(values::add);
    return builder.context.uses(Optimisation.BATCHED_WRITES)
        && !new Effects(builder.context, builder.scope).addAll(List.of(merge)).disturbs(values);
  }

  void plan() {
    // The pattern's values are worked out once, before anything is merged, for both to use.
    PathPattern pattern =
        Patterns.rewritten(
            Patterns.named(merge.pattern(), context),
            Objects::requireNonNull,
            map -> Patterns.evaluated(builder, map));
    List<String> bound = new ArrayList<>();
    for (int i = 0; i < pattern.nodes().size(); i++) {
      if (builder.scope.has(Patterns.nodeName(pattern, i))) {
        bound.add(Patterns.nodeName(pattern, i));
        builder.vertex(bound.getLast());
      }
    }
    builder.markWritten();
    Builder match = builder.nested(builder.scope.copy());
    PathPattern unnamedPath =
        new PathPattern(null, pattern.selector(), pattern.nodes(), pattern.links());
    new MatchPlanner(match, List.of(unnamedPath), null, RowOrder.of(merge)).plan();
    List<NewElement> create =
        new CreatePlanner(builder)
            .add(pattern, name -> match.slotOf(match.scope.get(name).value(), name));
    forgetUncertainLabels(pattern, bound);
    builder.markWritten();

    boolean undirected =
        pattern.links().size() == 1
            && ((PathPattern.Relationship) pattern.links().getFirst()).arrow()
                == PathPattern.Arrow.EITHER;
    boolean unorderedEnds = undirected && bound.size() == 2;
    Set<String> matchedOn = properties(pattern, false);
    boolean batched =
        pattern.links().size() <= 1
            && (!undirected || unorderedEnds)
            && !disturbs(merge.onCreate(), matchedOn)
            && !disturbs(merge.onMatch(), matchedOn)
            && !changesOwnLabels();
    Set<String> withKeys = properties(pattern, true);
    Batching batching =
        Batching.of(
            batched, !disturbs(merge.onCreate(), withKeys) && !disturbs(merge.onMatch(), withKeys));
    boolean byKey =
        pattern.links().isEmpty()
            && matchedOn.isEmpty()
            && pattern.nodes().getFirst().labels() instanceof LabelExpression.Name;
    if (pattern.variable() != null) {
      // For the actions, which run within the step.
      Evaluator path =
          Patterns.path(builder, Patterns.nodeName(pattern, 0), Patterns.edgeNames(pattern));
      builder.scope.bind(pattern.variable(), new Binding.Value(path));
    }
    Assignments onCreate = AssignmentPlanner.plan(builder, merge.onCreate(), merge.onMatch());
    Assignments onMatch = AssignmentPlanner.plan(builder, merge.onMatch(), merge.onCreate());
    builder.add(
        new MergeStep(
            new MergePlan(
                match.pipeline, create, onCreate, onMatch, byKey, batching, unorderedEnds)));
    Patterns.bindPath(builder, pattern);
  }

  /** A vertex that is matched need not be identified by the label that a new one would get. */
  private void forgetUncertainLabels(PathPattern pattern, List<String> bound) {
    Set<String> seen = new HashSet<>(bound);
    for (int i = 0; i < pattern.nodes().size(); i++) {
      String name = Patterns.nodeName(pattern, i);
      Binding.Vertex vertex = builder.vertex(name);
      LabelExpression labels = pattern.nodes().get(i).labels();
      List<LabelExpression> tests = labels == null ? List.of() : List.of(labels);
      if (seen.add(name) && context.labels.soleLabel(tests) != vertex.label()) {
        builder.scope.bind(name, new Binding.Vertex(vertex.slot(), ReadSpec.ANY_LABEL, false));
      }
    }
  }

  /** The properties that the pattern matches on. A key changes only if it is yet to be given. */
  private Set<String> properties(PathPattern pattern, boolean withKeys) {
    Set<String> names = new HashSet<>();
    for (PathPattern.Node node : pattern.nodes()) {
      int label =
          node.labels() == null
              ? Catalog.UNLABELLED
              : context.labels.soleLabel(List.of(node.labels()));
      Patterns.entries(node.properties()).keySet().stream()
          .filter(key -> withKeys || !context.isKey(label, key))
          .forEach(names::add);
    }
    for (PathPattern.Link link : pattern.links()) {
      names.addAll(Patterns.entries(((PathPattern.Relationship) link).properties()).keySet());
    }
    return names;
  }

  /** Whether its actions add or remove a label that it matches on, besides one with a key. */
  private boolean changesOwnLabels() {
    Set<String> changed = new HashSet<>();
    new Effects(context, builder.scope)
        .addAll(List.of(merge))
        .labelChanges()
        .forEach(change -> changed.addAll(change.labels()));
    return merge.pattern().nodes().stream()
        .flatMap(node -> Stream.ofNullable(node.labels()))
        .flatMap(test -> test.names().stream())
        .anyMatch(label -> changed.contains(label) && !LabelMarks.hasKey(label, context.catalog));
  }

  /** Whether one row's actions could change what a later row matches, or see what it creates. */
  private static boolean disturbs(List<Assignment> actions, Set<String> matchedOn) {
    return AssignmentPlanner.mayChange(actions, matchedOn)
        || actions.stream().anyMatch(action -> new Mentions().add(action).subquery);
  }
}
