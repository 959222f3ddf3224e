package keystone.node.read;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import keystone.model.catalog.Team;
import keystone.runtime.FairQueue;
import keystone.runtime.Loop;

/**
 * Shares one read loop among teams, by the time that their reads take. A team is known by its
 * {@link Team#badge}.
 *
 * <p>A team that has had its slice of a turn must wait for a later one, so other teams' replies
 * leave, and their next requests come in, between its reads. The loop never idles while one waits,
 * and a team that is alone never waits. A team's short reads are rivals of its long ones, but not
 * the other way round.
 */
final class TeamTurns {
  /** A turn gives a team of the default share this much. */
  static final double SLICE_NANOS = (double) MICROSECONDS.toNanos(500);

  private static final long ALONE_AFTER_NANOS = SECONDS.toNanos(1);
  private static final int MAX_ACCOUNTS = 32_768;

  /** A team of the default share that waits for more than this is a heavy one. */
  private static final long COLD_SHARE_BYTES = 128 << 10;

  /** No team takes more than this of the node's room for fetches, while it has rivals. */
  private static final long MAX_COLD_BYTES = 32 << 20;

  private final Loop loop;
  private final Int2ObjectOpenHashMap<Account> accounts = new Int2ObjectOpenHashMap<>();
  private final FairQueue<Deferred> queue = new FairQueue<>(SLICE_NANOS);
  private final Runnable nextTurn = this::nextTurn;
  private Account latest = new Account(0, queue.newFlow());
  private long otherBadgeSeenNanos;
  private long otherTeamSeenNanos;
  private boolean turnScheduled;

  private long turnNanos;

  /** A read that waits for its team's turn. */
  interface Deferred {
    void run();

    /** It will not be run. */
    void shed();
  }

  /** One team's use of this loop. */
  static final class Account {
    private final int badge;
    private final FairQueue<Deferred>.Flow flow;
    private long coldBytes;
    private long diskBytes;

    private Account(int badge, FairQueue<Deferred>.Flow flow) {
      this.badge = badge;
      this.flow = flow;
    }

    /** Counts bytes that the team has begun to wait for, or if negative has ceased to. */
    void addColdBytes(boolean ofBucket, long bytes) {
      coldBytes += bytes;
      diskBytes += ofBucket ? 0 : bytes;
    }

    /** A read of the disk is over in a moment, so those that wait for the bucket don't count. */
    private long bytesAhead(boolean ofBucket) {
      return ofBucket ? coldBytes : diskBytes;
    }
  }

  TeamTurns(Loop loop) {
    this.loop = loop;
    otherBadgeSeenNanos = loop.nowNanos() - ALONE_AFTER_NANOS;
    otherTeamSeenNanos = otherBadgeSeenNanos;
    accounts.put(0, latest);
  }

  Account account(int badge, long nowNanos) {
    if (badge != latest.badge) {
      if (accounts.size() >= MAX_ACCOUNTS) {
        accounts.values().removeIf(old -> old.flow.size() == 0 && old.coldBytes == 0);
      }
      if (Team.idOf(badge) != Team.idOf(latest.badge)) {
        otherTeamSeenNanos = nowNanos;
      }
      latest = accounts.computeIfAbsent(badge, (int key) -> new Account(key, queue.newFlow()));
      otherBadgeSeenNanos = nowNanos;
    }
    return latest;
  }

  boolean mayRunNow(Account team) {
    return team.flow.size() == 0 && team.flow.isWithinShare();
  }

  /** Runs a read in its team's turn, or sheds it at its deadline. */
  void defer(Account team, long deadlineNanos, Deferred read) {
    team.flow.add(read, deadlineNanos);
    scheduleTurn();
  }

  /** Makes room for one team's read, if the one that would be served last is another team's. */
  boolean shedFor(Account team) {
    if (queue.isEmpty() || queue.last().flow().equals(team.flow)) {
      return false;
    }
    FairQueue<Deferred>.Ticket last = queue.last();
    last.remove();
    last.item().shed();
    return true;
  }

  /** Counts the time of a read that {@link #mayRunNow} or {@link #defer} let run. */
  void charge(Account team, long nanos, long nowNanos) {
    turnNanos += nanos;
    if (!isAlone(team, nowNanos)) {
      team.flow.charge(Team.weighted((double) nanos, team.badge));
    }
  }

  boolean isOverColdShare(Account team, boolean ofBucket, long nowNanos) {
    return Team.weighted((double) team.bytesAhead(ofBucket), team.badge) > COLD_SHARE_BYTES
        && !isAlone(team, nowNanos);
  }

  boolean mayFetchMore(Account team, boolean ofBucket, long nowNanos) {
    return team.bytesAhead(ofBucket) < MAX_COLD_BYTES || isAlone(team, nowNanos);
  }

  boolean isAlone(Account team, long nowNanos) {
    long rivalSeenNanos = Team.isOfLongReads(team.badge) ? otherBadgeSeenNanos : otherTeamSeenNanos;
    return nowNanos - rivalSeenNanos >= ALONE_AFTER_NANOS;
  }

  private void scheduleTurn() {
    if (!turnScheduled) {
      turnScheduled = true;
      loop.schedule(0, nextTurn);
    }
  }

  /** Runs one slice, since each holds up every other team's replies. */
  private void nextTurn() {
    queue.shedOverdue(loop.nowNanos(), _ -> true, Deferred::shed);
    turnNanos = 0;
    while (!queue.isEmpty() && turnNanos < SLICE_NANOS) {
      FairQueue<Deferred>.Ticket next = queue.next();
      next.remove();
      next.item().run();
    }
    turnScheduled = false;
    if (!queue.isEmpty()) {
      scheduleTurn();
    }
  }
}
