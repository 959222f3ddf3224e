package keystone.directory.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.IntConsumer;
import keystone.runtime.Loop;

/**
 * How long followers wait for a silent leader, and in proportion for a late one ({@link
 * Succession}). It is short, since every query waits out an election, but doubles when leaders keep
 * falling, as on a starved machine, and halves again in quiet times. It also starts long: a new
 * process runs uncompiled, and after a power loss its first work is its heaviest.
 */
public final class ElectionTimeout {
  public static final int SHORTEST_MILLIS = 150;
  private static final int STARTING_MILLIS = 1_200;
  private static final long STARTING_NANOS = SECONDS.toNanos(10);
  private static final int LONGEST_MILLIS = 2_400;
  private static final long FLAPPING_NANOS = SECONDS.toNanos(10);
  private static final long QUIET_NANOS = SECONDS.toNanos(15);

  private final Loop loop;
  private final IntConsumer apply;
  private int millis = SHORTEST_MILLIS;
  private long lastLossNanos;
  private boolean everLed;
  private Loop.Timer calming = () -> {};

  public ElectionTimeout(Loop loop, IntConsumer apply) {
    this.loop = loop;
    this.apply = apply;
    lastLossNanos = loop.nowNanos() - FLAPPING_NANOS;
  }

  public int millis() {
    return millis;
  }

  public void leaderFound() {
    apply.accept(millis);
    if (!everLed) {
      everLed = true;
      set(STARTING_MILLIS);
      calming.cancel();
      calming = loop.schedule(STARTING_NANOS, () -> set(SHORTEST_MILLIS));
    }
  }

  public void leaderLost() {
    boolean flapping = loop.nowNanos() - lastLossNanos < FLAPPING_NANOS;
    lastLossNanos = loop.nowNanos();
    set(flapping ? Math.min(LONGEST_MILLIS, 2 * millis) : millis);
  }

  private void set(int newMillis) {
    if (newMillis != millis) {
      millis = newMillis;
      apply.accept(millis);
    }
    calming.cancel();
    if (millis > SHORTEST_MILLIS) {
      calming = loop.schedule(QUIET_NANOS, () -> set(millis / 2));
    }
  }
}
