package keystone.node.upkeep;

import java.util.List;

/**
 * Gives turns to the flushes that an outage of the bucket has held back. They are spread over half
 * as long as that lasted, so that the work after it is no denser for a longer one.
 */
final class FlushBacklog {
  private static final int LEAST_TICKS = 60;

  /** Their writes are only on nodes' disks meanwhile. */
  private static final int MOST_TICKS = 600;

  /** Carries fractions of a turn over, since a node with few primaries has under one a tick. */
  private double turns;

  /** Those of the waiting whose turn has come, on a node with so many primaries. Once a tick. */
  List<Term> next(List<Term> waiting, int primaries) {
    int heldTicks = waiting.stream().mapToInt(term -> term.heldBackTicks).max().orElse(0);
    turns = turns % 1 + (double) primaries / Math.clamp(heldTicks / 2, LEAST_TICKS, MOST_TICKS);
    return waiting.stream().limit((long) turns).toList();
  }
}
