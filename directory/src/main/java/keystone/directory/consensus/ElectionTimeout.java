package keystone.directory.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.function.LongSupplier;
import keystone.runtime.Loop;
import keystone.wire.health.Thresholds;

/**
 * How long followers wait for a silent leader, and in proportion for a late one ({@link
 * Succession}). It is short, since every query waits out an election, but doubles when leaders keep
 * falling, as on a starved machine, or elections keep failing, as with slow disks, and halves again
 * in quiet times. It also starts long: a new process runs uncompiled, and after a power loss its
 * first work is its heaviest. While cores are short, Raft keeps a leader for the longest.
 *
 * <p>Whatever else holds, it outlasts several round trips to a quorum, however long those are
 * (T16). A pre-vote that is answered too late raises no term, so nothing else would show the need.
 */
public final class ElectionTimeout {
  public static final int SHORTEST_MILLIS = 150;
  private static final int STARTING_MILLIS = 1_200;
  private static final long STARTING_NANOS = SECONDS.toNanos(10);
  static final int LONGEST_MILLIS = 2_400;
  static final long FLAPPING_NANOS = SECONDS.toNanos(10);

  private static final long WATCH_NANOS = MILLISECONDS.toNanos(200);

  /** One may only have split the vote. */
  private static final int FAILED_ELECTIONS = 3;

  /** A leader sends a heartbeat once the last is answered, so its news can be two trips old. */
  private static final int ROUND_TRIPS = 4;

  /** As {@link ReplicatedLog#setElectionTimeout}. */
  public interface Setter {
    void set(int millis, int extraVoteMillis, int roundTripMillis);
  }

  private final Loop loop;
  private final LongSupplier term;
  private final Setter apply;
  private int millis = SHORTEST_MILLIS;
  private long lastLossNanos;
  private boolean everLed;
  private boolean led;
  private int extraVoteMillis;
  private boolean shortOfCores;

  /** The shortest of these counts, since a stall lengthens one or two. */
  private final long[] latestTripsNanos = new long[3];

  /** The timeout that the links need, or 0 if the shortest will do. */
  private int linkMillis;

  /** The term when there last was a leader, or the timeout was last doubled for want of one. */
  private long judgedTerm;

  private Loop.Timer calming = () -> {};

  public ElectionTimeout(Loop loop, LongSupplier term, Setter apply) {
    this.term = term;
    this.loop = loop;
    this.apply = apply;
    lastLossNanos = loop.nowNanos() - FLAPPING_NANOS;
  }

  public int millis() {
    return Math.max(millis, linkMillis);
  }

  /** Call it once, on the loop. A term rises only if a quorum is there to vote. */
  public void watchElections() {
    long now = term.getAsLong();
    if (led || judgedTerm == 0 || now < judgedTerm) {
      judgedTerm = now;
    } else if (now - judgedTerm >= FAILED_ELECTIONS) {
      judgedTerm = now;
      set(Math.min(LONGEST_MILLIS, 2 * millis));
      extraVoteMillis = 2 * millis;
      tellRaft();
    }
    loop.schedule(WATCH_NANOS, this::watchElections);
  }

  /** Each change restarts Raft's timer, so it moves in powers of two, and falls reluctantly. */
  void noteRoundTrip(long nanos) {
    System.arraycopy(latestTripsNanos, 0, latestTripsNanos, 1, latestTripsNanos.length - 1);
    latestTripsNanos[0] = nanos;
    long tripMillis = NANOSECONDS.toMillis(Arrays.stream(latestTripsNanos).min().orElseThrow());
    int needed = SHORTEST_MILLIS;
    while (needed < ROUND_TRIPS * tripMillis && needed < Integer.MAX_VALUE / 4) {
      needed *= 2;
    }
    if (needed > linkMillis || 2 * ROUND_TRIPS * tripMillis < linkMillis / 2) {
      linkMillis = needed > SHORTEST_MILLIS ? needed : 0;
      tellRaft();
    }
  }

  public void setShortOfCores(boolean isShort) {
    shortOfCores = isShort;
    tellRaft();
  }

  public void leaderFound() {
    led = true;
    extraVoteMillis = 0;
    tellRaft();
    if (!everLed) {
      everLed = true;
      set(STARTING_MILLIS);
      calming.cancel();
      calming = loop.schedule(STARTING_NANOS, () -> set(SHORTEST_MILLIS));
    }
  }

  public void leaderLost() {
    led = false;
    boolean flapping = loop.nowNanos() - lastLossNanos < FLAPPING_NANOS;
    lastLossNanos = loop.nowNanos();
    if (flapping) {
      set(Math.min(LONGEST_MILLIS, 2 * millis));
    }
    tellRaft();
  }

  private void tellRaft() {
    apply.set(
        Math.max(shortOfCores && led ? LONGEST_MILLIS : millis, linkMillis),
        Math.max(extraVoteMillis, linkMillis / 2),
        linkMillis / ROUND_TRIPS);
  }

  private void set(int newMillis) {
    if (newMillis != millis) {
      millis = newMillis;
      tellRaft();
    }
    calming.cancel();
    if (millis > SHORTEST_MILLIS) {
      calming = loop.schedule(Thresholds.RECENT_NANOS, () -> set(millis / 2));
    }
  }
}
