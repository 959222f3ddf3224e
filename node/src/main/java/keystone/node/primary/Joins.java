package keystone.node.primary;

import java.util.ArrayDeque;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Placement;

/**
 * Starts a join wherever a target node lacks a live copy, within bounds on how many run at once and
 * on the log bytes that they move. Partitions whose writes wait, for a copy or for a benched
 * member, go first. While clients write, the others are spread over a few seconds.
 */
final class Joins {
  private static final int MAX_JOINS = 2048;
  private static final long MAX_BYTES = 16 << 20;

  private static final int TICKS_A_REPAIR = 64;
  private static final int LEAST_STARTS_A_TICK = 8;

  private final Primaries node;
  private final ArrayDeque<Primary> blocked = new ArrayDeque<>();
  private final ArrayDeque<Primary> others = new ArrayDeque<>();
  private int running;
  private int startsLeft = MAX_JOINS;
  private long runningBytes;
  private boolean clientsWrite;

  Joins(Primaries node) {
    this.node = node;
  }

  int running() {
    return running;
  }

  void noteClientWrite() {
    clientsWrite = true;
  }

  /**
   * Forgets who is waiting for room, before each primary that is not at rest is considered again.
   */
  void beginTick() {
    int paced = Math.max(LEAST_STARTS_A_TICK, node.image().partitionCount() / TICKS_A_REPAIR);
    startsLeft = clientsWrite ? paced : Integer.MAX_VALUE;
    clientsWrite = false;
    blocked.clear();
    others.clear();
  }

  void consider(Primary primary) {
    if (joiner(primary) >= 0) {
      boolean slowed = primary.placement().inSync().stream().anyMatch(node.image()::isBenched);
      (slowed || isBlocked(primary) ? blocked : others).add(primary);
      node.requestRound();
    }
  }

  void startQueued() {
    while (running < MAX_JOINS && runningBytes < MAX_BYTES) {
      Primary primary = blocked.isEmpty() && startsLeft > 0 ? others.poll() : blocked.poll();
      if (primary == null) {
        return;
      }
      int joiner = joiner(primary);
      if (joiner >= 0) {
        Placement placement = primary.placement();
        // A repair serves before it is warm. A move has no such hurry.
        primary.endJoin();
        primary.startJoin(
            joiner,
            node.image().liveCopies(placement) >= placement.targets().size()
                && !isBlocked(primary));
        running++;
        startsLeft--;
        runningBytes += primary.log().sizeBytes();
      }
    }
  }

  /** A join has ended, or has caught up and only waits. */
  void release(int joins, int bytes) {
    running -= joins;
    runningBytes -= bytes;
    if (!blocked.isEmpty() || !others.isEmpty()) {
      node.requestRound();
    }
  }

  /**
   * The node to bring in next, or -1. A benched one comes last, and gives way to any other: it
   * cannot be added, so it would keep them waiting for as long as it is slow. A silent one is only
   * probed, or its joins would use up the bounds again and again.
   */
  private int joiner(Primary primary) {
    Join join = primary.join();
    if (!primary.mayAct()) {
      return -1;
    }
    if (join != null && !join.isBenched()) {
      return join.givesWay() ? repairBefore(primary, join.joinerNode()) : -1;
    }
    int sound = candidate(primary, false, -1);
    return sound >= 0 || join != null ? sound : candidate(primary, true, -1);
  }

  /** If writes wait and no other node can come, the move's own joins at once, cold. */
  private int repairBefore(Primary primary, int moving) {
    int other = candidate(primary, false, moving);
    return other < 0 && isBlocked(primary) ? moving : other;
  }

  private int candidate(Primary primary, boolean benched, int except) {
    ClusterImage image = node.image();
    Placement placement = primary.placement();
    int chosen = -1;
    int choices = 0;
    for (int i = 0; i < placement.targets().size(); i++) {
      int target = placement.targets().get(i);
      CopyId held = placement.copyOn(target);
      if (target != placement.primary().node()
          && target != except
          && image.node(target).alive()
          && !node.peers().ofNode(target).isSilent()
          && (held == null || !image.isAlive(held))
          && image.node(target).isBenched() == benched) {
        // At random, so that one node that cannot be reached does not keep the others out.
        chosen = node.random().nextInt(++choices) == 0 ? target : chosen;
      }
    }
    return chosen;
  }

  /** Whether writes wait until another copy has joined. */
  boolean isBlocked(Primary primary) {
    Placement placement = primary.placement();
    return node.image().liveCopies(placement) < placement.inSync().size()
        || node.removals().allBackupsStalled(primary);
  }
}
