package keystone.monitor.api;

import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import keystone.proxy.bolt.Warnings;
import keystone.query.result.Counter;
import keystone.query.result.Summary;

/** A statement's summary under the Query API's names. */
final class Summaries {
  private static final Map<String, String> PLAN_FIELDS =
      Map.of("args", "arguments", "rows", "records");
  private static final Pattern NEXT_WORD = Pattern.compile("-(.)");

  private Summaries() {}

  static Map<String, Object> fieldsOf(Summary summary, boolean withCounters) {
    Map<String, Object> fields = new LinkedHashMap<>();
    if (withCounters) {
      fields.put("counters", counters(summary.updates()));
    }
    List<Map<String, Object>> notifications = Warnings.notifications(summary);
    if (!notifications.isEmpty()) {
      fields.put("notifications", notifications);
    }
    if (summary.plan() != null) {
      fields.put("queryPlan", plan(summary.plan()));
    }
    if (summary.profile() != null) {
      fields.put("profiledQueryPlan", plan(summary.profile()));
    }
    return fields;
  }

  private static Map<String, Object> counters(Map<Counter, Long> updates) {
    Map<String, Object> counters = new LinkedHashMap<>();
    counters.put("containsUpdates", !updates.isEmpty());
    for (Counter counter : EnumSet.complementOf(EnumSet.of(Counter.RELATIONSHIPS_EXPIRED))) {
      counters.put(
          NEXT_WORD
              .matcher(counter.boltName())
              .replaceAll(word -> word.group(1).toUpperCase(Locale.ROOT)),
          updates.getOrDefault(counter, 0L));
    }
    counters.put("containsSystemUpdates", false);
    counters.put("systemUpdates", 0);
    return counters;
  }

  private static Map<String, Object> plan(Map<?, ?> step) {
    Map<String, Object> renamed = new LinkedHashMap<>();
    step.forEach(
        (name, value) -> renamed.put(PLAN_FIELDS.getOrDefault(name, (String) name), value));
    renamed.computeIfPresent(
        "children",
        (_, children) ->
            ((List<?>) children).stream().map(child -> plan((Map<?, ?>) child)).toList());
    return renamed;
  }
}
