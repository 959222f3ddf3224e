package keystone.query.result;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is known once a statement has ended.
 *
 * @param counters those that are not zero
 * @param plan for EXPLAIN, the plan in the form of Bolt's {@code plan}
 * @param profile for PROFILE, the plan and its counts in the form of Bolt's {@code profile}
 * @param notice what a schema command has done that its text does not say
 * @param releases a sentence for each key that was released for the statement
 */
public record Summary(
    Map<Counter, Long> counters,
    @Nullable Map<String, Object> plan,
    @Nullable Map<String, Object> profile,
    List<UnknownName> warnings,
    @Nullable Notice notice,
    List<String> releases) {
  public static final Summary EMPTY = new Summary(Map.of(), null, null);

  /** A notification about the schema, with its GQL status and the last part of its code. */
  public record Notice(String status, String code, String title, String text) {}

  /** One without releases. */
  public Summary(
      Map<Counter, Long> counters,
      @Nullable Map<String, Object> plan,
      @Nullable Map<String, Object> profile,
      List<UnknownName> warnings,
      @Nullable Notice notice) {
    this(counters, plan, profile, warnings, notice, List.of());
  }

  /** One without a notice. */
  public Summary(
      Map<Counter, Long> counters,
      @Nullable Map<String, Object> plan,
      @Nullable Map<String, Object> profile,
      List<UnknownName> warnings) {
    this(counters, plan, profile, warnings, null);
  }

  /** One without warnings. */
  public Summary(
      Map<Counter, Long> counters,
      @Nullable Map<String, Object> plan,
      @Nullable Map<String, Object> profile) {
    this(counters, plan, profile, List.of());
  }

  public Summary withReleases(List<String> released) {
    return new Summary(counters, plan, profile, warnings, notice, released);
  }

  /** How many edges it wrote with a time that had expired. */
  public long lateEdges() {
    return counters.getOrDefault(Counter.RELATIONSHIPS_EXPIRED, 0L);
  }

  /** The counters that depend on the graph alone, and not on how far its edges have expired. */
  public Map<Counter, Long> updates() {
    if (lateEdges() == 0) {
      return counters;
    }
    Map<Counter, Long> updates = new EnumMap<>(counters);
    updates.remove(Counter.RELATIONSHIPS_EXPIRED);
    return updates;
  }
}
