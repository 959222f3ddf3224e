package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.Collectors;

/**
 * The latest times that any node gave cause to be benched. If there are many, a good share of the
 * nodes has had one, and no one node is behind most of them, the whole cluster is short of
 * something, and benching only adds failovers and joins to its load (P10c).
 */
final class Lapses {
  /** Fewer say nothing, however small the cluster. */
  private static final int MANY = 6;

  /**
   * Among many nodes a few always have one, so they are widespread only if one node in this many
   * has.
   */
  private static final int NODES_PER_LAPSED_ONE = 4;

  private static final long WINDOW_NANOS = SECONDS.toNanos(20);

  private record Lapse(int node, long sinceNanos) {}

  private final ArrayDeque<Lapse> latest = new ArrayDeque<>();

  /** When each node's last began, in the order in which they were counted. */
  private final SequencedMap<Integer, Long> sinceNanosByNode = new LinkedHashMap<>();

  /** Counts a run of complaints once, by the time at which it began. */
  void add(int node, long sinceNanos) {
    Lapse lapse = new Lapse(node, sinceNanos);
    if (!latest.contains(lapse)) {
      latest.add(lapse);
      sinceNanosByNode.putLast(node, sinceNanos);
    }
    if (latest.size() > 2 * MANY) {
      latest.remove();
    }
  }

  boolean areWidespread(int liveNodes, long nowNanos) {
    while (!sinceNanosByNode.isEmpty()
        && nowNanos - sinceNanosByNode.firstEntry().getValue() > WINDOW_NANOS) {
      sinceNanosByNode.pollFirstEntry();
    }
    latest.removeIf(lapse -> nowNanos - lapse.sinceNanos > WINDOW_NANOS);
    return latest.size() >= MANY
        && sinceNanosByNode.size() >= liveNodes / NODES_PER_LAPSED_ONE
        && latest.stream()
            .collect(Collectors.groupingBy(Lapse::node, Collectors.counting()))
            .values()
            .stream()
            .allMatch(count -> 2 * count <= latest.size());
  }
}
