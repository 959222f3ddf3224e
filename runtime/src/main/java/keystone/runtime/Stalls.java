package keystone.runtime;

import java.util.Map;
import java.util.TreeMap;

/**
 * The times for which one loop did not look at its sockets for longer than it would ever hold back
 * on purpose. It was computing, paused by the collector, or waiting for a core. For its own thread.
 */
public final class Stalls {
  /** Those of a loop that is not timed. */
  public static final Stalls NONE = new Stalls("");

  /** Of the whole process, by the loops' names without their numbers. It is its own lock. */
  private static final Map<String, Durations> BY_KIND = new TreeMap<>();

  private final String kind;
  private long occupiedNanos;
  private long totalNanos;
  private long latestNanos;
  private long latestEndedAtNanos;

  public Stalls(String loopName) {
    kind = loopName.replaceFirst("-\\d+$", "");
  }

  /** Adds those of all loops in this process. Any thread may call. */
  public static void addTo(Readings out) {
    Readings.Metric stalls =
        out.histograms("loop_stall_seconds", "Spells in which a thread read no socket.", "loop");
    synchronized (BY_KIND) {
      BY_KIND.forEach(stalls::add);
    }
  }

  /** Takes the time from one look at the sockets to the next, less what the loop chose to sleep. */
  public void noteTurn(long nanos, long nowNanos) {
    occupiedNanos += nanos;
    if (nanos > Pacer.MAX_PERIOD_NANOS) {
      totalNanos += nanos;
      latestNanos = nanos;
      latestEndedAtNanos = nowNanos;
      synchronized (BY_KIND) {
        BY_KIND.computeIfAbsent(kind, _ -> new Durations()).record(nanos);
      }
    }
  }

  /** All its turns, however short: the time for which it ran, or would have if it had been let. */
  public long occupiedNanos() {
    return occupiedNanos;
  }

  public long totalNanos() {
    return totalNanos;
  }

  /** The longest that a stall can have kept a message unread which is being read now. */
  public long justEndedNanos(long nowNanos) {
    return latestNanos > 0 && nowNanos - latestEndedAtNanos < latestNanos ? latestNanos : 0;
  }
}
