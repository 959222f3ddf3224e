package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import keystone.directory.admission.History;
import keystone.directory.consensus.QuorumClock;
import keystone.directory.state.DirectoryState;
import keystone.model.catalog.Retention;
import keystone.runtime.Loop;
import keystone.wire.directory.ClusterTime;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.RetentionAge;

/**
 * The leader's time of day (E2). Late is safe and early is not, so the agreed time never passes the
 * members', runs no faster than the monotonic clock, and jumps only to where most storage nodes'
 * clocks are, or by what a process has timed.
 */
final class ClusterClock {
  /** Finding the nodes that hold data takes a pass over all partitions. */
  private static final long CENSUS_NANOS = SECONDS.toNanos(1);

  private final Loop loop;
  private final DirectoryState state;
  private final QuorumClock members;
  private final Map<String, Report> reportsByNode = new HashMap<>();
  private Set<String> holders = Set.of();
  private long censusAtNanos;

  /** A time since 1970 that had certainly come at {@link #reachedAtNanos}. */
  private long reachedSeconds;

  private long reachedAtNanos;
  private ClusterTime time;

  private final ReportedTime ofMembers = new ReportedTime();
  private final ReportedTime ofNodes = new ReportedTime();
  private final ClockDoubt doubt = new ClockDoubt();

  private record Report(long seconds, long heardAtNanos) {}

  ClusterClock(Loop loop, DirectoryState state, QuorumClock members) {
    this.loop = loop;
    this.state = state;
    this.members = members;
    long membersSeconds = members.seconds();
    time = new ClusterTime(membersSeconds, 0, 0);
    ofMembers.hear(membersSeconds, loop.nowNanos());
    // Earlier leaders have agreed on these, unless a proxy's clock once put one in the future.
    reach(
        state.image().catalog().timeProperties().stream()
            .flatMap(property -> Stream.ofNullable(property.retention()))
            .mapToLong(Retention::clockSeconds)
            .filter(seconds -> seconds <= membersSeconds)
            .max()
            .orElse(0));
  }

  /** As of the last {@link #check}. */
  ClusterTime time() {
    return time;
  }

  /**
   * What history is dated by: this member's clock, as far as the members or the nodes bear it out.
   * In doubt it stands, since an early date would give a restore later writes.
   */
  long historyMillis() {
    long ownMillis = loop.epochMillis();
    long borneMillis = compare(ownMillis);
    return doubt.isOpen() ? ownMillis : borneMillis;
  }

  /** Whether the nodes' next reports will tell what history is to be dated by. */
  boolean awaitsVerdict(boolean storesDate) {
    var _ = compare(loop.epochMillis());
    return doubt.awaitsVerdict(storesDate, loop.nowNanos());
  }

  private long compare(long ownMillis) {
    long borneMillis = bearOut(ownMillis);
    doubt.note(Math.max(0, ownMillis - borneMillis), loop.nowNanos());
    return borneMillis;
  }

  private long bearOut(long ownMillis) {
    long byMembers = ofMembers.bearOut(ownMillis, loop.nowNanos());
    long byNodes = ofNodes.bearOut(ownMillis, loop.nowNanos());
    return Math.abs(byNodes - ownMillis) < Math.abs(byMembers - ownMillis) ? byNodes : byMembers;
  }

  /** The time by the members alone, who follow no step ahead. */
  long membersNowSeconds() {
    return MILLISECONDS.toSeconds(
        ofMembers.bearOut(SECONDS.toMillis(members.ownSeconds()), loop.nowNanos()));
  }

  void heard(Heartbeat heartbeat) {
    reportsByNode.put(
        heartbeat.witness().name(), new Report(heartbeat.clockSeconds(), loop.nowNanos()));
  }

  /** An outage that a process has timed has passed, though the nodes' clocks may be behind. */
  void heard(RetentionAge age) {
    long seconds = age.clockSeconds() + MILLISECONDS.toSeconds(age.ageMillis());
    if (seconds > countedSeconds() && age.clockSeconds() <= time.membersSeconds()) {
      reach(seconds);
    }
  }

  void check() {
    if (holders.isEmpty() || loop.nowNanos() - censusAtNanos > CENSUS_NANOS) {
      holders = new History(state).holders();
      censusAtNanos = loop.nowNanos();
    }
    long[] heard = ofHolders(Report::seconds);
    int most = holders.size() / 2 + 1;
    long membersSeconds = members.seconds();
    ofMembers.hear(membersSeconds, loop.nowNanos());
    if (heard.length < most) {
      time = new ClusterTime(membersSeconds, 0, 0);
      return;
    }
    ofNodes.hear(heard[heard.length - most], loop.nowNanos());
    var _ = compare(loop.epochMillis());
    doubt.heardMostSince(ofHolders(Report::heardAtNanos)[heard.length - most]);
    long nodesSeconds = Math.min(heard[heard.length - most], membersSeconds);
    if (nodesSeconds > countedSeconds()) {
      reach(nodesSeconds);
    }
    time =
        new ClusterTime(
            membersSeconds, Math.min(membersSeconds, countedSeconds()), heard[heard.length - most]);
  }

  /** In rising order. */
  private long[] ofHolders(ToLongFunction<Report> field) {
    return holders.stream()
        .flatMap(name -> Stream.ofNullable(reportsByNode.get(name)))
        .mapToLong(field)
        .sorted()
        .toArray();
  }

  private void reach(long seconds) {
    reachedSeconds = seconds;
    reachedAtNanos = loop.nowNanos();
  }

  private long countedSeconds() {
    return reachedSeconds + NANOSECONDS.toSeconds(loop.nowNanos() - reachedAtNanos);
  }
}
