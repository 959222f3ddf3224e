package keystone.bench.check;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongConsumer;
import keystone.bench.graph.EdgeList;

/**
 * The benchmark's four traversals over one view of the model, as plain forward loops. Each counts
 * only edges from {@code sinceSeconds} on. Every result can only grow when edges or flags are
 * added, which is what lets two views bound an answer. For one thread.
 */
final class Traversals {
  private final Model model;
  private final EdgeList[] scratch = {new EdgeList(), new EdgeList(), new EdgeList()};
  private long verticesRead;
  private long edgesRead;

  Traversals(Model model) {
    this.model = model;
  }

  /** Vertices whose edges or properties were read so far, once for each path that reached them. */
  long verticesRead() {
    return verticesRead;
  }

  /** Edges met so far within the time window. */
  long edgesRead() {
    return edgesRead;
  }

  /** Returns how many other accounts share a device, and how many of those are flagged. */
  long[] sharedDevices(View view, long account, long sinceSeconds) {
    LongSet linked = new LongOpenHashSet();
    long flagged = 0;
    EdgeList devices = read(model.devices, account, view, 0);
    for (int i = 0; i < devices.size(); i++) {
      if (within(devices, i, sinceSeconds)) {
        EdgeList users = read(model.users, devices.far(i), view, 1);
        for (int j = 0; j < users.size(); j++) {
          long user = users.far(j);
          if (within(users, j, sinceSeconds) && user != account && linked.add(user)) {
            flagged += model.flags.flagged(user, view) ? 1 : 0;
          }
        }
      }
    }
    verticesRead += linked.size();
    return new long[] {linked.size(), flagged};
  }

  /** Returns what each account two transfers away received on the second, by the account's id. */
  Long2LongMap payeeTotals(View view, long account, long sinceSeconds) {
    Long2LongOpenHashMap totals = new Long2LongOpenHashMap(64);
    EdgeList first = read(model.transfers, account, view, 0);
    for (int i = 0; i < first.size(); i++) {
      if (within(first, i, sinceSeconds)) {
        EdgeList second = read(model.transfers, first.far(i), view, 1);
        for (int j = 0; j < second.size(); j++) {
          if (within(second, j, sinceSeconds)) {
            totals.addTo(model.graph.accountId(second.far(j)), second.amountCents(j));
          }
        }
      }
    }
    return totals;
  }

  /** Counts the accounts at the end of three transfers, each later than the one before. */
  long reach(View view, long account, long sinceSeconds) {
    LongSet reached = new LongOpenHashSet(512);
    forEachThreeHops(view, account, sinceSeconds, true, reached::add);
    return reached.size();
  }

  /** Counts the paths of three transfers that return. Without self-loops none repeats an edge. */
  long rings(View view, long account, long sinceSeconds) {
    long[] rings = {0};
    forEachThreeHops(view, account, sinceSeconds, false, end -> rings[0] += end == account ? 1 : 0);
    return rings[0];
  }

  private void forEachThreeHops(
      View view, long account, long sinceSeconds, boolean inTimeOrder, LongConsumer ends) {
    EdgeList first = read(model.transfers, account, view, 0);
    for (int i = 0; i < first.size(); i++) {
      if (!within(first, i, sinceSeconds)) {
        continue;
      }
      EdgeList second = read(model.transfers, first.far(i), view, 1);
      for (int j = 0; j < second.size(); j++) {
        if (!within(second, j, sinceSeconds)
            || (inTimeOrder && second.tsSeconds(j) <= first.tsSeconds(i))) {
          continue;
        }
        EdgeList third = read(model.transfers, second.far(j), view, 2);
        for (int k = 0; k < third.size(); k++) {
          if (within(third, k, sinceSeconds)
              && (!inTimeOrder || third.tsSeconds(k) > second.tsSeconds(j))) {
            ends.accept(third.far(k));
          }
        }
      }
    }
  }

  private EdgeList read(Adjacency adjacency, long vertex, View view, int hop) {
    verticesRead++;
    return adjacency.edges(vertex, view, scratch[hop]);
  }

  private boolean within(EdgeList edges, int edge, long sinceSeconds) {
    boolean within = edges.tsSeconds(edge) >= sinceSeconds;
    edgesRead += within ? 1 : 0;
    return within;
  }
}
