package keystone.wire.health;

/** Keeps a slow peer out for a time after its last lapse, which doubles with each relapse. */
public final class Hold {
  private static final int MOST_HOLDS = 32;

  /** Slowness is a relapse if it returns within this many of the last hold's lengths. */
  private static final int RELAPSE_HOLDS = 4;

  private final long firstNanos;
  private boolean on;
  private long lengthNanos;
  private long untilNanos;

  public Hold(long nowNanos) {
    this(Thresholds.HOLD_NANOS, nowNanos);
  }

  Hold(long firstNanos, long nowNanos) {
    this.firstNanos = firstNanos;
    untilNanos = nowNanos;
  }

  public boolean isOn() {
    return on;
  }

  /** Starts it, or counts its time again from now. */
  public void extend(long nowNanos) {
    extend(nowNanos, firstNanos);
  }

  /** The same, but one that starts is no shorter than this, or than the longest. */
  public void extend(long nowNanos, long leastNanos) {
    if (!on) {
      boolean relapse = nowNanos - untilNanos < RELAPSE_HOLDS * lengthNanos;
      long wantedNanos = Math.max(leastNanos, relapse ? 2 * lengthNanos : 0);
      lengthNanos = Math.clamp(wantedNanos, firstNanos, MOST_HOLDS * firstNanos);
      on = true;
    }
    untilNanos = nowNanos + lengthNanos;
  }

  /** Ends it early, through no merit or fault of the peer, so the next is no relapse. */
  void cancel() {
    lengthNanos = on ? 0 : lengthNanos;
    on = false;
  }

  public void endIfOver(long nowNanos) {
    on = on && nowNanos - untilNanos < 0;
  }
}
