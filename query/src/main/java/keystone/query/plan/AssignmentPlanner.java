package keystone.query.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Assignment;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.model.read.ReadSpec;
import keystone.query.batch.Columns;
import keystone.query.execution.Evaluator;
import keystone.query.expression.Call;
import keystone.query.expression.Constant;
import keystone.query.expression.DynamicNames;
import keystone.query.expression.Slot;
import keystone.query.write.Assignments;
import keystone.query.write.Properties;
import keystone.query.write.UpdateStep;
import org.jspecify.annotations.Nullable;

/** Plans the items of a SET, a REMOVE, an ON CREATE or an ON MATCH. */
final class AssignmentPlanner {
  private AssignmentPlanner() {}

  /** The caller has marked the plan as written, so that values are read as they then are. */
  static UpdateStep plan(Builder builder, List<Clause.Update> clauses) {
    List<Assignment> all =
        clauses.stream().flatMap(clause -> clause.assignments().stream()).toList();
    return new UpdateStep(
        plan(builder, all, List.of(), clauses.size() > 1),
        clauses.stream()
            .flatMap(clause -> stageSizes(builder, clause.assignments()).stream())
            .toList());
  }

  /**
   * As in Neo4j, an item starts a new stage if it reads what the stage so far writes, or writes
   * what that reads. It takes a key of a map for a property too. Neighbouring properties of one
   * element count as one item.
   */
  private static List<Integer> stageSizes(Builder builder, List<Assignment> assignments) {
    List<Integer> sizes = new ArrayList<>();
    Effects stage = new Effects(builder.context, builder.scope);
    int start = 0;
    for (int from = 0, to; from < assignments.size(); from = to) {
      to = from + 1;
      while (to < assignments.size() && areOneItem(assignments.get(to - 1), assignments.get(to))) {
        to++;
      }
      List<Assignment> item = assignments.subList(from, to);
      Effects own =
          new Effects(builder.context, builder.scope).addAssignments(item).addLookups(item);
      if (own.disturbs(stage) || stage.disturbs(own)) {
        sizes.add(from - start);
        start = from;
        stage = own;
      } else {
        stage.addAssignments(item).addLookups(item);
      }
    }
    sizes.add(assignments.size() - start);
    return sizes;
  }

  /** Overwritten values stand just before the rest of their item. */
  private static boolean areOneItem(Assignment one, Assignment next) {
    return one instanceof Assignment.Overwritten
        || (one instanceof Assignment.SetProperty
            && next instanceof Assignment.SetProperty
            && one.target().equals(next.target()));
  }

  /**
   * For assignments whose rows alternate with those of others, as ON CREATE's do with ON MATCH's.
   */
  static Assignments plan(Builder builder, List<Assignment> assignments, List<Assignment> others) {
    return plan(builder, assignments, others, false);
  }

  /**
   * Takes whether each is to be worked out in its turn in any case, with all targets fetched first.
   */
  private static Assignments plan(
      Builder builder, List<Assignment> assignments, List<Assignment> others, boolean inTurn) {
    // A later row's values see the labels that an earlier row has changed.
    for (Assignment assignment : assignments) {
      if (assignment instanceof Assignment.SetLabels change) {
        builder.context.labels.noteChange(
            change,
            change.target() instanceof Expression.Variable(String name)
                    && builder.scope.get(name) instanceof Binding.Vertex vertex
                ? vertex.label()
                : ReadSpec.ANY_LABEL);
      }
    }
    List<Assignments.Item> items = new ArrayList<>();
    Mentions read = new Mentions();
    for (Assignment assignment : assignments) {
      Evaluator target = builder.compile(assignment.target());
      read.add(assignment.value());
      if (!(assignment.target() instanceof Expression.Variable) || inTurn) {
        read.add(assignment.target());
      }
      switch (assignment) {
        case Assignment.SetProperty(_, String key, var value) -> {
          Expression map = new Expression.MapLiteral(Map.of(key, value));
          items.add(
              new Assignments.OfProperties(target, CreatePlanner.properties(builder, map), false));
        }
        case Assignment.Overwritten(_, var value) ->
            items.add(new Assignments.Overwritten(target, builder.compile(value)));
        case Assignment.SetComputed(_, var key, var value) -> {
          read.add(key);
          Evaluator entry =
              Call.pure(
                  List.of(builder.compile(key), builder.compile(value)),
                  (v, _) -> entry(v[0], v[1]));
          items.add(new Assignments.OfProperties(target, new Properties.FromMap(entry), false));
        }
        case Assignment.SetLabels change -> {
          items.add(
              new Assignments.OfLabels(
                  target, new Constant.Fixed(change.labels()), change.present()));
          read.add(change.target());
        }
        case Assignment.SetDynamicLabels change -> {
          Evaluator labels =
              Call.pure(
                  List.of(target, builder.compile(change.value())),
                  (v, _) -> v[0] == null ? null : DynamicNames.in(v[1]));
          items.add(new Assignments.OfLabels(target, labels, change.present()));
          read.add(change.target());
        }
        case Assignment.SetProperties(_, var value, boolean replace) ->
            items.add(
                new Assignments.OfProperties(
                    target, CreatePlanner.properties(builder, value), replace));
      }
    }
    List<Evaluator> vertices = new ArrayList<>();
    for (String name : read.variables) {
      Binding binding = builder.scope.find(name);
      if (binding != null && binding.value() instanceof Slot slot) {
        vertices.add(slot);
      }
    }
    Effects effects = new Effects(builder.context, builder.scope).addAssignments(assignments);
    boolean dependent =
        inTurn
            || effects.disturbs(effects)
            || new Effects(builder.context, builder.scope).addAssignments(others).disturbs(effects)
            || !builder.context.uses(Optimisation.BATCHED_WRITES);
    return new Assignments(items, dependent, vertices, read.subquery);
  }

  private static Map<String, @Nullable Object> entry(@Nullable Object key, @Nullable Object value) {
    if (!(key instanceof String name)) {
      throw Columns.mismatch("a string as the name of a property", key);
    }
    return Collections.singletonMap(name, value);
  }

  /** Whether the assignments could change a property of one of these names. */
  static boolean mayChange(List<Assignment> assignments, Set<String> properties) {
    return assignments.stream()
        .anyMatch(assignment ->
            assignment instanceof Assignment.SetProperty one
                ? properties.contains(one.key())
                : !(assignment instanceof Assignment.SetLabels
                        || assignment instanceof Assignment.SetDynamicLabels)
                    && !properties.isEmpty());
  }
}
