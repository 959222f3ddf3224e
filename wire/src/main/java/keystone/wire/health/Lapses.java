package keystone.wire.health;

import static keystone.wire.health.Thresholds.RECENT_NANOS;
import static keystone.wire.health.Thresholds.STANDING_OUT;
import static keystone.wire.health.Thresholds.TOGETHER_NANOS;
import static keystone.wire.health.Thresholds.WRITE_MARGIN_NANOS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import keystone.wire.health.Judge.Conduct;
import keystone.wire.health.Thresholds.Remedy;
import org.jspecify.annotations.Nullable;

/**
 * Records when the peers of a group have been late, for the {@link Judge}. A <em>lapse</em> is a
 * run of such reports about one peer, with no break in it. Its <em>silence</em> is the longest that
 * the peer was late with any one answer. A healthy peer's long lapses are runs of short stalls, so
 * one that has stopped stands out much sooner by its silence (P10f). For one loop.
 */
public final class Lapses {
  /** Bounds the work of a review in a large group. */
  private static final int MOST_SAMPLES = 512;

  /** For a report that stands whoever is benched, such as a peer's own admission. */
  public static final int NO_SOLE_WITNESS = -1;

  private record Lapse(
      long firstNanos, long lastNanos, long silenceNanos, boolean typical, int soleWitness) {
    Lapse until(long nowNanos, int witness) {
      return new Lapse(
          firstNanos,
          nowNanos,
          silenceNanos,
          typical,
          witness == soleWitness ? witness : NO_SOLE_WITNESS);
    }

    Lapse asUntypical() {
      return new Lapse(firstNanos, lastNanos, silenceNanos, false, soleWitness);
    }

    Lapse silentFor(long nanos) {
      return new Lapse(firstNanos, lastNanos, Math.max(silenceNanos, nanos), typical, soleWitness);
    }

    long lengthNanos() {
      return lastNanos - firstNanos;
    }

    /** One whose reports gave no silence may have been a single stall. */
    long silenceOrLengthNanos() {
      return silenceNanos > 0 ? silenceNanos : lengthNanos();
    }

    /** It had been late by a margin before the first report. */
    long lostNanos() {
      return lengthNanos() + WRITE_MARGIN_NANOS;
    }
  }

  private final Remedy remedy;
  private final List<History> peers = new ArrayList<>();
  private final ArrayDeque<Lapse> samples = new ArrayDeque<>();
  private @Nullable Long tookOverAtNanos;
  private long inheritedNanos;
  private long patienceNanos;
  private long silencePatienceNanos;
  private long usualLostNanos;

  /** One peer's lapses. */
  public final class History {
    private final List<Lapse> ended = new ArrayList<>(0);
    private long lostNanos;
    private @Nullable Lapse current;

    private History() {}

    /**
     * Takes a report that the peer is late.
     *
     * @param typical false if it is known to be faulty, so that a new lapse says nothing of others
     */
    public void note(long nowNanos, boolean typical) {
      note(nowNanos, typical, NO_SOLE_WITNESS);
    }

    /** The same, from a witness that may yet be {@linkplain Lapses#discredit discredited}. */
    public void note(long nowNanos, boolean typical, int witness) {
      age(nowNanos);
      current =
          current == null
              ? new Lapse(nowNanos, nowNanos, 0, typical, witness)
              : current.until(nowNanos, witness);
    }

    /** Adds to the latest report how long the peer had owed one answer by then. */
    public void noteSilence(long owedNanos) {
      current = current == null ? null : current.silentFor(owedNanos - WRITE_MARGIN_NANOS);
    }

    /** Its present lapse is not ending by itself, so its length says nothing of others. */
    public void cutShort() {
      current = current == null ? null : current.asUntypical();
    }

    public boolean isInLapse(long nowNanos) {
      return current != null && nowNanos - current.lastNanos < TOGETHER_NANOS;
    }

    /** What it says of the group is as of the last review. */
    public Conduct conduct(long nowNanos) {
      return new Conduct(
          current == null ? 0 : current.lengthNanos(),
          patienceNanos,
          current == null ? 0 : current.silenceNanos,
          silencePatienceNanos,
          habitNanos(nowNanos),
          usualLostNanos);
    }

