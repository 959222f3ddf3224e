package keystone.wire.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;

/** Keeps a slow peer out for a time after its last lapse, which doubles with each relapse. */
public final class Hold {
  private static final long FIRST_NANOS = MILLISECONDS.toNanos(500);
  private static final long LONGEST_NANOS = SECONDS.toNanos(16);

  /** Slowness is a relapse if it returns within this many of the last hold's lengths. */
  private static final int RELAPSE_HOLDS = 4;

  /** One peer in this many may be held, and always one. */
  private static final int PEERS_PER_HELD_ONE = 8;

  private boolean on;
  private long lengthNanos;
  private long untilNanos;

  public Hold(long nowNanos) {
    untilNanos = nowNanos;
  }

  /**
   * Whether one more peer may be held, given the zones of those that are: a few may be, or any
   * number in one zone, up to half of all. An empty zone is none.
   */
  public static boolean hasRoom(String zone, List<String> zonesHeld, int peers) {
    return zonesHeld.size() < Math.max(1, peers / PEERS_PER_HELD_ONE)
        || (!zone.isEmpty()
            && zonesHeld.size() < peers / 2
            && zonesHeld.stream().allMatch(zone::equals));
  }

  public boolean isOn() {
    return on;
  }

  /** Starts it, or counts its time again from now. */
  public void extend(long nowNanos) {
    if (!on) {
      boolean relapse = nowNanos - untilNanos < RELAPSE_HOLDS * lengthNanos;
      lengthNanos = relapse ? Math.min(2 * lengthNanos, LONGEST_NANOS) : FIRST_NANOS;
      on = true;
    }
    untilNanos = nowNanos + lengthNanos;
  }

  public void endIfOver(long nowNanos) {
    on = on && nowNanos - untilNanos < 0;
  }
}
