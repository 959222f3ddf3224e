package keystone.directory.balance;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Which nodes would share a partition once all targets are met. A node sends each such peer its own
 * packets, so moves keep their number low (P15). It passes from each plan to the next.
 */
final class PeerGraph {
  /** Twice what a new cluster's nodes have, which leaves moves somewhere to go. */
  private static final int MOST_PEERS = 8;

  /** For each node, how many partitions it shares with each peer. */
  private final List<Map<Integer, Integer>> shared = new ArrayList<>();

  /** For each partition, the targets that those counts include. */
  private final List<List<Integer>> counted = new ArrayList<>();

  /** Counts again the partitions whose targets differ, as after a plan that was not carried out. */
  void follow(Layout layout, int nodes) {
    while (shared.size() < nodes) {
      shared.add(new TreeMap<>());
    }
    while (counted.size() < layout.partitionCount()) {
      counted.add(List.of());
    }
    for (int partition = 0; partition < layout.partitionCount(); partition++) {
      retarget(partition, layout.targets(partition));
    }
  }

  Set<Integer> peersOf(int node) {
    return shared.get(node).keySet();
  }

  /** Whether the node can join these others without giving any of them too many peers. */
  boolean admits(int node, List<Integer> others) {
    int strangers = 0;
    for (int other : others) {
      if (!peersOf(node).contains(other)) {
        strangers++;
        if (peersOf(other).size() >= MOST_PEERS || peersOf(node).size() + strangers > MOST_PEERS) {
          return false;
        }
      }
    }
    return true;
  }

  void retarget(int partition, List<Integer> targets) {
    List<Integer> before = counted.set(partition, targets);
    if (!before.equals(targets)) {
      count(before, -1);
      count(targets, 1);
    }
  }

  private void count(List<Integer> targets, int change) {
    for (int node : targets) {
      for (int peer : targets) {
        if (peer != node) {
          shared.get(node).merge(peer, change, (old, more) -> old + more == 0 ? null : old + more);
        }
      }
    }
  }
}
