package keystone.proxy.management;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import keystone.query.graph.StatementCost;
import org.jspecify.annotations.Nullable;

/**
 * What each team's statements have cost through this proxy, in the current period of ten minutes
 * and the one before. Thread-safe, and without a lock for a statement that it knows.
 *
 * <p>A team's table is bounded as in the Space-Saving algorithm: a new statement replaces the
 * lightest one and takes over its weight, so a costly one cannot be kept out by many cheap ones.
 */
public final class StatementCosts {
  private static final long PERIOD_MILLIS = 600_000;
  private static final int PER_TEAM = 50;

  private static final class Sums {
    final long inheritedNanos;
    final LongAdder calls = new LongAdder();
    final LongAdder cpuNanos = new LongAdder();
    final LongAdder elapsedNanos = new LongAdder();
    final LongAdder coldReads = new LongAdder();

    Sums(long inheritedNanos) {
      this.inheritedNanos = inheritedNanos;
    }

    long weight() {
      return inheritedNanos + cpuNanos.sum();
    }
  }

  /** By period, team and statement. */
  private final Map<Long, Map<String, Map<String, Sums>>> periods = new ConcurrentHashMap<>();

  public void add(StatementCost cost, long nowMillis) {
    Map<String, Map<String, Sums>> teams = periods.get(nowMillis / PERIOD_MILLIS);
    Sums sums =
        teams == null ? null : teams.getOrDefault(cost.team(), Map.of()).get(cost.statement());
    sums = sums == null ? enter(cost, nowMillis) : sums;
    sums.calls.add(cost.calls());
    sums.cpuNanos.add(cost.cpuNanos());
    sums.elapsedNanos.add(cost.elapsedNanos());
    sums.coldReads.add(cost.coldReads());
  }

  /** One team's, or with null all, the costliest first. */
  public List<StatementCost> list(@Nullable String ofTeam, long nowMillis) {
    forgetBefore(nowMillis);
    Stream.Builder<StatementCost> all = Stream.builder();
    periods
        .values()
        .forEach(teams ->
            teams.forEach((team, table) -> {
              if (ofTeam == null || ofTeam.equals(team)) {
                table.forEach((text, sums) ->
                    all.add(
                        new StatementCost(
                            team,
                            text,
                            sums.calls.sum(),
                            sums.cpuNanos.sum(),
                            sums.elapsedNanos.sum(),
                            sums.coldReads.sum())));
              }
            }));
    return StatementCost.sum(all.build());
  }

  private synchronized Sums enter(StatementCost cost, long nowMillis) {
    forgetBefore(nowMillis);
    Map<String, Sums> table =
        periods
            .computeIfAbsent(nowMillis / PERIOD_MILLIS, _ -> new ConcurrentHashMap<>())
            .computeIfAbsent(cost.team(), _ -> new ConcurrentHashMap<>());
    Sums sums = table.get(cost.statement());
    if (sums == null) {
      sums = new Sums(table.size() < PER_TEAM ? 0 : removeLightest(table));
      table.put(cost.statement(), sums);
    }
    return sums;
  }

  private static long removeLightest(Map<String, Sums> table) {
    Sums lightest = Collections.min(table.values(), Comparator.comparingLong(Sums::weight));
    table.values().remove(lightest);
    return lightest.weight();
  }

  private void forgetBefore(long nowMillis) {
    periods.keySet().removeIf(period -> Math.abs(nowMillis / PERIOD_MILLIS - period) > 1);
  }
}
