package keystone.node.primary;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;
import keystone.directory.client.NodeAgent;
import keystone.node.replica.NodeParts;
import keystone.runtime.Loop;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Slowness;
import keystone.wire.health.HealthMonitor;
import keystone.wire.health.PeerHealth;

/**
 * Tells the directory who is holding writes up (P10). This node's own disk is judged among the
 * peers, since a write waits for it just as for them.
 */
final class Complaints {
  /** More than most collections take, and little enough that the onset stays under 100 ms. */
  private static final long MARGIN_NANOS = MILLISECONDS.toNanos(25);

  private final Primaries node;
  private final Loop loop;
  private final HealthMonitor monitor;
  private final PeerHealth disk;
  private final Map<Integer, Long> sentAtNanos = new HashMap<>();

  Complaints(Primaries node, NodeParts parts) {
    this.node = node;
    this.loop = parts.loop();
    this.monitor = new HealthMonitor(loop, MARGIN_NANOS, this::review);
    this.disk = monitor.add("");
    parts.wal().reportTo(disk);
  }

  HealthMonitor monitor() {
    return monitor;
  }

  PeerHealth disk() {
    return disk;
  }

  /** A benched node tries its disk, and says if it has stood still, which explains the others. */
  void tick(long lateNanos) {
    NodeInfo self = node.image().node(node.agent().node());
    if (self.isBenched()) {
      node.wal().probe();
      if (lateNanos > MARGIN_NANOS) {
        node.agent().complain(self, Slowness.STALLS);
      }
    }
  }

  private void review() {
    if (node.agent().incarnation() == 0) {
      return;
    }
    if (disk.isOverdue()) {
      complain(node.agent().node(), Slowness.DISK);
    }
    for (int id = 0; id < node.peers().all().size(); id++) {
      if (node.peers().ofNode(id).health().isOverdue()) {
        complain(id, Slowness.LATE);
      }
    }
  }

  private void complain(int id, Slowness slowness) {
    Long last = sentAtNanos.get(id);
    if (last == null || loop.nowNanos() - last >= NodeAgent.HEARTBEAT_NANOS) {
      sentAtNanos.put(id, loop.nowNanos());
      node.agent().complain(node.image().node(id), slowness);
    }
  }
}
