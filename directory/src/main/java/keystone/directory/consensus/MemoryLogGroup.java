package keystone.directory.consensus;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import keystone.directory.admission.LogEnd;
import keystone.directory.admission.StoredLog;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * A model of Raft, for members whose loops all run on one thread, as in a simulation.
 *
 * <p>It keeps the contract of {@link ReplicatedLog} and is as unkind as that allows: only a bare
 * quorum hears of an election or an entry at once, a deposed leader learns it late, a failed append
 * may have been committed, and members catch up from snapshots. It is only as safe as the members'
 * folders, which outlive them.
 */
public final class MemoryLogGroup {
  private static final long MAX_STEP_NANOS = MICROSECONDS.toNanos(750);
  private static final long POLL_NANOS = MILLISECONDS.toNanos(40);
  private static final long ELECTION_NANOS = MILLISECONDS.toNanos(250);
  private static final long UNAWARE_NANOS = MILLISECONDS.toNanos(3_000);
  private static final int SNAPSHOT_EVERY = 200;
  private static final byte[] EMPTY = new byte[0];

  private final int size;
  private final ObjLongConsumer<byte[]> beforeApply;
  private final Map<Integer, Member> members = new TreeMap<>();
  private IntToDoubleFunction lossShares = _ -> 0;
  private IntToLongFunction delaysNanos = _ -> 0;
  private @Nullable Member leader;
  private boolean takesSnapshots = true;
  private boolean keepsTimeouts;

  public MemoryLogGroup(int size) {
    this(size, (_, _) -> {});
  }

  /** Makes a group that shows each entry, with its version, before any member applies it. */
  public MemoryLogGroup(int size, ObjLongConsumer<byte[]> beforeApply) {
    this.size = size;
    this.beforeApply = beforeApply;
  }

  /**
   * Gives the log of a newly started member, on the folder of any earlier one at that position.
   *
   * @param reachable false while the member is dead, paused or cut off from the others. A leader
   *     needs a majority of reachable members, and an unreachable one is replaced by itself
   */
  public ReplicatedLog join(int position, Loop loop, BooleanSupplier reachable) {
    Member member = new Member(position, loop, reachable, folder(position));
    members.put(position, member);
    return member;
  }

  /** A copy of a member's folder. */
  public StoredLog folder(int position) {
    Member member = members.get(position);
    return member == null ? StoredLog.EMPTY : member.found();
  }

  /** Replaces the folder of a member that is dead. */
  public void setFolder(int position, StoredLog folder) {
    requireNonNull(members.get(position)).write(folder);
  }

  /** Sets what a member reports of its disk. A quorum of the others does not wait for it. */
  public void setSyncNanos(int position, long nanos) {
    requireNonNull(members.get(position)).syncNanos = nanos;
  }

  /** For a test that counts work, since the model takes far more of them than a real log. */
  public void stopSnapshots() {
    takesSnapshots = false;
  }

  /**
   * Has each member wait out its own election timeout, and refuse pre-votes until then. Otherwise
   * all wait equally briefly, which gives more elections.
   */
  public void keepTimeouts() {
    keepsTimeouts = true;
  }

  /** Sets what the member at each position reports of its packets. The model itself loses none. */
  public void setLossShares(IntToDoubleFunction shares) {
    lossShares = shares;
  }

  /**
   * Sets how late the messages of the member at each position are. The model's own take no longer,
   * but with {@link #keepTimeouts} an answer that would come too late counts as none.
   */
  public void setDelays(IntToLongFunction nanos) {
    delaysNanos = nanos;
  }

  /** Holds the leader's next entries back for this long, as when every disk stalls. */
  public void stallAppends(long nanos) {
    Member current = requireNonNull(leader);
    current.lastAppendNanos = current.loop.nowNanos() + nanos;
  }

  /** The leader's position, or -1. */
  public int leader() {
    return leader == null ? ReplicatedLog.NOBODY : leader.position;
  }

  /** Forces an election. The old leader carries on for a while, unaware. */
  public void depose() {
    leader = null;
  }

  private final class Member implements ReplicatedLog {
    private final int position;
    private final Loop loop;
    private final BooleanSupplier reachable;
    private MemoryLog log = MemoryLog.of(StoredLog.EMPTY);
    private long term;
    private @Nullable Machine machine;

    /** Counts starts and stops, so that what was scheduled before one is dropped. */
    private int run;

