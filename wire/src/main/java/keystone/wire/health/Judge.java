package keystone.wire.health;

import static keystone.wire.health.Thresholds.FEW;
import static keystone.wire.health.Thresholds.RECENT_NANOS;
import static keystone.wire.health.Thresholds.STANDING_OUT;
import static keystone.wire.health.Thresholds.TOGETHER_NANOS;
import static keystone.wire.health.Thresholds.WRITE_MARGIN_NANOS;

import java.util.List;
import keystone.wire.health.Thresholds.Remedy;

/**
 * Decides what to do about a late peer. It has no state and no clock: its callers gather the
 * evidence, and carry out the verdict.
 */
public final class Judge {
  /** What to do about a storage node that has been complained of. */
  public enum Verdict {
    WAIT,
    /** Have its other peers time it, and blame the one link if they find nothing. */
    DOUBT,
    BENCH
  }

  /**
   * A peer's lateness beside its group's.
   *
   * @param lapseNanos for how long it has been late without a break
   * @param patienceNanos as {@link #patienceNanos} gives it for the group
   * @param silenceNanos the longest that it has been late with any one answer in this lapse
   * @param silencePatienceNanos the patience with that, from the group's silences alone
   * @param habitNanos the time that it has recently lost in lapses that keep coming
   * @param usualLostNanos the most that three quarters of the group have recently lost
   */
  public record Conduct(
      long lapseNanos,
      long patienceNanos,
      long silenceNanos,
      long silencePatienceNanos,
      long habitNanos,
      long usualLostNanos) {
    /** Whether its lapses add up to a fault, however short each is. */
    public boolean isHabitual() {
      long usualNanos = Math.max(usualLostNanos, patienceNanos);
      return habitNanos > Math.max(RECENT_NANOS / FEW, STANDING_OUT * usualNanos);
    }

    public boolean isWorthRemedy() {
      return lapseNanos >= patienceNanos || silenceNanos > silencePatienceNanos || isHabitual();
    }

    /**
     * How long it must give no cause, at least, once the remedy is taken. Lapses that keep coming
     * are a sign of a crowded host, which will stay so for a while.
     */
    public long leastHoldNanos() {
      return FEW * Math.min(habitNanos, patienceNanos);
    }
  }

  /** Some storage nodes, those of them that are benched, and those that are in a lapse. */
  public record Tally(int nodes, int benched, int late) {}

  /**
   * What is known of a storage node.
   *
   * @param seconded whether the fault has shown on two of its links, or in its own disk
   * @param inSync whether any write waits for it
   * @param coldSuccessor whether one of its partitions would pass to a node that is still warming
   * @param zone has no nodes if it is in none
   */
  public record Evidence(
      Conduct conduct,
      boolean benched,
      boolean seconded,
      boolean inSync,
      boolean coldSuccessor,
      Tally zone,
      Tally cluster) {}

  private Judge() {}

  /** Applies P10 to P10c, and P10f. */
  public static Verdict decide(Evidence node) {
    Tally zone = node.zone;
    Tally all = node.cluster;
    boolean zoneIsLate =
        zone.late > Math.max(1, zone.nodes / 2) && all.late - zone.late <= all.nodes / FEW;
    if (!node.conduct.isWorthRemedy() && !zoneIsLate) {
      return Verdict.WAIT;
    }
    boolean lasting = node.conduct.lapseNanos >= 2 * TOGETHER_NANOS;
    if (node.benched || (lasting && !node.inSync)) {
      return Verdict.BENCH;
    }
    boolean zoneIsFailing = zone.benched > 1 && zone.benched >= zone.nodes / FEW;
    boolean proven = node.seconded || lasting || zoneIsFailing;
    boolean plain =
        node.seconded && node.conduct.lapseNanos + node.conduct.habitNanos >= 2 * TOGETHER_NANOS;
    boolean room = hasRoom(all.benched, all.nodes, zone.benched == all.benched || plain);
    return proven && room && (lasting || !node.coldSuccessor) ? Verdict.BENCH : Verdict.DOUBT;
  }

