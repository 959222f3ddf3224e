package keystone.directory.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import keystone.runtime.Loop;
import keystone.wire.directory.Slowness;
import keystone.wire.health.CoreShortage;
import keystone.wire.health.HealthMonitor;
import keystone.wire.health.PeerHealth;

/**
 * Finds out which members are slow, and why, for operators. Its regular roll call also keeps the
 * connections between members open, since opening one takes longer than an election.
 */
public final class SlowMembers implements RollCall.Listener {
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(100);
  private static final long MARGIN_NANOS = MILLISECONDS.toNanos(25);

  /** How much slower than the followers' a leader's disk must be for it to yield. */
  private static final int STALL_RATIO = 4;

  private final Loop loop;
  private final RollCall rollCall;
  private final ReplicatedLog log;
  private final ElectionTimeout timeout;

  /** By position. This member's own is never sent anything. */
  private final List<PeerHealth> health = new ArrayList<>();

  private final CoreShortage shortage = new CoreShortage();
  private final OwnLoss ownLoss = new OwnLoss();
  private int leader = ReplicatedLog.NOBODY;

  public SlowMembers(Loop loop, RollCall rollCall, ReplicatedLog log, ElectionTimeout timeout) {
    this.loop = loop;
    this.rollCall = rollCall;
    this.log = log;
    this.timeout = timeout;
    HealthMonitor monitor = new HealthMonitor(loop, MARGIN_NANOS, () -> {});
    for (int position = 0; position < rollCall.size(); position++) {
      health.add(monitor.add(""));
    }
    rollCall.listen(this);
  }

  /** Call it on the loop, once the member can give its own report. */
  public void start() {
    round(loop.nowNanos());
  }

  void leaderChanged(int next) {
    leader = next;
  }

  /** This member's own. */
  public CoreShortage shortage() {
    return shortage;
  }

  public boolean hasStalled() {
    return shortage.delayNanos() > MARGIN_NANOS;
  }

  public boolean isLossy() {
    return ownLoss.isLossy();
  }

  /** Whether this member leads, and would rather not because of its packets or its disk. */
  public boolean yields() {
    return ownLoss.shouldYield() || hasOwnDiskStalled();
  }

  /** The followers commit without it only until its queue for the disk is full. */
  private boolean hasOwnDiskStalled() {
    long ownNanos = log.syncNanos();
    return log.leadingTerm() != 0
        && ownNanos > ReplicatedLog.STALLED_SYNC_NANOS
        && rollCall.others().stream()
                .filter(other -> other.answer.syncNanos() < ownNanos / STALL_RATIO)
                .count()
            >= rollCall.quorum();
  }

  /** Each member's, by position. One that cannot be reached is absent, and not slow. */
  public List<Slowness> verdicts() {
    long[] syncNanos = new long[rollCall.size()];
    BitSet stalled = new BitSet();
    stalled.set(rollCall.self(), hasStalled());
    BitSet lossy = new BitSet();
    lossy.set(rollCall.self(), isLossy());
    syncNanos[rollCall.self()] = log.syncNanos();
    for (RollCall.Member other : rollCall.others()) {
      syncNanos[other.position] = other.answer.syncNanos();
      stalled.set(other.position, other.answer.stalled());
      lossy.set(other.position, other.answer.lossy());
    }
    return IntStream.range(0, rollCall.size())
        .mapToObj(position -> verdict(position, syncNanos, stalled, lossy))
        .toList();
  }

  private Slowness verdict(int position, long[] syncNanos, BitSet stalled, BitSet lossy) {
    if (health.get(position).isBroken()) {
      return Slowness.NONE;
    }
    if (stalled.get(position) && stalled.cardinality() < rollCall.quorum()) {
      return Slowness.STALLS;
    }
    if (lossy.get(position) && lossy.cardinality() < rollCall.quorum()) {
      return Slowness.LOSS;
    }
    if (health.get(position).isSlow()) {
      return Slowness.LATE;
    }
    long usualNanos = Arrays.stream(syncNanos).sorted().toArray()[(syncNanos.length - 1) / 2];
    return syncNanos[position] > MARGIN_NANOS + 2 * usualNanos ? Slowness.DISK : Slowness.NONE;
  }

  @Override
  public void answered(RollCall.Member member) {
    health.get(member.position).answered(member.answeredNumber, loop.nowNanos());
  }

  @Override
  public void disconnected(RollCall.Member member) {
    health.get(member.position).broke();
  }

  /**
   * Whether a shortage of cores is to stretch Raft's timeout here. A leader must not give up on a
   * follower that would take long to replace it. If it has even so, it is no longer fed, and is not
   * waited for.
   */
  private boolean isToKeepLeader() {
    if (leader != rollCall.self()) {
      return shortage.isOn() && leader != ReplicatedLog.NOBODY && rollCall.at(leader).answer.fed();
    }
    return shortage.isOn()
        || rollCall.others().stream()
            .anyMatch(
                other -> other.answer.shortOfCores() && !health.get(other.position).isBroken());
  }

  /** The gaps vary, so that the rounds cannot keep step with a member's stalls. */
  private void round(long dueNanos) {
    long now = loop.nowNanos();
    shortage.note(now - dueNanos, now);
    timeout.setShortOfCores(isToKeepLeader());
    ownLoss.note(log.lossShare(), log.leadingTerm(), now);
    long number = rollCall.ask();
    rollCall.others().forEach(other -> health.get(other.position).sent(number, now));
    long gapNanos = ROUND_NANOS / 2 + loop.random().nextLong(ROUND_NANOS / 2);
    long nextNanos = now + loop.pacer().timerDelayNanos(gapNanos, now);
    loop.schedule(gapNanos, () -> round(nextNanos));
  }
}
