package keystone.query.plan;

import java.util.Comparator;
import java.util.List;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Expression;
import keystone.model.catalog.Unique;
import keystone.model.read.Comparison;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Step;
import keystone.query.expression.VerticesByEntry;
import keystone.query.relational.UnwindStep;
import org.jspecify.annotations.Nullable;

/**
 * A way to find a node by the entries of a unique constraint.
 *
 * @param tests one for each of the constraint's properties. At most one is an IN
 */
record UniqueSeek(String node, Unique unique, List<Predicates.Test> tests) {
  /** Null if no constraint with complete entries has all its properties tested. */
  static @Nullable UniqueSeek find(String node, PlanContext context, Predicates predicates) {
    for (Unique unique : context.catalog.uniques()) {
      if (!context.uses(Optimisation.KEY_LOOKUPS)
          || !unique.findsVertices()
          || !predicates.mustHave(node, context.catalog.labels().name(unique.label()))) {
        continue;
      }
      List<Predicates.Test> tests =
          unique.properties().stream()
              .map(context.catalog.properties()::name)
              .flatMap(key ->
                  predicates.testsOn(node).stream()
                      .filter(test -> test.isExact() && test.key().equals(key))
                      .min(Comparator.comparing(UniqueSeek::isList))
                      .stream())
              .toList();
      if (tests.size() == unique.properties().size()
          && tests.stream().filter(UniqueSeek::isList).count() <= 1) {
        return new UniqueSeek(node, unique, tests);
      }
    }
    return null;
  }

  /** Adds the step, and returns the slot of its candidates. Every predicate is left to apply. */
  int plan(Builder builder, Predicates predicates) {
    List<Evaluator> choices =
        tests.stream()
            .map(test ->
                isList(test) ? test.operand() : new Expression.ListLiteral(List.of(test.operand())))
            .map(builder::compile)
            .toList();
    int slot = builder.newSlot();
    builder.add(
        new UnwindStep(
            new VerticesByEntry(unique, choices, predicates.possibleLabels(node)),
            slot,
            new Step.Description(
                "NodeUniqueIndexSeek", Text.name(node) + " using " + unique.name())));
    return slot;
  }

  private static boolean isList(Predicates.Test test) {
    return test.comparison() == Comparison.IN;
  }
}
