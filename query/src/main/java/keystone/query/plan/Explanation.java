package keystone.query.plan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Profile;
import keystone.query.execution.Replanned;
import keystone.query.execution.Stage;
import keystone.query.execution.Step;
import keystone.query.write.InTransactionsStep;
import org.jspecify.annotations.Nullable;

/** Describes a plan as Bolt does: a tree of maps, in which a step's first child is its input. */
public final class Explanation {
  private final Plan plan;
  private final @Nullable Profile profile;

  private Explanation(Plan plan, @Nullable Profile profile) {
    this.plan = plan;
    this.profile = profile;
  }

  /** With a profile, each step also has its counts. */
  public static Map<String, Object> of(Plan plan, List<String> columns, @Nullable Profile profile) {
    Explanation explanation = new Explanation(plan, profile);
    List<Map<String, Object>> input = explanation.describe(plan.pipeline());
    Map<String, Object> arguments = new TreeMap<>(Map.of("Details", String.join(", ", columns)));
    Map<String, Object> root = node("ProduceResults", arguments, input);
    root.put("identifiers", columns);
    if (profile != null) {
      root.put("rows", input.isEmpty() ? 1L : input.getFirst().getOrDefault("rows", 0L));
      root.put("dbHits", 0L);
      addTime(profile, profile.ofResults(), root, arguments);
    }
    return root;
  }

  /** The pipeline's last step, or nothing if it has none. */
  private List<Map<String, Object>> describe(Pipeline pipeline) {
    return pipeline.isUsed() ? describe(pipeline.steps(), List.of()) : List.of();
  }

  private List<Map<String, Object>> describe(List<Step> steps, List<Map<String, Object>> source) {
    List<Map<String, Object>> input = source;
    for (Step step : steps) {
      Step.Description description = step.describe();
      if (description != null) {
        input = List.of(describe(step, description, input));
      }
      Stage after = step instanceof InTransactionsStep batches ? batches.after() : null;
      if (after != null) {
        input = describe(plansOf(after).getFirst().steps(), input);
      }
    }
    return input;
  }

  private Map<String, Object> describe(
      Step step, Step.Description description, List<Map<String, Object>> input) {
    List<Map<String, Object>> children = new ArrayList<>(input);
    description.inner().forEach(inner -> children.addAll(describe(inner)));
    if (step instanceof InTransactionsStep batches) {
      plansOf(batches.eachBatch()).forEach(inner -> children.addAll(describe(inner)));
    }
    if (step instanceof Replanned clause) {
      plansOf(clause).forEach(inner -> children.addAll(describe(inner)));
    }
    plan.subqueries()
        .getOrDefault(step, profile == null ? List.of() : profile.subqueriesOf(step))
        .forEach(inner -> children.addAll(describe(inner)));
    Map<String, Object> arguments =
        new TreeMap<>(Map.of("Details", Text.name(description.details())));
    Map<String, Object> node = node(description.operator(), arguments, children);
    if (profile != null) {
      Profile.Counts counts = profile.of(step);
      arguments.putAll(counts.reading());
      node.put("rows", counts.rows());
      node.put("dbHits", counts.rowsRead());
      addTime(profile, counts, node, arguments);
    }
    return node;
  }

  /** In nanoseconds, in both places where Neo4j's clients look. */
  private static void addTime(
      Profile profile,
      Profile.Counts counts,
      Map<String, Object> node,
      Map<String, Object> arguments) {
    if (profile.showsTimes()) {
      node.put("time", counts.nanos());
      arguments.put("Time", counts.nanos());
    }
  }

  private List<Pipeline> plansOf(Replanned stage) {
    return profile == null ? List.of(stage.pipeline()) : profile.plansOf(stage);
  }

  private static Map<String, Object> node(
      String operator, Map<String, Object> arguments, List<Map<String, Object>> children) {
    Map<String, Object> node = new LinkedHashMap<>();
    node.put("operatorType", operator);
    node.put("args", arguments);
    node.put("identifiers", List.of());
    node.put("children", children);
    return node;
  }
}