    private LogEnd applied = LogEnd.NONE;
    private int knownLeader = NOBODY;
    private long knownLeaderTerm;
    private long leaderSeenNanos;
    private long lastAppendNanos;
    private long syncNanos;
    private long timeoutNanos = ELECTION_NANOS;

    Member(int position, Loop loop, BooleanSupplier reachable, StoredLog folder) {
      this.position = position;
      this.loop = loop;
      this.reachable = reachable;
      lastAppendNanos = loop.nowNanos();
      write(folder);
    }

    void write(StoredLog folder) {
      log = MemoryLog.of(folder);
      term = folder.term();
    }

    @Override
    public StoredLog found() {
      return log.inTerm(term);
    }

    @Override
    public void replay(StoredLog stored, ObjLongConsumer<byte[]> entries) {
      long version = stored.snapshotEnd().index();
      for (byte[] entry : stored.entries()) {
        version++;
        if (entry.length > 0) {
          entries.accept(entry, version);
        }
      }
    }

    @Override
    public void store(StoredLog folder, Runnable done) {
      later(() -> {
        write(folder);
        later(done);
      });
    }

    @Override
    public void start(Machine target) {
      run++;
      machine = target;
      applied = LogEnd.NONE;
      target.restore(EMPTY);
      leaderSeenNanos = loop.nowNanos() - ELECTION_NANOS;
      later(this::poll);
    }

    @Override
    public void stop(Consumer<StoredLog> done) {
      run++;
      follow(NOBODY);
      machine = null;
      later(() -> done.accept(found()));
    }

    @Override
    public void append(byte[] entry, Completion done) {
      long now = loop.nowNanos();
      long inTerm = leadingTerm();
      lastAppendNanos = now + Math.max(lastAppendNanos - now + 1, step());
      after(
          lastAppendNanos - now,
          () -> {
            boolean accepted = inTerm == term && leads() && commit(entry);
            LogEnd end = log.end();
            later(() -> {
              boolean succeeded =
                  accepted && inTerm == term && (leads() || loop.random().nextBoolean());
              if (succeeded) {
                applyThrough(end);
              }
              done.complete(succeeded);
            });
          });
    }

    @Override
    public LogEnd applied() {
      return applied;
    }

    @Override
    public long term() {
      return machine == null ? 0 : term;
    }

    @Override
    public long leadingTerm() {
      return knownLeader == position && knownLeaderTerm == term ? term : 0;
    }

    @Override
    public boolean isFed() {
      return knownLeader != NOBODY;
    }

    @Override
    public int absentMembers() {
      return size - (int) members.values().stream().filter(Member::takesPart).count();
    }

    @Override
    public long syncNanos() {
      return syncNanos;
    }

    @Override
    public double lossShare() {
      return lossShares.applyAsDouble(position);
    }

    @Override
    public void setElectionTimeout(int millis, int extraVoteMillis, int roundTripMillis) {
      timeoutNanos = MILLISECONDS.toNanos(millis);
    }

    @Override
    public void standForElection() {
      long inTerm = term;
      later(() -> {
        if (term == inTerm && leadingTerm() == 0 && takesPart() && !elect()) {
          loseElection();
        }
      });
    }

    /** The followers enter the new term, and those with longer logs have refused their votes. */
    private void loseElection() {
      long newTerm = term + 1;
      for (Member other : members.values()) {
        if (other.takesPart() && !other.equals(leader) && other.term < newTerm) {
          other.term = newTerm;
          if (other.isAheadOf(this)) {
            other.later(() -> requireNonNull(other.machine).refusedCandidate());
          }
        }
      }
    }

    private boolean isAheadOf(Member other) {
      return log.end().compareTo(other.log.end()) > 0;
    }

    private boolean takesPart() {
      return machine != null && reachable.getAsBoolean();
    }

    private boolean leads() {
      return equals(leader)
          && leadingTerm() != 0
          && takesPart()
          && members.values().stream().filter(other -> other.takesPart() && hears(other, 2)).count()
              > size / 2;
    }

    /** Whether so many round trips to a member fit in this one's timeout. */
    private boolean hears(Member other, int trips) {
      long tripNanos = delaysNanos.applyAsLong(position) + delaysNanos.applyAsLong(other.position);
      return !keepsTimeouts || equals(other) || trips * tripNanos < timeoutNanos;
    }

