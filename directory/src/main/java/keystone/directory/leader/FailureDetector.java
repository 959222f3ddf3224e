package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import keystone.directory.client.NodeAgent;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.runtime.Loop;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Registration;
import keystone.wire.health.CoreShortage;
import keystone.wire.health.Thresholds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a storage process is suspected, and when it is trusted again. One that asks to leave
 * is suspected too, at the first moment when its partitions can spare it.
 */
final class FailureDetector {
  private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);

  /** A process that lives calls again as soon as its connection breaks. */
  private static final long REDIAL_NANOS = MILLISECONDS.toNanos(50);

  /** How long a process that is leaving is kept for the sake of others' cold caches. */
  private static final long WARMING_WAIT_NANOS = SECONDS.toNanos(12);

  private static final class Watch {
    final int incarnation;
    final Patience patience;
    Heartbeat.Phase phase = Heartbeat.Phase.READY;
    long phaseSinceNanos;
    boolean heard;
    boolean succeeded;
    boolean reviving;

    Watch(int incarnation, Patience patience) {
      this.incarnation = incarnation;
      this.patience = patience;
    }
  }

  private final Loop loop;
  private final DirectoryState state;
  private final Rounds rounds;
  private final CoreShortage shortage;
  private final Map<Integer, Watch> watches = new HashMap<>();
  private boolean proposing;
  private boolean sweepWanted = true;
  private long sweepAtNanos;

  FailureDetector(Loop loop, DirectoryState state, Rounds rounds, CoreShortage shortage) {
    this.loop = loop;
    this.state = state;
    this.rounds = rounds;
    this.shortage = shortage;
    for (NodeInfo node : state.image().nodes()) {
      watches.put(
          node.id(),
          new Watch(
              node.incarnation(),
              new Patience(
                  Thresholds.SILENCE_NANOS, Thresholds.SILENCE_NANOS * 3 / 2, loop.nowNanos())));
    }
    sweepLater();
  }

  /** Takes a sign of life from a node's latest process. */
  void heard(NodeInfo node, Heartbeat.Phase phase) {
    Watch watch = watch(node);
    watch.heard = true;
    watch.patience.heard(loop.nowNanos());
    if (watch.phase != phase && watch.phase != Heartbeat.Phase.LEAVING) {
      watch.phase = phase;
      watch.phaseSinceNanos = loop.nowNanos();
    }
    if (!node.alive() && !watch.reviving && !hasLeft(node)) {
      LOG.info("Node {} is heard again", node.name());
      watch.reviving = true;
      rounds.propose(new Command.Revive(node.id(), node.incarnation()));
      rounds.afterNext(_ -> watch.reviving = false);
      sweepLater();
    }
  }

  /** A process that has yet to get the image sends no heartbeat in its own name. */
  void heardRegistering(NodeInfo node) {
    watch(node).patience.heard(loop.nowNanos());
  }

  /** Takes a registration that must wait until the old processes are suspected (W15). */
  void heardSuccessor(Registration registration) {
    NodeInfo node = state.image().nodeNamed(registration.profile().name());
    if (node != null && node.processNonce() != registration.processNonce()) {
      watch(node).succeeded = true;
    }
  }

  void disconnected(NodeInfo node) {
    watch(node).patience.disconnected(loop.nowNanos(), REDIAL_NANOS);
    loop.schedule(REDIAL_NANOS, this::check);
  }

  void excuse(long stallNanos) {
    state.image().nodes().forEach(node -> watch(node).patience.excuse(stallNanos));
  }

  boolean isWarming(NodeInfo node) {
    return watch(node).phase == Heartbeat.Phase.WARMING;
  }

  /** Whether every node that counts as alive has been heard by this leader. */
  boolean allHeard() {
    return state.image().nodes().stream().allMatch(node -> !node.alive() || watch(node).heard);
  }

  void check() {
    if (proposing) {
      return;
    }
    long now = loop.nowNanos();
    boolean overdue = false;
    boolean restarted = haveAllRestarted();
    List<NodeInfo> silent = new ArrayList<>();
    for (NodeInfo node : state.image().nodes()) {
      Watch watch = watch(node);
      // This leader's shortage does not explain a node that its peers have found late too.
      long leastNanos = watch.heard && !node.isBenched() ? shortage.patienceNanos(0) : 0;
      // After a restart of everything, all wait for the dead processes to be suspected.
      long remainingNanos = restarted ? 0 : watch.patience.remainingNanos(now, leastNanos);
      if (node.alive() && remainingNanos < Thresholds.TOGETHER_NANOS) {
        silent.add(node);
        overdue |= remainingNanos <= 0;
      }
    }
    if (overdue) {
      LOG.warn(
          "Suspecting {} nodes: {}",
          silent.size(),
          silent.stream().limit(10).map(NodeInfo::name).toList());
      suspect(silent);
    } else if (sweepWanted && now - sweepAtNanos >= 0 && silent.isEmpty() && allHeard()) {
      sweepWanted = false;
      suspect(List.of());
    } else if (silent.isEmpty()) {
      releaseOne();
    }
  }

  /** Only all together, since one that was suspected alone would be evicted from its sets. */
  private boolean haveAllRestarted() {
    return state.image().nodes().stream()
        .filter(NodeInfo::alive)
        .map(this::watch)
        .allMatch(watch -> watch.succeeded && !watch.heard);
  }

  private void releaseOne() {
    for (NodeInfo node : state.image().nodes()) {
      if (node.alive() && watch(node).phase == Heartbeat.Phase.LEAVING && canSpare(node)) {
        LOG.info("Node {} leaves", node.name());
        suspect(List.of(node));
        return;
      }
    }
  }

  private boolean hasLeft(NodeInfo node) {
    return watch(node).phase == Heartbeat.Phase.LEAVING && !state.nodes().holdings().isInSync(node);
  }

  /** Whether each of its partitions would go on taking writes, and answering from warm caches. */
  private boolean canSpare(NodeInfo leaving) {
    ClusterImage image = state.image();
    boolean coldWillDo = loop.nowNanos() - watch(leaving).phaseSinceNanos > WARMING_WAIT_NANOS;
    Predicate<CopyId> stays =
        copy -> {
          Watch watch = watch(image.node(copy.node()));
          return copy.node() != leaving.id()
              && image.isAlive(copy)
              && watch.heard
              && (coldWillDo || watch.phase != Heartbeat.Phase.WARMING);
        };
    return state.nodes().holdings().partitionsOf(leaving.id()).stream()
        .mapToObj(image::placement)
        .filter(placement -> placement.inSync().stream().anyMatch(leaving::runs))
        .allMatch(placement -> placement.inSync().stream().filter(stays).count() >= 2);
  }

  private void suspect(List<NodeInfo> nodes) {
    proposing = true;
    rounds.propose(new Command.Suspect(nodes.stream().mapToInt(NodeInfo::incarnation).toArray()));
    rounds.afterNext(succeeded -> {
      proposing = false;
      sweepWanted |= !succeeded;
    });
  }

  /**
   * A node that returns may let stuck partitions fail over. That waits a moment, since nodes that
   * fell silent together return together, and the first should not evict the rest.
   */
  private void sweepLater() {
    sweepWanted = true;
    sweepAtNanos = loop.nowNanos() + 3 * NodeAgent.HEARTBEAT_NANOS;
  }

  private Watch watch(NodeInfo node) {
    Watch watch = watches.get(node.id());
    if (watch == null || watch.incarnation != node.incarnation()) {
      watch =
          new Watch(
              node.incarnation(),
              new Patience(
                  Thresholds.SILENCE_NANOS, Thresholds.LONG_SILENCE_NANOS, loop.nowNanos()));
      watches.put(node.id(), watch);
      sweepLater();
    }
    return watch;
  }
}
