package keystone.node.primary;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import keystone.node.replica.NodeParts;
import keystone.runtime.Loop;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Slowness;
import keystone.wire.health.CoreShortage;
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
  private final CoreShortage shortage = new CoreShortage();
  private long hurriedAtNanos;

  Complaints(Primaries node, NodeParts parts) {
    this.node = node;
    this.loop = parts.loop();
    this.monitor = new HealthMonitor(loop, MARGIN_NANOS, this::review);
    this.hurriedAtNanos = loop.nowNanos() - MARGIN_NANOS;
    this.disk = monitor.add("");
    parts.wal().reportTo(disk);
  }

  HealthMonitor monitor() {
    return monitor;
  }

  PeerHealth disk() {
    return disk;
  }

  CoreShortage shortage() {
    return shortage;
  }

  /** A benched node says if it has stood still, which explains what the others have seen. */
  void tick(long lateNanos) {
    shortage.note(lateNanos, loop.nowNanos());
    NodeInfo self = node.image().node(node.agent().node());
    if (self.isBenched() && lateNanos > MARGIN_NANOS) {
      node.agent().complain(self, Slowness.STALLS);
    }
    for (NodeInfo peer : node.image().nodes()) {
      PeerNode link = node.peers().ofNode(peer.id());
      // If most peers cannot be reached, none is late beside the others.
      if (link.isSilent() && !node.image().isInSync(peer)) {
        complain(peer.id(), Slowness.LATE);
      }
      // A stall holds up the writes that would show the next one.
      if (shortage.isOn() && link.health().arrearsNanos(loop.nowNanos()) > 0) {
        node.probeNow(peer.id());
      }
    }
  }

  private void review() {
    if (node.agent().incarnation() == 0) {
      return;
    }
    if (isToBlame(disk)) {
      complain(node.agent().node(), Slowness.DISK);
    }
    for (int id = 0; id < node.peers().all().size(); id++) {
      if (isToBlame(node.peers().ofNode(id).health())) {
        complain(id, Slowness.LATE);
        node.peers().ofNode(id).probeNow();
        node.requestRound();
      }
    }
  }

  private boolean isToBlame(PeerHealth peer) {
    long nowNanos = loop.nowNanos();
    return peer.isOverdue()
        && (peer.lateNanos(nowNanos) >= shortage.patienceNanos(0)
            || peer.arrearsNanos(nowNanos) >= shortage.inexcusableArrearsNanos());
  }

  /** Each review adds one, so that their number says for how long it was late. */
  private void complain(int id, Slowness slowness) {
    NodeInfo about = node.image().node(id);
    node.agent().complain(about, slowness);
    if (!about.isBenched() && loop.nowNanos() - hurriedAtNanos >= MARGIN_NANOS) {
      hurriedAtNanos = loop.nowNanos();
      node.agent().beatSoon();
    }
  }
}