    /** One long lapse is no habit, and a habit is over after a far longer gap than it has had. */
    private long habitNanos(long nowNanos) {
      if (ended.isEmpty()) {
        return 0;
      }
      long lastNanos = (current == null ? ended.getLast() : current).lastNanos;
      long meanGapNanos = (lastNanos - ended.getFirst().lastNanos) / ended.size();
      return nowNanos - lastNanos > STANDING_OUT * meanGapNanos
          ? 0
          : lostNanos - ended.stream().mapToLong(Lapse::lostNanos).max().orElseThrow();
    }

    private void discredit(int witness) {
      ended.replaceAll(lapse -> lapse.soleWitness == witness ? lapse.asUntypical() : lapse);
      if (current != null && current.soleWitness == witness) {
        cutShort();
      }
    }

    private void age(long nowNanos) {
      if (current != null && !isInLapse(nowNanos)) {
        ended.add(current);
        lostNanos += current.lostNanos();
        if (current.typical) {
          samples.add(current);
        }
        current = null;
      }
      while (!ended.isEmpty() && nowNanos - ended.getFirst().lastNanos > RECENT_NANOS) {
        lostNanos -= ended.removeFirst().lostNanos();
      }
    }
  }

  public Lapses(Remedy remedy) {
    this.remedy = remedy;
  }

  /**
   * For a judge that is new to its group (P10e). Takes its predecessor's patience, which fades as
   * the lapses behind it would have been forgotten, or 0.
   */
  public void takeOver(long earlierPatienceNanos, long nowNanos) {
    tookOverAtNanos = nowNanos;
    inheritedNanos = earlierPatienceNanos;
    patienceNanos = earlierPatienceNanos;
    silencePatienceNanos = earlierPatienceNanos;
  }

  /** As of the last review. */
  public long patienceNanos() {
    return patienceNanos;
  }

  public History add() {
    peers.add(new History());
    return peers.getLast();
  }

  public void remove(History peer) {
    peers.remove(peer);
  }

  /** A witness has proved slow itself, so what only it has seen says nothing of the group. */
  public void discredit(int witness) {
    samples.removeIf(lapse -> lapse.soleWitness == witness);
    peers.forEach(peer -> peer.discredit(witness));
  }

  /** Works out what is usual in the group. Call it about ten times a second. */
  public void review(long nowNanos) {
    peers.forEach(peer -> peer.age(nowNanos));
    while (samples.size() > MOST_SAMPLES
        || (!samples.isEmpty() && nowNanos - samples.getFirst().lastNanos > remedy.memoryNanos())) {
      samples.removeFirst();
    }
    long forSilencesNanos = learntNanos(Lapse::silenceOrLengthNanos);
    long forLapsesNanos =
        Judge.runsPatienceNanos(remedy, learntNanos(Lapse::lengthNanos), forSilencesNanos);
    patienceNanos = forNewcomer(forLapsesNanos, nowNanos);
    silencePatienceNanos = forNewcomer(forSilencesNanos, nowNanos);
    long[] lost = peers.stream().mapToLong(peer -> peer.lostNanos).sorted().toArray();
    usualLostNanos = lost.length == 0 ? 0 : lost[(lost.length - 1) * 3 / 4];
  }

  private long learntNanos(ToLongFunction<Lapse> measure) {
    return Judge.patienceNanos(
        remedy, peers.size(), samples.stream().mapToLong(measure).sorted().toArray());
  }

  private long forNewcomer(long learntNanos, long nowNanos) {
    return tookOverAtNanos == null
        ? learntNanos
        : Math.max(learntNanos, newcomersPatienceNanos(learntNanos, nowNanos - tookOverAtNanos));
  }

  private long newcomersPatienceNanos(long learntNanos, long watchedNanos) {
    int lapsing =
        (int) peers.stream().filter(peer -> peer.ended.stream().anyMatch(Lapse::typical)).count();
    return Math.max(
        (long) (inheritedNanos * (1 - (double) watchedNanos / remedy.memoryNanos())),
        Judge.earlyPatienceNanos(remedy, peers.size(), lapsing, learntNanos, watchedNanos));
  }
}
