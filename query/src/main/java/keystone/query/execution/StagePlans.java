package keystone.query.execution;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** For PROFILE, the different plans that each {@link Replanned} part has run. */
final class StagePlans {
  private final IdentityHashMap<Replanned, List<Pipeline>> byStage = new IdentityHashMap<>();
  private final IdentityHashMap<Step, List<Pipeline>> subqueries = new IdentityHashMap<>();

  /** Adds a plan, unless it looks like an earlier one. Then it pairs each step with that one's. */
  void add(
      Replanned stage,
      Pipeline plan,
      Map<Step, List<Pipeline>> inner,
      BiConsumer<Step, Step> same) {
    inner.forEach(subqueries::put);
    List<Step> steps = shownSteps(plan);
    List<Pipeline> plans = byStage.computeIfAbsent(stage, _ -> new ArrayList<>());
    for (Pipeline earlier : plans) {
      List<Step> others = shownSteps(earlier);
      if (looks(steps).equals(looks(others))) {
        for (int i = 0; i < steps.size(); i++) {
          same.accept(steps.get(i), others.get(i));
        }
        return;
      }
    }
    plans.add(plan);
  }

  /** Its first plan, if it never ran. */
  List<Pipeline> of(Replanned stage) {
    return byStage.getOrDefault(stage, List.of(stage.pipeline()));
  }

  List<Pipeline> subqueriesOf(Step step) {
    return subqueries.getOrDefault(step, List.of());
  }

  private List<Step> shownSteps(Pipeline pipeline) {
    List<Step> shown = new ArrayList<>();
    for (Step step : pipeline.isUsed() ? pipeline.steps() : List.<Step>of()) {
      Step.Description description = step.describe();
      if (description != null) {
        shown.add(step);
        description.inner().forEach(inner -> shown.addAll(shownSteps(inner)));
        subqueriesOf(step).forEach(inner -> shown.addAll(shownSteps(inner)));
      }
    }
    return shown;
  }

  private static List<String> looks(List<Step> steps) {
    return steps.stream()
        .flatMap(step -> Stream.ofNullable(step.describe()))
        .map(description -> description.operator() + " " + description.details())
        .toList();
  }
}
