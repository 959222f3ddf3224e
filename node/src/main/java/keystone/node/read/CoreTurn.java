package keystone.node.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import it.unimi.dsi.fastutil.ints.Int2DoubleArrayMap;
import keystone.model.catalog.Team;
import keystone.runtime.Loop;

/**
 * What reads may take of one turn of the core loop, for the sake of writes and heartbeats (R13). It
 * is counted by the clock, so a loop that loses its core does fewer.
 */
final class CoreTurn {
  private static final long READ_NANOS = MILLISECONDS.toNanos(2);

  private final Loop loop;
  private final Runnable end = this::end;
  private final Int2DoubleArrayMap byTeam = new Int2DoubleArrayMap();
  private long usedNanos;

  CoreTurn(Loop loop) {
    this.loop = loop;
  }

  /** A team that has rivals gets only a slice, since their replies leave when the turn ends. */
  boolean hasTimeFor(int badge, boolean isAlone) {
    return usedNanos < READ_NANOS && (isAlone || byTeam.get(badge) < TeamTurns.SLICE_NANOS);
  }

  void charge(int badge, long nanos) {
    if (nanos > 0) {
      if (usedNanos == 0) {
        loop.atEndOfTurn(end);
      }
      usedNanos += nanos;
      byTeam.put(badge, byTeam.get(badge) + Team.weighted((double) nanos, badge));
    }
  }

  private void end() {
    usedNanos = 0;
    byTeam.clear();
  }
}
