package keystone.directory.state;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;

/**
 * The placements, indexed by node, so that no question about a node takes a pass over the
 * partitions. It is updated with each placement, and is never stored.
 */
public final class Holdings {
  private static final class OfNode {
    /** Those that it holds or ought to. */
    final BitSet partitions = new BitSet();

    /** How many of those each other node is involved in. */
    final Int2IntMap peers = new Int2IntOpenHashMap();

    /** How many of the partitions that it leads would pass to each other node. */
    final Int2IntMap successors = new Int2IntOpenHashMap();

    /** Its copies in the in-sync sets, by incarnation. */
    final Int2IntMap copies = new Int2IntOpenHashMap();

    int timesTarget;
  }

  private final List<OfNode> nodes = new ArrayList<>();

  /** Whether any in-sync set names a copy of the node's latest process, suspected or not. */
  public boolean isInSync(NodeInfo node) {
    return of(node.id()).copies.containsKey(node.incarnation());
  }

  /** Whether any in-sync set names a copy on the node that is not alive. */
  boolean hasDeadCopies(NodeInfo node) {
    return of(node.id()).copies.size() > (node.alive() && isInSync(node) ? 1 : 0);
  }

  public boolean isTarget(int node) {
    return of(node).timesTarget > 0;
  }

  /** The nodes that hold copies, or all of them before any does. */
  public List<NodeInfo> holders(List<NodeInfo> all) {
    List<NodeInfo> holders = all.stream().filter(node -> !of(node.id()).copies.isEmpty()).toList();
    return holders.isEmpty() ? all : holders;
  }

  /** A copy of the set of partitions that the node holds or ought to. */
  public BitSet partitionsOf(int node) {
    return (BitSet) of(node).partitions.clone();
  }

  /** The other nodes of those partitions, in rising order. */
  public IntStream peersOf(int node) {
    return of(node).peers.keySet().intStream().sorted();
  }

  /** The nodes that would take over the partitions that this one leads, in any order. */
  public IntStream successorsOf(int node) {
    return of(node).successors.keySet().intStream();
  }

  void add(Placement placement) {
    countCopies(placement, 1);
    countInvolved(placement.partition(), involved(placement), 1);
  }

  void replace(Placement old, Placement next) {
    countCopies(next, 1);
    countCopies(old, -1);
    int[] before = involved(old);
    int[] after = involved(next);
    if (!Arrays.equals(before, after)) {
      countInvolved(old.partition(), before, -1);
      countInvolved(next.partition(), after, 1);
    }
  }

  private void countCopies(Placement placement, int change) {
    for (CopyId copy : placement.inSync()) {
      count(of(copy.node()).copies, copy.incarnation(), change);
    }
    for (int target : placement.targets()) {
      of(target).timesTarget += change;
    }
    CopyId successor = placement.successor();
    if (successor != null) {
      count(of(placement.primary().node()).successors, successor.node(), change);
    }
  }

  private void countInvolved(int partition, int[] involved, int change) {
    for (int node : involved) {
      of(node).partitions.set(partition, change > 0);
      for (int peer : involved) {
        if (peer != node) {
          count(of(node).peers, peer, change);
        }
      }
    }
  }

  private static int[] involved(Placement placement) {
    int[] involved = new int[placement.targets().size() + placement.inSync().size()];
    int size = 0;
    for (int target : placement.targets()) {
      involved[size++] = target;
    }
    for (CopyId copy : placement.inSync()) {
      if (!placement.targets().contains(copy.node())) {
        involved[size++] = copy.node();
      }
    }
    return Arrays.copyOf(involved, size);
  }

  private static void count(Int2IntMap counts, int key, int change) {
    int count = counts.get(key) + change;
    if (count == 0) {
      counts.remove(key);
    } else {
      counts.put(key, count);
    }
  }

  private OfNode of(int node) {
    while (nodes.size() <= node) {
      nodes.add(new OfNode());
    }
    return nodes.get(node);
  }
}
