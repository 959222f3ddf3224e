package keystone.directory.balance;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Places a new cluster's partitions on a few sets of nodes, each of which holds many.
 *
 * <p>A node replicates to each peer in one batch. With its partitions scattered over a large
 * cluster, every record would travel alone. So a node is in about two sets, and has four peers
 * however large the cluster is. With one set, its failure would fall on just two.
 */
final class FirstPlacement {
  private static final int SETS_PER_NODE = 2;
  private static final int MOST_SETS_TRIED = 64;
  private static final int MOST_SLACK = 2;

  private FirstPlacement() {}

  /** Each partition's targets, with its primary first. */
  static List<List<Integer>> of(int partitions, NodeLoads loads, RandomGenerator random) {
    int nodes = loads.heaviestFirst().size();
    int copies = Math.min(Planner.COPIES, nodes);
    boolean fewPeersAnyway = nodes - 1 <= SETS_PER_NODE * (copies - 1);
    int leastSets =
        fewPeersAnyway ? partitions : nodes % copies == 0 ? SETS_PER_NODE * nodes / copies : nodes;
    ArrayDeque<List<Integer>> sets = new ArrayDeque<>();
    List<List<Integer>> all = new ArrayList<>();
    Map<List<Integer>, Integer> successions = new HashMap<>();
    while (all.size() < partitions) {
      // Loads may drift apart a little, until the last partitions have to even them out.
      int slack = Math.min(MOST_SLACK, (partitions - all.size()) / nodes);
      List<Integer> set = sets.size() < leastSets ? null : takeEvenSet(sets, loads, slack);
      if (set == null) {
        set = new ArrayList<>();
        while (set.size() < copies) {
          set.add(requireNonNull(loads.bestBeside(set, -1)).node);
        }
      }
      sets.add(set);
      set.forEach(node -> loads.add(node, 1));
      all.add(spreadSuccessors(withPrimaryFirst(set, loads, random), successions));
    }
    return all;
  }

  /** The set that was used longest ago, of those that would leave the load even, if any would. */
  private static @Nullable List<Integer> takeEvenSet(
      ArrayDeque<List<Integer>> sets, NodeLoads loads, int slack) {
    for (int left = Math.min(MOST_SETS_TRIED, sets.size()); left > 0; left--) {
      List<Integer> set = sets.remove();
      if (set.stream().allMatch(node -> isLight(node, set, loads, slack))) {
        return set;
      }
      sets.add(set);
    }
    return null;
  }

  private static boolean isLight(int node, List<Integer> set, NodeLoads loads, int slack) {
    NodeLoads.Tally rival =
        loads.bestBeside(set.stream().filter(other -> other != node).toList(), -1);
    return loads.of(node).load <= requireNonNull(rival).load + slack;
  }

  /**
   * Puts the backup second that follows this primary least often, so that all share its failure.
   */
  private static List<Integer> spreadSuccessors(
      List<Integer> targets, Map<List<Integer>, Integer> successions) {
    if (targets.size() > 1) {
      int primary = targets.getFirst();
      Integer successor =
          Collections.min(
              targets.subList(1, targets.size()),
              Comparator.comparingInt(node -> successions.getOrDefault(List.of(primary, node), 0)));
      Collections.swap(targets, 1, targets.indexOf(successor));
      successions.merge(List.of(primary, successor), 1, Integer::sum);
    }
    return targets;
  }

  private static List<Integer> withPrimaryFirst(
      List<Integer> set, NodeLoads loads, RandomGenerator random) {
    List<Integer> targets = new ArrayList<>(set);
    Collections.shuffle(targets, random);
    Integer primary =
        Collections.min(targets, Comparator.comparingInt(node -> loads.of(node).primaries));
    Collections.swap(targets, 0, targets.indexOf(primary));
    loads.of(primary).primaries++;
    return targets;
  }
}
