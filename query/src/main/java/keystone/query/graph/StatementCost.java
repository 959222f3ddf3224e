package keystone.query.graph;

import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What one team's runs of one statement have lately cost together.
 *
 * @param statement without its literals
 * @param cpuNanos in proxies and storage nodes
 */
public record StatementCost(
    String team, String statement, long calls, long cpuNanos, long elapsedNanos, long coldReads) {
  public static final Comparator<StatementCost> COSTLIEST_FIRST =
      Comparator.comparingLong(StatementCost::cpuNanos)
          .thenComparingLong(StatementCost::elapsedNanos)
          .reversed();

  /** Undoes {@link #values}. */
  public static StatementCost of(List<?> values) {
    Iterator<?> in = values.iterator();
    return new StatementCost(
        (String) in.next(),
        (String) in.next(),
        (Long) in.next(),
        (Long) in.next(),
        (Long) in.next(),
        (Long) in.next());
  }

  public List<?> values() {
    return List.of(team, statement, calls, cpuNanos, elapsedNanos, coldReads);
  }

  /** One for each team and statement, the costliest first. */
  public static List<StatementCost> sum(Stream<StatementCost> parts) {
    Map<List<String>, StatementCost> sums = new LinkedHashMap<>();
    parts.forEach(
        part -> sums.merge(List.of(part.team, part.statement), part, StatementCost::plus));
    return sums.values().stream().sorted(COSTLIEST_FIRST).toList();
  }

  private StatementCost plus(StatementCost other) {
    return new StatementCost(
        team,
        statement,
        calls + other.calls,
        cpuNanos + other.cpuNanos,
        elapsedNanos + other.elapsedNanos,
        coldReads + other.coldReads);
  }
}
