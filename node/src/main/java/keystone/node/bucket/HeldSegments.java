package keystone.node.bucket;

import static java.util.Comparator.comparingLong;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;

/**
 * The segments that a node's manifests name, ranked at each endpoint. A flush that absorbs a
 * segment keeps its time, and a merge its version, so there is a rank by each.
 */
final class HeldSegments {
  record Held(int endpoint, int partition, String name, long version, long writtenMillis) {}

  private static final List<Comparator<Held>> ORDERS =
      List.of(
          comparingLong(Held::version).thenComparingLong(Held::writtenMillis),
          comparingLong(Held::writtenMillis).thenComparingLong(Held::version));

  private final Map<Integer, Set<Held>> byPartition = new HashMap<>();
  private final Map<Integer, List<NavigableSet<Held>>> ranksByEndpoint = new HashMap<>();

  /** Replaces one partition's, and tells of each endpoint where that makes a difference. */
  void set(int partition, List<Held> segments, IntConsumer changed) {
    Set<Held> next = new HashSet<>(segments);
    Set<Held> last = byPartition.getOrDefault(partition, Set.of());
    for (Held held : last) {
      if (!next.contains(held)) {
        ranksAt(held.endpoint).forEach(rank -> rank.remove(held));
        changed.accept(held.endpoint);
      }
    }
    for (Held held : next) {
      if (!last.contains(held)) {
        ranksAt(held.endpoint).forEach(rank -> rank.add(held));
        changed.accept(held.endpoint);
      }
    }
    byPartition.compute(partition, (_, _) -> next.isEmpty() ? null : next);
  }

  List<Held> newestAt(int endpoint) {
    return ranksAt(endpoint).stream()
        .filter(rank -> !rank.isEmpty())
        .map(NavigableSet::last)
        .toList();
  }

  private List<NavigableSet<Held>> ranksAt(int endpoint) {
    return ranksByEndpoint.computeIfAbsent(
        endpoint,
        _ ->
            ORDERS.stream()
                .map(order -> order.thenComparing(Held::name).thenComparingInt(Held::partition))
                .<NavigableSet<Held>>map(TreeSet::new)
                .toList());
  }
}
