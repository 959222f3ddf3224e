package keystone.node.upkeep;

import java.util.List;

/**
 * Gives turns to a node's flushes during and after an outage of the bucket. At first every
 * partition gets one in half as long as that lasted, so that the work after it is no denser for a
 * longer one. The turns then come twice as often in each such span, until no flush waits for one.
 */
final class FlushBacklog {
  private static final int LEAST_TICKS = 60;

  /** Their writes are only on nodes' disks meanwhile. */
  private static final int MOST_TICKS = 600;

  /** Zero once its backlog has been worked off. */
  private int outageTicks;

  private int ticksSinceOutage;

  /** Carries fractions of a turn over, since a node with few primaries has under one a tick. */
  private double turns;

  boolean givesTurns() {
    return outageTicks > 0;
  }

  /** Those of the waiting whose turn has come, on a node with so many primaries. Once a tick. */
  List<Term> next(List<Term> waiting, int primaries, boolean isOutage) {
    outageTicks += isOutage ? 1 : 0;
    ticksSinceOutage = isOutage || !givesTurns() ? 0 : ticksSinceOutage + 1;
    int spanTicks = Math.clamp(outageTicks / 2, LEAST_TICKS, MOST_TICKS);
    double spans = (double) ticksSinceOutage / spanTicks;
    turns = turns % 1 + StrictMath.pow(2, spans) * primaries / spanTicks;
    if (spans > 1 && waiting.size() <= turns) {
      outageTicks = 0;
    }
    return waiting.stream().limit((long) turns).toList();
  }
}
