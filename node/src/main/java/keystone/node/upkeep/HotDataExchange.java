package keystone.node.upkeep;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import keystone.directory.client.NodeAgent;
import keystone.model.io.Level;
import keystone.node.replica.Agenda;
import keystone.node.replica.Copy;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.store.partition.Partition;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Placement;
import keystone.wire.storage.HotDataRequest;
import org.jspecify.annotations.Nullable;

/**
 * Learns what is being read of the partitions whose reads may come to this node, and tells others
 * the same of those that it leads (P8d). Call it on the node's loop only.
 */
public final class HotDataExchange {
  private final NodeParts node;
  private final Network network;
  private final NodeAgent agent;
  private final Agenda agenda;
  private final Int2ObjectMap<Interest> interests = new Int2ObjectOpenHashMap<>();
  private final Map<Integer, HotDataSource> byIncarnation = new TreeMap<>();

  /**
   * Why a partition's reads matter here. After any change, its primary is asked for everything.
   *
   * @param arriving whether this node is to take them in any case
   */
  private record Interest(int node, int incarnation, boolean arriving, @Nullable Copy copy) {}

  public HotDataExchange(NodeParts node, Network network, NodeAgent agent) {
    this.node = node;
    this.network = network;
    this.agent = agent;
    agenda = node.replicas().agendas().addIgnoringWrites("hot data", this::dueAt);
  }

  public void answer(Peer from, HotDataRequest request) {
    List<Partition> held = new ArrayList<>();
    for (int partition : request.partitions()) {
      Replica replica = node.replicas().find(partition);
      Copy copy = replica == null ? null : replica.copy();
      if (copy != null) {
        held.add(copy.data());
      }
    }
    node.store()
        .giveHotData(held, request.from(), request.whole(), request.withBlocks())
        .thenAcceptAsync(
            step -> from.send(new HotDataRequest.Reply(request.id(), step.next(), step.data())),
            node.loop());
  }

  public void tick() {
    boolean mayAsk = node.loop().level().has(Level.THIRD);
    for (int partition : agenda.due()) {
      follow(partition, mayAsk);
    }
    byIncarnation.values().removeIf(HotDataSource::closeIfUnused);
    if (mayAsk && !node.store().holdsEverything()) {
      byIncarnation.values().forEach(HotDataSource::tick);
    }
  }

  private void follow(int partition, boolean mayAsk) {
    Interest now = interestIn(partition);
    Interest before = now == null ? interests.remove(partition) : interests.put(partition, now);
    HotDataSource earlier = before == null ? null : byIncarnation.get(before.incarnation);
    if (earlier != null) {
      earlier.remove(partition);
    }
    node.store().setAwaitsHotData(partition, mayAsk && now != null && now.arriving);
    if (now != null && now.copy != null) {
      byIncarnation
          .computeIfAbsent(
              now.incarnation,
              _ -> new HotDataSource(node, network, agent.image().node(now.node).coreAddress()))
          .add(partition, now.arriving);
    }
  }

  private long dueAt(int partition) {
    return Agenda.nowIf(!Objects.equals(interestIn(partition), interests.get(partition)));
  }

  private @Nullable Interest interestIn(int partition) {
    Placement placement = agent.image().placement(partition);
    CopyId primary = placement.primary();
    CopyId successor = placement.successor();
    boolean arriving = placement.targets().getFirst() == agent.node();
    boolean isNext = arriving || (successor != null && successor.node() == agent.node());
    return isNext && primary.node() != agent.node()
        ? new Interest(
            primary.node(), primary.incarnation(), arriving, node.replicas().get(partition).copy())
        : null;
  }
}
