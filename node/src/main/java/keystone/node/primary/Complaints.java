package keystone.node.primary;

import java.util.HashMap;
import java.util.Map;
import keystone.node.replica.NodeParts;
import keystone.runtime.Loop;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Slowness;
import keystone.wire.health.CoreShortage;
import keystone.wire.health.HealthMonitor;
import keystone.wire.health.OwnLoad;
import keystone.wire.health.PeerHealth;
import keystone.wire.health.Thresholds;

/**
 * Tells the directory who is holding writes up (P10). This node's own disk is judged among the
 * peers, since a write waits for it just as for them.
 */
final class Complaints {
  /** Arrears include the time for which an answer may be owed before it is late. */
  private static final long HEAD_START_NANOS = 2 * Thresholds.WRITE_MARGIN_NANOS;

  private final Primaries node;
  private final Loop loop;
  private final HealthMonitor monitor;
  private final PeerHealth disk;
  private final CoreShortage shortage = new CoreShortage();
  private final OwnLoad load;

  /** By the node complained of. */
  private final Map<Integer, Long> hurriedAtNanos = new HashMap<>();

  Complaints(Primaries node, NodeParts parts) {
    this.node = node;
    this.loop = parts.loop();
    this.load = new OwnLoad(loop);
    this.monitor = new HealthMonitor(loop, Thresholds.WRITE_MARGIN_NANOS, this::review);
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
    load.sample();
    NodeInfo self = node.image().node(node.agent().node());
    if (self.isBenched() && lateNanos > Thresholds.WRITE_MARGIN_NANOS) {
      node.agent().complain(self, Slowness.STALLS);
    }
    for (NodeInfo peer : node.image().nodes()) {
      PeerNode link = node.peers().ofNode(peer.id());
      // If most peers cannot be reached, none is late beside the others.
      if (link.isSilent() && !node.image().isInSync(peer)) {
        node.agent().complain(peer, Slowness.LATE);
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
    if (isToBlame(node.agent().node(), disk)) {
      complain(node.agent().node(), disk, Slowness.DISK);
    }
    for (int id = 0; id < node.peers().all().size(); id++) {
      if (isToBlame(id, node.peers().ofNode(id).health())) {
        complain(id, node.peers().ofNode(id).health(), Slowness.LATE);
        node.peers().ofNode(id).probeNow();
        node.requestRound();
      }
    }
  }

  /**
   * Keeping a node benched costs nothing, and one that is not complained of returns. Stalls that
   * come one upon another count together (P10i).
   */
  private boolean isToBlame(int id, PeerHealth peer) {
    long nowNanos = loop.nowNanos();
    long patienceNanos = node.image().node(id).isBenched() ? 0 : load.patienceNanos();
    long mostArrearsNanos =
        shortage.isOn() ? shortage.inexcusableArrearsNanos() : patienceNanos + HEAD_START_NANOS;
    return peer.isOverdue()
        && (peer.lateNanos(nowNanos) >= shortage.patienceNanos(patienceNanos)
            || peer.arrearsNanos(nowNanos) >= mostArrearsNanos);
  }

  /**
   * The leader times a lapse by its complaints. So until it is known to be a long one, they leave
   * at once or not at all.
   */
  private void complain(int id, PeerHealth health, Slowness slowness) {
    NodeInfo about = node.image().node(id);
    long nowNanos = loop.nowNanos();
    Long lastNanos = hurriedAtNanos.get(id);
    if (about.isBenched()
        && health.unhealthyNanos(nowNanos) >= Thresholds.BENCHING.mostPatienceNanos()) {
      node.agent().complain(about, slowness);
    } else if (lastNanos == null || nowNanos - lastNanos >= Thresholds.WRITE_MARGIN_NANOS) {
      hurriedAtNanos.put(id, nowNanos);
      node.agent().complain(about, slowness, health.delayNanos());
      node.agent().beatSoon();
    }
  }
}
