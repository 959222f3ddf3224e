package keystone.proxy.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.model.io.ByteReader;
import keystone.runtime.Loop;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.NodeInfo;
import keystone.wire.health.HealthMonitor;
import keystone.wire.health.PeerHealth;
import keystone.wire.storage.StorageTags;
import org.jspecify.annotations.Nullable;

/**
 * The node through which one loop reaches each group of nodes (R12). A group lies within one zone,
 * so a hedge never takes the relay that its read took. Relays are judged beside each other, by
 * probes that they answer themselves, and more strictly than the nodes behind them.
 */
final class Relays {
  /**
   * A proxy sends a packet to each group, and a relay one to each node of its own. So a group is
   * the root of the nodes, but a smaller one than this spares the proxy too few.
   */
  private static final int LEAST_GROUP_NODES = 16;

  /**
   * With more, a relay fills its packets to the nodes better, but returns more than it can send.
   */
  private static final int PROXIES_A_RELAY = 8;

  private static final long LATE_MARGIN_NANOS = MILLISECONDS.toNanos(4);

  private final Loop loop;
  private final Network network;
  private final Runnable onTrouble;
  private final HealthMonitor monitor;
  private final Int2ObjectOpenHashMap<Relay> byNode = new Int2ObjectOpenHashMap<>();

  /** By node, those of its group that could relay. */
  private final List<List<NodeInfo>> groups = new ArrayList<>();

  private List<NodeInfo> nodes = List.of();
  private int groupCount;

  /** One process, as a relay. */
  final class Relay implements Receiver {
    final NodeInfo node;
    final PeerHealth health;
    private final Network.Link peer;
    // Closed in a fixed order, so that a seed replays.
    private final Map<Receiver, Network.Link> ways = new LinkedHashMap<>();
    private long probes;
    private boolean probedThisTurn;
    private @Nullable NodeInfo lateBehind;
    private long lateBehindAtNanos;
    private long bypassedUntilNanos = loop.nowNanos();

    private Relay(NodeInfo node) {
      this.node = node;
      peer = network.connect(node.readAddress(), this);
      health = monitor.add(node.profile().zone());
    }

    @Override
    public void receive(Peer from, int tag, ByteReader body) {
      if (tag == StorageTags.READ_REPLY) {
        health.answered(body.readVarLong(), loop.nowNanos());
      }
    }

    @Override
    public void disconnected(Peer broken) {
      health.broke();
      onTrouble.run();
    }

    /** A break of the link that this returns is the relay's, and says nothing of the node. */
    Peer wayFor(Receiver answers) {
      return ways.computeIfAbsent(
          answers,
          _ ->
              network.connect(
                  node.readAddress(), (from, tag, body) -> answers.receive(from, tag, body)));
    }

    /** Two nodes that fall late together behind it have it in common, though it answers probes. */
    void noteLateBehind(NodeInfo late, long sentAtNanos, long nowNanos) {
      if (lateBehind != null
          && lateBehind.id() != late.id()
          && lateBehindAtNanos - sentAtNanos > 0) {
        bypassedUntilNanos = nowNanos + ReadPaths.DIRECT_NANOS;
        loop.execute(onTrouble);
      }
      lateBehind = late;
      lateBehindAtNanos = nowNanos;
    }

    boolean isBypassed() {
      return loop.nowNanos() - bypassedUntilNanos < 0;
    }

    /** A probe travels with each turn's reads, so a relay is found late before their nodes are. */
    private void probeIfDue(long nowNanos) {
      if ((health.isHealthy() && !probedThisTurn) || health.isDueProbe(nowNanos)) {
        probedThisTurn = true;
        loop.atEndOfTurn(() -> probedThisTurn = false);
        peer.send(ReadLinks.probe(++probes));
        health.sent(probes, nowNanos);
      }
    }
  }

  Relays(Loop loop, Network network, Runnable onTrouble) {
    this.loop = loop;
    this.network = network;
    this.onTrouble = onTrouble;
    this.monitor = new HealthMonitor(loop, LATE_MARGIN_NANOS, onTrouble);
  }

  /** The relay for a read that is about to be sent, or null if its group has no healthy one. */
  @Nullable Relay of(NodeInfo node, ClusterImage image, long session, long nowNanos) {
    regroup(image.nodes());
    List<NodeInfo> group = groups.get(node.id());
    int count =
        Math.min(
            Math.max(2, Math.ceilDiv(image.knownProxies().size(), PROXIES_A_RELAY)), group.size());
    for (int step = 0; step < count; step++) {
      Relay relay = relayOn(group.get((int) ((session + step) % count)));
      relay.probeIfDue(nowNanos);
      if (relay.health.isHealthy()) {
        return relay;
      }
    }
    return null;
  }

  int groupCount(List<NodeInfo> allNodes) {
    regroup(allNodes);
    return groupCount;
  }

  private Relay relayOn(NodeInfo node) {
    Relay relay = byNode.get(node.id());
    if (relay == null || relay.node.incarnation() != node.incarnation()) {
      if (relay != null) {
        monitor.remove(relay.health);
        relay.peer.close();
        relay.ways.values().forEach(Network.Link::close);
      }
      relay = new Relay(node);
      byNode.put(node.id(), relay);
    }
    return relay;
  }

  private void regroup(List<NodeInfo> allNodes) {
    if (allNodes.equals(nodes)) {
      return;
    }
    nodes = allNodes;
    groupCount = 0;
    groups.clear();
    int groupNodes = Math.max(LEAST_GROUP_NODES, (int) Math.sqrt(allNodes.size()));
    Map<String, Integer> seen = new HashMap<>();
    Map<String, List<NodeInfo>> filling = new HashMap<>();
    for (NodeInfo node : allNodes) {
      String zone = node.profile().zone();
      if (seen.merge(zone, 1, Integer::sum) % groupNodes == 1) {
        filling.remove(zone);
        groupCount++;
      }
      List<NodeInfo> group = filling.computeIfAbsent(zone, _ -> new ArrayList<>());
      if (node.alive() && !node.isBenched()) {
        group.add(node);
      }
      groups.add(group);
    }
  }
}
