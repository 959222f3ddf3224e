package keystone.directory.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import keystone.runtime.Loop;
import keystone.wire.directory.Slowness;
import keystone.wire.health.CoreShortage;
import keystone.wire.health.HealthMonitor;
import keystone.wire.health.Lapses;
import keystone.wire.health.PeerHealth;
import keystone.wire.health.Thresholds;

/**
 * Finds out which members are slow, and why, for operators. Its regular roll call also keeps the
 * connections between members open, since opening one takes longer than an election.
 */
public final class SlowMembers implements RollCall.Listener {
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(100);

  private final Loop loop;
  private final RollCall rollCall;
  private final ReplicatedLog log;
  private final ElectionTimeout timeout;

  /** By position. This member's own is never sent anything. */
  private final List<PeerHealth> health = new ArrayList<>();

  private final Lapses lapses = new Lapses(Thresholds.ELECTION);
  private final List<Lapses.History> histories = new ArrayList<>();
  private final CoreShortage shortage = new CoreShortage();
  private final OwnLoss ownLoss = new OwnLoss();
  private final OwnWork ownWork = new OwnWork();
  private int leader = ReplicatedLog.NOBODY;
  private long nodePatienceNanos;

  public SlowMembers(Loop loop, RollCall rollCall, ReplicatedLog log, ElectionTimeout timeout) {
    this.loop = loop;
    this.rollCall = rollCall;
    this.log = log;
    this.timeout = timeout;
    HealthMonitor monitor =
        new HealthMonitor(loop, Thresholds.WRITE_MARGIN_NANOS, this::noteLapses);
    for (int position = 0; position < rollCall.size(); position++) {
      health.add(monitor.add(""));
      histories.add(lapses.add());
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

  /** The latest leader's patience with storage nodes, which its successor inherits (P10e). */
  public long nodePatienceNanos() {
    return nodePatienceNanos;
  }

  /** For the leader. */
  public void setNodePatience(long nanos) {
    nodePatienceNanos = nanos;
  }

  /** Notes that the leader is late just now, and returns whether an election would pay. */
  boolean isLateLeaderWorthReplacing() {
    Lapses.History history = histories.get(leader);
    history.note(loop.nowNanos(), true);
    return history.conduct(loop.nowNanos()).isWorthRemedy();
  }

  /** Whether a member has left this one unanswered for so long, not counting this one's stalls. */
  boolean hasBeenSilent(int position, long nanos) {
    PeerHealth member = health.get(position);
    return member.isBroken() || (member.isOverdue() && member.delayNanos() >= nanos);
  }

  /** A follower's lapses, and the end of a deposed leader's, show what a leader's will be like. */
  private void noteLapses() {
    for (int position = 0; position < health.size(); position++) {
      if (health.get(position).isOverdue()) {
        histories.get(position).note(loop.nowNanos(), !health.get(position).isSlow());
      }
    }
  }

  /** Tells the others at once that this member may soon be busy with so many placements. */
  public void expectWork(int placements) {
    long beforeNanos = ownWork.excusedNanos();
    ownWork.expect(placements, loop.nowNanos());
    if (ownWork.excusedNanos() > Math.max(beforeNanos, Thresholds.READ_MARGIN_NANOS)) {
      rollCall.ask();
    }
  }

  long ownWorkNanos() {
    return ownWork.excusedNanos();
  }

  public boolean hasStalled() {
    return shortage.delayNanos() > Thresholds.WRITE_MARGIN_NANOS;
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
                .filter(other -> other.answer.syncNanos() < ownNanos / Thresholds.STANDING_OUT)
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
    return syncNanos[position] > Thresholds.WRITE_MARGIN_NANOS + 2 * usualNanos
        ? Slowness.DISK
        : Slowness.NONE;
  }

  @Override
  public void answered(RollCall.Member member) {
    health.get(member.position).answered(member.answeredNumber, loop.nowNanos());
    if (member.answer.patienceNanos() > 0) {
      nodePatienceNanos = member.answer.patienceNanos();
    }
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

  /** That of the slowest of the promptest quorum of voters. Silence only decides who those are. */
  private long quorumRoundTripNanos() {
    return rollCall.others().stream()
        .filter(other -> other.answer.term() != 0)
        .filter(other -> other.answer.syncNanos() < ReplicatedLog.STALLED_SYNC_NANOS)
        .map(other -> health.get(other.position))
        .filter(other -> !other.isBroken())
        .sorted(Comparator.comparingLong(PeerHealth::delayNanos))
        .limit(rollCall.quorum() - 1)
        .mapToLong(PeerHealth::roundTripNanos)
        .max()
        .orElse(0);
  }

  /** The gaps vary widely, so that the rounds cannot keep step with a member's stalls. */
  private void round(long dueNanos) {
    long now = loop.nowNanos();
    shortage.note(now - dueNanos, now);
    ownWork.sample(loop.cpuNanos(), now);
    lapses.review(now);
    timeout.noteRoundTrip(quorumRoundTripNanos());
    timeout.setShortOfCores(isToKeepLeader());
    ownLoss.note(log.lossShare(), log.leadingTerm(), now);
    long number = rollCall.ask();
    rollCall.others().forEach(other -> health.get(other.position).sent(number, now));
    long gapNanos = ROUND_NANOS / 4 + loop.random().nextLong(ROUND_NANOS);
    long nextNanos = now + loop.pacer().timerDelayNanos(gapNanos, now);
    loop.schedule(gapNanos, () -> round(nextNanos));
  }
}
