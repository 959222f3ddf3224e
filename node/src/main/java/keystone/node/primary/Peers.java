package keystone.node.primary;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import keystone.runtime.Alarm;
import keystone.runtime.Loop;
import keystone.wire.Network;
import keystone.wire.Receiver;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;
import keystone.wire.health.HealthMonitor;
import org.jspecify.annotations.Nullable;

/** The latest process of every node. A link connects only when it is first used. */
final class Peers {
  private final Loop loop;
  private final Network network;
  private final HealthMonitor monitor;
  private final Receiver replies;
  private final Alarm nextRound;
  private final List<PeerNode> byNode = new ArrayList<>();
  private final Long2IntMap byProcess = new Long2IntOpenHashMap();

  /** Those with something to be sent, which are a few however wide the cluster. */
  private final BitSet waiting = new BitSet();

  Peers(Loop loop, Network network, HealthMonitor monitor, Receiver replies, Runnable round) {
    this.nextRound = new Alarm(loop, round);
    this.monitor = monitor;
    this.loop = loop;
    this.network = network;
    this.replies = replies;
  }

  /**
   * A node that was suspected may have been the one out of reach, so it times all afresh (P10g).
   */
  void update(ClusterImage image, int self) {
    boolean wasAway = !image.node(self).alive();
    for (NodeInfo node : image.nodes()) {
      if (node.id() == byNode.size()) {
        byNode.add(connect(node));
      } else if (byNode.get(node.id()).incarnation() != node.incarnation()) {
        PeerNode old = byNode.set(node.id(), connect(node));
        old.close();
        byProcess.remove(old.process());
        monitor.remove(old.health());
      }
      if (wasAway || !node.alive()) {
        byNode.get(node.id()).presumeDead();
      }
    }
  }

  PeerNode ofNode(int node) {
    return byNode.get(node);
  }

  /** The process that holds a copy, or null if a later one has replaced it. */
  @Nullable PeerNode holding(CopyId copy) {
    PeerNode peer = byNode.get(copy.node());
    return peer.incarnation() == copy.incarnation() ? peer : null;
  }

  /** The id of the node whose latest process this is, or -1. */
  int nodeOf(long process) {
    return byProcess.getOrDefault(process, -1);
  }

  /** At their node ids. */
  List<PeerNode> all() {
    return byNode;
  }

  /**
   * Sends each what waits for it, if it has room. Returns whether a client waits for any of that.
   */
  boolean sendIfRoom() {
    boolean urgent = false;
    for (int node = waiting.nextSetBit(0); node >= 0; node = waiting.nextSetBit(node + 1)) {
      PeerNode peer = byNode.get(node);
      urgent |= peer.sendIfRoom();
      waiting.set(node, peer.hasWaiting());
    }
    return urgent;
  }

  private PeerNode connect(NodeInfo node) {
    byProcess.put(node.process(), node.id());
    return new PeerNode(
        loop,
        network.connect(node.coreAddress(), replies),
        monitor.add(node.profile().zone()),
        node.incarnation(),
        node.process(),
        () -> waiting.set(node.id()),
        nextRound);
  }
}
