package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.stream.Collectors;

/**
 * The latest times that any node gave cause to be benched. If there are many, and no one node is
 * behind most of them, the whole cluster is short of something, and benching only adds failovers
 * and joins to its load (P10c).
 */
final class Lapses {
  private static final int MANY = 6;
  private static final long WINDOW_NANOS = SECONDS.toNanos(20);

  private record Lapse(int node, long sinceNanos) {}

  private final ArrayDeque<Lapse> latest = new ArrayDeque<>();

  /** Counts a run of complaints once, by the time at which it began. */
  void add(int node, long sinceNanos) {
    Lapse lapse = new Lapse(node, sinceNanos);
    if (!latest.contains(lapse)) {
      latest.add(lapse);
    }
    if (latest.size() > 2 * MANY) {
      latest.remove();
    }
  }

  boolean areWidespread(long nowNanos) {
    latest.removeIf(lapse -> nowNanos - lapse.sinceNanos > WINDOW_NANOS);
    return latest.size() >= MANY
        && latest.stream()
            .collect(Collectors.groupingBy(Lapse::node, Collectors.counting()))
            .values()
            .stream()
            .allMatch(count -> 2 * count <= latest.size());
  }
}