    /** This member and just enough of those that pass the test, or none if there are too few. */
    private List<Member> quorum(Predicate<Member> test) {
      List<Member> chosen = new ArrayList<>(members.values());
      chosen.removeIf(other -> equals(other) || !other.takesPart() || !test.test(other));
      if (!takesPart() || chosen.size() < size / 2) {
        return List.of();
      }
      Collections.shuffle(chosen, loop.random());
      chosen.addFirst(this);
      return chosen.subList(0, size / 2 + 1);
    }

    private boolean commit(byte[] entry) {
      return commit(entry, quorum(other -> other.term <= term), term);
    }

    private boolean commit(byte[] entry, List<Member> quorum, long inTerm) {
      if (quorum.isEmpty()) {
        leader = null;
        return false;
      }
      MemoryLog longer = log.plus(inTerm, entry);
      for (Member member : quorum) {
        member.term = inTerm;
        member.log = longer;
      }
      return true;
    }

    private boolean elect() {
      List<Member> voters = quorum(other -> !other.isAheadOf(this));
      if (voters.isEmpty()) {
        return false;
      }
      commit(EMPTY, voters, 1 + voters.stream().mapToLong(voter -> voter.term).max().orElseThrow());
      leader = this;
      follow(NOBODY);
      applyThrough(log.end());
      follow(position);
      voters.forEach(voter -> voter.later(voter::hearLeader));
      return true;
    }

    private void poll() {
      if (!hearLeader() && hasTimedOut()) {
        follow(NOBODY);
        if ((leader == null || !leader.leads()) && (!keepsTimeouts || winsPreVote())) {
          elect();
        }
      }
      after(POLL_NANOS / 2 + loop.random().nextLong(POLL_NANOS), this::poll);
    }

    private boolean hasTimedOut() {
      long usualNanos = keepsTimeouts ? timeoutNanos : ELECTION_NANOS;
      return loop.nowNanos() - leaderSeenNanos
          >= (knownLeader == position && !takesPart() ? UNAWARE_NANOS : usualNanos);
    }

    /** After a refusal, it waits for another timeout. */
    private boolean winsPreVote() {
      leaderSeenNanos = loop.nowNanos();
      int backers = 0;
      for (Member other : members.values()) {
        if (!takesPart() || !other.takesPart() || !hears(other, 1)) {
          continue;
        }
        if (!other.isAheadOf(this) && (other.knownLeader == NOBODY || other.hasTimedOut())) {
          backers++;
        } else if (other.term == term) {
          other.later(() -> requireNonNull(other.machine).refusedPreVote(position));
        }
      }
      return backers > size / 2;
    }

    /** Takes the leader's log and what it has applied, if there is one to hear. */
    private boolean hearLeader() {
      Member current = leader;
      if (current == null || !current.leads() || !takesPart()) {
        return false;
      }
      if (current.term < term) {
        leader = null;
        return false;
      }
      term = current.term;
      log = current.log;
      follow(current.position);
      applyThrough(current.applied);
      return true;
    }

    private void follow(int next) {
      if (next != NOBODY) {
        leaderSeenNanos = loop.nowNanos();
      }
      if (knownLeader != NOBODY && (next != knownLeader || knownLeaderTerm != term)) {
        knownLeader = NOBODY;
        requireNonNull(machine).leaderChanged(NOBODY);
      }
      if (next != knownLeader) {
        knownLeader = next;
        knownLeaderTerm = term;
        requireNonNull(machine).leaderChanged(next);
      }
    }

    private void applyThrough(LogEnd end) {
      Machine target = requireNonNull(machine);
      if (applied.index() < log.snapshotEnd().index()) {
        target.restore(log.snapshot());
        applied = log.snapshotEnd();
      }
      while (applied.index() < end.index()) {
        applied = new LogEnd(end.term(), applied.index() + 1);
        byte[] entry = log.entry(applied.index());
        if (entry.length > 0) {
          beforeApply.accept(entry, applied.index());
          target.apply(applied.index(), entry);
        }
      }
      if (takesSnapshots && leads() && applied.equals(log.end()) && log.size() >= SNAPSHOT_EVERY) {
        log = MemoryLog.of(StoredLog.ofSnapshot(applied, target.snapshot()));
      }
    }

    private long step() {
      return loop.random().nextLong(MAX_STEP_NANOS);
    }

    private void later(Runnable task) {
      after(step(), task);
    }

    private void after(long delayNanos, Runnable task) {
      int inRun = run;
      loop.schedule(
          delayNanos,
          () -> {
            if (run == inRun) {
              task.run();
            }
          });
    }
  }
}
