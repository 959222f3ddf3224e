package keystone.proxy.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.BiConsumer;
import keystone.model.io.ByteReader;
import keystone.runtime.Loop;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.NodeInfo;
import keystone.wire.health.HealthMonitor;
import keystone.wire.health.PeerHealth;

/** One loop's connections to the storage nodes' core addresses, made on first use. */
final class CoreLinks {
  /** Longer than for a read, since a prepare waits for replicas and their disks. */
  private static final long LATE_MARGIN_NANOS = MILLISECONDS.toNanos(12);

  private final Loop loop;
  private final Network network;
  private final BiConsumer<Integer, ByteReader> replies;
  private final HealthMonitor monitor;
  private long troubles;
  private final Int2ObjectOpenHashMap<CoreLink> byNode = new Int2ObjectOpenHashMap<>();

  /**
   * The way to one process. Its health is that of the path: anything that is heard settles all that
   * was sent. A primary that is slow for everyone is the directory's to replace.
   */
  final class CoreLink implements Receiver {
    final int incarnation;
    final Network.Link peer;
    final PeerHealth health;
    int breaks;
    private long asked;

    private CoreLink(NodeInfo node) {
      incarnation = node.incarnation();
      peer = network.connect(node.coreAddress(), this);
      health = monitor.add(node.profile().zone());
    }

    void expectAnswer(long nowNanos) {
      health.sent(++asked, nowNanos);
    }

    @Override
    public void receive(Peer from, int tag, ByteReader body) {
      health.answered(asked, loop.nowNanos());
      replies.accept(tag, body);
    }

    @Override
    public void disconnected(Peer broken) {
      breaks++;
      troubles++;
      health.broke();
    }
  }

  CoreLinks(
      Loop loop, Network network, BiConsumer<Integer, ByteReader> replies, Runnable whileOverdue) {
    this.loop = loop;
    this.network = network;
    this.replies = replies;
    this.monitor =
        new HealthMonitor(
            loop,
            LATE_MARGIN_NANOS,
            () -> {
              troubles++;
              whileOverdue.run();
            });
  }

  /** Rises whenever a link breaks, or is found to owe an answer for too long. */
  long troubles() {
    return troubles;
  }

  CoreLink to(NodeInfo node) {
    CoreLink link = byNode.get(node.id());
    if (link == null || link.incarnation != node.incarnation()) {
      if (link != null) {
        link.peer.close();
        monitor.remove(link.health);
      }
      link = new CoreLink(node);
      byNode.put(node.id(), link);
    }
    return link;
  }
}
