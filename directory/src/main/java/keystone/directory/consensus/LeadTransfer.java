package keystone.directory.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.List;
import keystone.runtime.Loop;
import keystone.wire.directory.Slowness;
import keystone.wire.health.Thresholds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the lead from a member on a crowded host to one on a quiet host (T14).
 *
 * <p>Such a leader is never late for long enough for {@link Succession}, but every commit waits for
 * it many times. It stops logging and names its successor, whose log is then as long as any, and so
 * wins the vote. See journal/leader-packets.md.
 */
public final class LeadTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(LeadTransfer.class);

  /** From about here on a leader's loop stood still for a fifth of the time. */
  private static final int CROWDED_PERCENT = 33;

  /** Time for an election. If none has begun by then, the leader carries on. */
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(100);

  /** Elections that are closer together would lengthen the {@link ElectionTimeout}. */
  private static final long LEAST_TENURE_NANOS = ElectionTimeout.FLAPPING_NANOS + PAUSE_NANOS;

  /** The leader's rounds. */
  public interface Pausable {
    /** Begins no more, and calls back once all have ended. It resumes this long after that. */
    void pause(long nanos, Runnable drained);
  }

  private final Loop loop;
  private final RollCall rollCall;
  private final ReplicatedLog log;
  private final SlowMembers slowMembers;
  private final HostSteal steal;
  private final Pausable rounds;
  private int successor = ReplicatedLog.NOBODY;
  private long tenureNanos = LEAST_TENURE_NANOS;
  private long electedAtNanos;
  private long notBeforeNanos;

  public LeadTransfer(
      Loop loop,
      RollCall rollCall,
      ReplicatedLog log,
      SlowMembers slowMembers,
      HostSteal steal,
      Pausable rounds) {
    this.loop = loop;
    this.rollCall = rollCall;
    this.log = log;
    this.slowMembers = slowMembers;
    this.steal = steal;
    this.rounds = rounds;
    notBeforeNanos = loop.nowNanos();
    electedAtNanos = notBeforeNanos - 2 * tenureNanos;
    rollCall.listen(_ -> review());
  }

  /** The member that this leader wants to stand now, or {@link ReplicatedLog#NOBODY}. */
  public int successor() {
    return successor;
  }

  /** Leading may itself be what crowds a host, so each short term doubles the next one's tenure. */
  public void leaderChanged(int leader) {
    successor = ReplicatedLog.NOBODY;
    if (leader != ReplicatedLog.NOBODY) {
      boolean wasShort = loop.nowNanos() - electedAtNanos < 2 * tenureNanos;
      tenureNanos =
          wasShort
              ? Math.min(2 * tenureNanos, Thresholds.ELECTION.memoryNanos())
              : LEAST_TENURE_NANOS;
      electedAtNanos = loop.nowNanos();
    }
    spare();
  }

  private void spare() {
    notBeforeNanos = loop.nowNanos() + tenureNanos;
  }

  private void review() {
    int ownPercent = steal.sufferedPercent();
    if (ownPercent < CROWDED_PERCENT
        || log.leadingTerm() == 0
        || loop.nowNanos() - notBeforeNanos < 0
        || log.absentMembers() > 0) {
      return;
    }
    List<Slowness> verdicts = slowMembers.verdicts();
    rollCall.others().stream()
        .filter(other -> isFit(other.answer) && verdicts.get(other.position) == Slowness.NONE)
        .filter(other -> 2 * other.answer.stolenPercent() < ownPercent)
        .min(Comparator.comparingInt(other -> other.answer.stolenPercent()))
        .ifPresent(other -> passTo(other, ownPercent));
  }

  private boolean isFit(RollCall.Report report) {
    return report.term() == log.term()
        && report.fed()
        && report.intent() == Departure.Intent.STAYING;
  }

  private void passTo(RollCall.Member other, int ownPercent) {
    LOG.info(
        "Passing the lead to member {}: this machine's host withholds {}% of the time that it needs, and that one's {}%",
        other.position, ownPercent, other.answer.stolenPercent());
    spare();
    rounds.pause(
        PAUSE_NANOS,
        () -> {
          successor = other.position;
          rollCall.ask();
          loop.schedule(PAUSE_NANOS, () -> successor = ReplicatedLog.NOBODY);
        });
  }
}