  /**
   * How long to wait for a lapse to end by itself: the wait that would have cost least over the
   * group's recent lapses and one lasting fault. It is the remedy's least in a group that has had
   * none, or only long ones.
   *
   * @param lapsesNanos their lengths, shortest first
   */
  public static long patienceNanos(Remedy remedy, int peers, long[] lapsesNanos) {
    int faultWeight = faultWeight(remedy, peers);
    // A lapse is reported only once in a margin.
    long slackNanos = isCautionCheap(remedy, peers) ? WRITE_MARGIN_NANOS : 0;
    long bestNanos = 0;
    long leastHarmNanos = Long.MAX_VALUE;
    long waitedOutNanos = 0;
    int waitedOut = 0;
    for (int i = -1; i < lapsesNanos.length; i++) {
      // The next of its kind may be a little longer.
      long waitNanos =
          i < 0
              ? remedy.leastPatienceNanos()
              : Math.clamp(
                  lapsesNanos[i] * 5 / 4 + slackNanos,
                  WRITE_MARGIN_NANOS,
                  remedy.mostPatienceNanos());
      while (waitedOut < lapsesNanos.length && lapsesNanos[waitedOut] < waitNanos) {
        waitedOutNanos += lapsesNanos[waitedOut++];
      }
      int longer = lapsesNanos.length - waitedOut;
      long harmNanos =
          waitedOutNanos + longer * (waitNanos + remedy.costNanos()) + faultWeight * waitNanos;
      if (harmNanos < leastHarmNanos) {
        leastHarmNanos = harmNanos;
        bestNanos = waitNanos;
      }
    }
    return bestNanos;
  }

  /**
   * The patience with lapses that are runs of stalls. A peer answers between those, so a wait that
   * is longer than they need does about half the harm that {@link #patienceNanos} reckons with.
   */
  static long runsPatienceNanos(Remedy remedy, long forLapsesNanos, long forSilencesNanos) {
    long beyondNanos = Math.max(0, forLapsesNanos - forSilencesNanos);
    return Math.min(forLapsesNanos + beyondNanos, remedy.mostPatienceNanos());
  }

  /**
   * The least patience of a judge that has watched a noisy group for less than its memory, and so
   * has yet to see the longer lapses. Each further stretch as long as its watch brings one that
   * outlasts those that it has learnt from, and one in n of these lasts n times as long. It returns
   * the wait at which their remedies and one lasting fault cost least.
   *
   * @param lapsing how many peers have recently had a lapse
   * @param learntNanos as {@link #patienceNanos} gives it
   */
  static long earlyPatienceNanos(
      Remedy remedy, int peers, int lapsing, long learntNanos, long watchedNanos) {
    if (!isCautionCheap(remedy, peers) || areFew(lapsing, peers)) {
      return 0;
    }
    double stretches =
        Math.max(0, (double) remedy.memoryNanos() / Math.max(watchedNanos, RECENT_NANOS) - 1);
    double waitNanos =
        Math.sqrt(stretches * learntNanos * remedy.costNanos() / faultWeight(remedy, peers));
    return Math.min((long) waitNanos, remedy.mostPatienceNanos());
  }

  /** Whether a peer with this round trip should pass its work to others, as some already do. */
  static boolean isWorthRelieving(long tripNanos, long usualNanos, int relieved, int peers) {
    return tripNanos > 2 * Math.max(usualNanos, Thresholds.READ_MARGIN_NANOS)
        && relieved < peers / Thresholds.PEERS_PER_RELIEVED_ONE;
  }

  /** Whether late links are few enough to be blamed one by one. A single one has two ends. */
  public static boolean mayBlameLinks(Tally cluster) {
    return areFew(cluster.late, cluster.nodes);
  }

  /**
   * Whether one more peer may be held out, given the zones of those that are. Its whole zone may
   * be, beside the few of other zones that a large cluster always has.
   */
  static boolean hasRoom(String zone, List<String> zonesOut, int peers) {
    int elsewhere = (int) zonesOut.stream().filter(other -> !other.equals(zone)).count();
    return hasRoom(zonesOut.size(), peers, !zone.isEmpty() && hasRoom(elsewhere, peers, false));
  }

  /** The limit guards against mistakes, so it is wider for a fault that is plain. */
  private static boolean hasRoom(int out, int peers, boolean plain) {
    return out < Math.max(1, peers / (plain ? 2 : FEW));
  }

  private static boolean areFew(int late, int peers) {
    return late <= Math.max(2, peers / FEW);
  }

  private static int faultWeight(Remedy remedy, int peers) {
    return Math.max(Thresholds.LEAST_FAULT_WEIGHT, remedy.faultWeight() / Math.max(1, peers));
  }

  /** Whether a margin's wait costs a lasting fault less than a needless remedy costs. */
  private static boolean isCautionCheap(Remedy remedy, int peers) {
    return faultWeight(remedy, peers) * WRITE_MARGIN_NANOS < remedy.costNanos();
  }
}
