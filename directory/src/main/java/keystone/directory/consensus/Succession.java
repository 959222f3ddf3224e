package keystone.directory.consensus;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import keystone.runtime.Loop;
import keystone.wire.health.CoreShortage;
import keystone.wire.health.HealthMonitor;
import keystone.wire.health.PeerHealth;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a leader that is late, lossy or dead, without waiting out the election timeout (T5).
 *
 * <p>It costs nothing until a proxy says that a tick is late. A follower then probes all the other
 * members, and <em>accuses</em> the leader if that has been late beside them for longer than is
 * worth waiting out, if it yields because of {@link OwnLoss} or its disk, or if it is cut off from
 * the storage nodes. Once a quorum accuses, the first of them after the leader stands, so that the
 * vote is not split. An election is always safe, so a wrong guess costs only its few milliseconds,
 * and lengthens the {@link ElectionTimeout}.
 *
 * <p>Members differ in how long they wait, and the most patient one may hold the longest log or the
 * deciding vote. So one that refuses a candidate, and has no leader to show for it, stands (T15).
 */
public final class Succession implements RollCall.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

  /** 15 ms on a sound cluster, which is about what an election and its first entry take. */
  private static final int MARGINS_PER_TIMEOUT = 10;

  /**
   * A follower that waits for a core most likely shares its machine or its trouble with the leader,
   * which has much more to do between one answer and the next.
   */
  private static final int OWN_DELAYS_ALLOWED = 8;

  private static final int PROBES_PER_MARGIN = 3;

  /** By then the election timeout has taken over. */
  private static final int MAX_PROBES = MARGINS_PER_TIMEOUT * PROBES_PER_MARGIN;

  private static final long SILENCE_NANOS = MILLISECONDS.toNanos(ElectionTimeout.SHORTEST_MILLIS);

  private final Loop loop;
  private final RollCall rollCall;
  private final ReplicatedLog log;
  private final ElectionTimeout timeout;
  private final SlowMembers slowMembers;
  private final CoreShortage shortage;
  private final BooleanSupplier isCutOffFromNodes;

  /** Those whose pre-votes this member has refused since it last heard from a leader. */
  private final BitSet timedOut = new BitSet();

  private int leader = ReplicatedLog.NOBODY;
  private boolean ledLast;
  private @Nullable Watch watch;
  private long leaderSinceNanos;
  private int leadersTimeoutMillis;
  private long timedOutTerm;
  private long yieldedTerm;
  private long stoodInTerm;
  private long takeovers;

  /** One spell of probing. What earlier ones found is stale, so each has its own measure. */
  private final class Watch {
    final long term = log.term();
    final long marginNanos =
        shortage.patienceNanos(
            leadersTimeoutNanos() / MARGINS_PER_TIMEOUT
                + OWN_DELAYS_ALLOWED * shortage.delayNanos());
    final HealthMonitor monitor = new HealthMonitor(loop, marginNanos, Succession.this::judge);
    final Map<Integer, PeerHealth> health = new TreeMap<>();
    final BitSet accusers = new BitSet();

    Watch() {
      rollCall.others().forEach(other -> health.put(other.position, monitor.add("")));
    }

    PeerHealth of(int position) {
      return requireNonNull(health.get(position));
    }
  }

  public Succession(
      Loop loop,
      RollCall rollCall,
      ReplicatedLog log,
      ElectionTimeout timeout,
      SlowMembers slowMembers,
      BooleanSupplier isCutOffFromNodes) {
    this.isCutOffFromNodes = isCutOffFromNodes;
    this.slowMembers = slowMembers;
    this.shortage = slowMembers.shortage();
    this.loop = loop;
    this.rollCall = rollCall;
    this.log = log;
    this.timeout = timeout;
    rollCall.listen(this);
  }

  public void leaderChanged(int next) {
    leader = next;
    if (next != ReplicatedLog.NOBODY) {
      ledLast = next == rollCall.self();
      timedOut.clear();
    }
    leadersTimeoutMillis = 0;
    slowMembers.leaderChanged(next);
    leaderSinceNanos = loop.nowNanos();
    endWatch();
  }

  /** Whether this member finds the leader of its term late. */
  public boolean accuses() {
    return watch != null && watch.term == log.term() && watch.accusers.get(rollCall.self());
  }

  /**
   * The timeout by which others are to judge this member, whose margin covers its {@link OwnWork}.
   */
  public int ownTimeoutMillis() {
    long workMillis = NANOSECONDS.toMillis(slowMembers.ownWorkNanos());
    return Math.max(
        timeout.millis(),
        (int) Math.min(MARGINS_PER_TIMEOUT * workMillis, ElectionTimeout.LONGEST_MILLIS));
  }

  /** How often this member has stood against a late leader, or at the wish of one. */
  public long takeovers() {
    return takeovers;
  }

  /**
   * Has the leader looked at, unless that is being done. A new one is spared for one election
   * timeout, since it begins with a backlog and with code that it has never run.
   */
  public void doubtLeader() {
    if (watch == null
        && leader != ReplicatedLog.NOBODY
        && leader != rollCall.self()
        && loop.nowNanos() - leaderSinceNanos >= leadersTimeoutNanos()) {
      watch = new Watch();
      probe(watch, 0);
    }
  }

  /** It is the leader that needs time if it has only just started, and not its judge. */
  private long leadersTimeoutNanos() {
    int millis = Math.max(leadersTimeoutMillis, rollCall.at(leader).answer.timeoutMillis());
    return MILLISECONDS.toNanos(millis == 0 ? timeout.millis() : millis);
  }

  /**
   * A candidate has a shorter log than this member, which therefore stands in its place. The
   * deposed leader has the longest log of all, but waits, or a late one would win again.
   */
  public void refusedCandidate() {
    if (!ledLast) {
      log.standForElection();
    }
  }

  /** As {@link ReplicatedLog.Machine#refusedPreVote}. */
  public void refusedPreVote(int candidate) {
    if (timedOutTerm != log.term()) {
      timedOutTerm = log.term();
      timedOut.clear();
    }
    if (!ledLast) {
      timedOut.set(candidate);
      standIfLeaderless();
    }
  }

  /** A member may time out only because it stood still itself, so this one must agree. */
  private void standIfLeaderless() {
    if (!timedOut.isEmpty()
        && timedOutTerm == log.term()
        && 1 + timedOut.cardinality() >= rollCall.quorum()
        && (leader == ReplicatedLog.NOBODY || slowMembers.hasBeenSilent(leader, SILENCE_NANOS))) {
      if (stoodInTerm != log.term()) {
        stoodInTerm = log.term();
        takeovers++;
        LOG.warn("Standing for election: this member hears no leader, and another has timed out");
      }
      timedOut.clear();
      log.standForElection();
    }
  }

  @Override
  public void answered(RollCall.Member member) {
    if (watch != null) {
      watch.of(member.position).answered(member.answeredNumber, loop.nowNanos());
    }
    note(member, member.answer);
  }

  @Override
  public void askedBy(RollCall.Member member, RollCall.Report report) {
    if (report.accuses() && report.term() == log.term()) {
      doubtLeader();
    }
    note(member, report);
  }

  /** It may have been an idle connection that broke, so only a probe's failure counts. */
  @Override
  public void disconnected(RollCall.Member member) {
    if (watch != null) {
      watch.of(member.position).broke();
      judge();
    } else if (member.position == leader) {
      doubtLeader();
    }
  }

  private void note(RollCall.Member member, RollCall.Report report) {
    if (member.position == leader) {
      leadersTimeoutMillis = report.timeoutMillis();
      timedOut.clear();
    }
    standIfLeaderless();
    if (report.successor() != ReplicatedLog.NOBODY && report.term() == log.term()) {
      takeTransfer(report.successor());
    }
    if (member.position == leader && report.yields() && report.term() == log.term()) {
      yieldedTerm = report.term();
      doubtLeader();
    } else if (member.position == leader && isCutOffFromNodes.getAsBoolean()) {
      doubtLeader();
    }
    if (watch != null) {
      watch.accusers.set(member.position, report.accuses() && report.term() == watch.term);
      judge();
    }
  }

  /** Should the successor's log be short, the member that refuses it stands instead (T14). */
  private void takeTransfer(int successor) {
    if (successor == rollCall.self() && stoodInTerm != log.term()) {
      stoodInTerm = log.term();
      takeovers++;
      log.standForElection();
    }
  }

  private void probe(Watch current, int count) {
    if (!current.equals(watch)) {
      return;
    }
    PeerHealth health = current.of(leader);
    if (count == MAX_PROBES || (count > 0 && !health.isLate() && !health.owesAnswer())) {
      endWatch();
      return;
    }
    // The log may drop a request to stand, and the term then stays as it was.
    if (stoodInTerm == log.term() && isNextInLine(current)) {
      log.standForElection();
    }
    long number = rollCall.ask();
    current.health.values().forEach(other -> other.sent(number, loop.nowNanos()));
    loop.schedule(current.marginNanos / PROBES_PER_MARGIN, () -> probe(current, count + 1));
  }

  private void judge() {
    if (watch == null || watch.term != log.term()) {
      return;
    }
    int self = rollCall.self();
    PeerHealth health = watch.of(leader);
    boolean yields = yieldedTerm == watch.term;
    boolean cutOff = isCutOffFromNodes.getAsBoolean();
    boolean late =
        health.isBroken() || (health.isLate() && slowMembers.isLateLeaderWorthReplacing());
    boolean accused = late || yields || cutOff;
    boolean news = accused && !watch.accusers.get(self);
    watch.accusers.set(self, accused);
    if (news) {
      rollCall.ask();
    }
    if (isNextInLine(watch) && stoodInTerm != watch.term) {
      stoodInTerm = watch.term;
      takeovers++;
      log.standForElection();
      LOG.warn(
          "Standing for election: member {} leads, but {}. The margin was {} ms",
          leader,
          health.isBroken()
              ? "cannot be reached"
              : yields
                  ? "loses packets, or its disk has stalled"
                  : cutOff
                      ? "does not hear most storage nodes"
                      : "takes over " + NANOSECONDS.toMillis(health.delayNanos()) + " ms to answer",
          NANOSECONDS.toMillis(watch.marginNanos));
    }
  }

  /** Whether a quorum accuses the leader, and this member is the first of them after it. */
  private boolean isNextInLine(Watch watch) {
    int first = watch.accusers.nextSetBit(leader);
    return watch.accusers.cardinality() >= rollCall.quorum()
        && rollCall.self() == (first < 0 ? watch.accusers.nextSetBit(0) : first);
  }

  private void endWatch() {
    if (watch != null) {
      watch.health.values().forEach(watch.monitor::remove);
      watch = null;
    }
  }
}
