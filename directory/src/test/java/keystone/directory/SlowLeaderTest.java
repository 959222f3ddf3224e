package keystone.directory;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keystone.directory.client.CommitOutcome;
import keystone.directory.client.ProxySession;
import keystone.model.TransactionId;
import keystone.simkit.SimNetwork;
import keystone.simkit.SimProcess;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.Slowness;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One member is slow, on machines that are 2.5 ms apart, under 1,000 versions and commits a second
 * from each of two proxies. Every version must hold what was acknowledged before it was asked for.
 */
final class SlowLeaderTest {
  private static final long ONE_WAY_NANOS = MICROSECONDS.toNanos(1_100);
  private static final long LATE_NANOS = MILLISECONDS.toNanos(60);

  enum Fault {
    LATE,
    STUTTER,
    PAUSE,
    POWER_CUT,
    KILL
  }

  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
  private final List<Long> versionNanos = new ArrayList<>();
  private final List<Long> commitNanos = new ArrayList<>();
  private long acknowledged;

  @BeforeEach
  void startLoad() {
    List.of("d0", "d1", "d2", "p0", "p1").forEach(name -> delay(name, 0));
    // Members start with a long election timeout.
    cluster.runMillis(11_000);
    for (String name : List.of("p0", "p1")) {
      ProxySession session = cluster.startProxy(name, () -> Long.MAX_VALUE);
      cluster.runMillis(100);
      load(cluster.process(name), session, 0);
    }
    cluster.runMillis(300);
    versionNanos.clear();
    commitNanos.clear();
  }

  @Test
  void aVersionTakesOneRoundTripAndACommitTwo() {
    cluster.runMillis(1_000);
    assertThat(percentileMillis(versionNanos, 99)).isLessThan(4);
    assertThat(percentileMillis(commitNanos, 99)).isLessThan(8);
    assertThat(takeovers()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aSlowLeaderIsReplacedInTensOfMilliseconds(Fault fault) {
    int leader = cluster.group.leader();
    inflict(fault, "d" + leader);
    cluster.runMillis(6_000);

    assertThat(cluster.group.leader()).isNotEqualTo(leader);
    assertThat(takeovers()).isEqualTo(1);
    assertThat(percentileMillis(versionNanos, 100)).isLessThan(50);
    assertThat(percentileMillis(commitNanos, 100)).isLessThan(50);
    assertThat(percentileMillis(commitNanos, 99)).isLessThan(10);
  }

  @ParameterizedTest
  @EnumSource
  void aSlowFollowerIsNotFelt(Fault fault) {
    inflict(fault, "d" + (cluster.group.leader() + 1 + fault.ordinal() % 2) % 3);
    cluster.runMillis(3_000);

    assertThat(takeovers()).isZero();
    assertThat(percentileMillis(versionNanos, 100)).isLessThan(15);
    assertThat(percentileMillis(versionNanos, 99)).isLessThan(4);
  }

  @ParameterizedTest
  @CsvSource({"LATE, LATE", "STUTTER, STALLS", "KILL, NONE"})
  void statusSaysWhyTheOldLeaderIsSlow(Fault fault, Slowness expected) {
    int leader = cluster.group.leader();
    assertThat(cluster.status().slowMembers()).isEmpty();
    inflict(fault, "d" + leader);
    cluster.runMillis(3_000);

    List<Slowness> verdicts = new ArrayList<>(cluster.status().memberSlowness());
    assertThat(verdicts.remove(leader)).isEqualTo(expected);
    assertThat(verdicts).containsOnly(Slowness.NONE);
  }

  @Test
  void statusNamesASlowDiskUnlessAllAreSlow() {
    cluster.group.setSyncNanos(1, LATE_NANOS);
    cluster.runMillis(200);
    assertThat(cluster.status().slowMembers())
        .containsExactly(new ClusterStatus.SlowMember("d1:1", "its disk syncs slowly"));

    cluster.group.setSyncNanos(0, LATE_NANOS);
    cluster.group.setSyncNanos(2, LATE_NANOS);
    cluster.runMillis(200);
    assertThat(cluster.status().slowMembers()).isEmpty();
  }

  @Test
  void aLeaderThatBeginsToLosePacketsIsReplacedAndNamed() {
    int leader = cluster.group.leader();
    cluster.group.setLossShares(position -> position == leader ? 0.02 : 0);
    cluster.runMillis(200);
    assertThat(cluster.group.leader()).isNotEqualTo(leader);

    cluster.runMillis(3_000);
    assertThat(takeovers()).isEqualTo(1);
    assertThat(percentileMillis(commitNanos, 100)).isLessThan(25);
    assertThat(cluster.status().slowMembers())
        .containsExactly(new ClusterStatus.SlowMember("d" + leader + ":1", "it loses packets"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theLeadPassesFromACrowdedHostToTheQuietest(int placesOn) {
    int leader = cluster.group.leader();
    int quietest = (leader + placesOn) % 3;
    Arrays.fill(cluster.stolenPercents, 15);
    cluster.stolenPercents[quietest] = 5;
    cluster.runMillis(300);
    cluster.stolenPercents[leader] = 45;
    cluster.runMillis(1_000);

    assertOnlyOneStood(quietest);
    assertThat(cluster.group.leader()).isNotEqualTo(leader);
    assertThat(percentileMillis(commitNanos, 100)).isLessThan(50);
    assertThat(percentileMillis(versionNanos, 100)).isLessThan(50);
  }

  @ParameterizedTest
  @CsvSource({"30, 0", "50, 30"})
  void theLeadStaysUnlessMovingItWouldGainMuch(int own, int others) {
    int leader = cluster.group.leader();
    Arrays.fill(cluster.stolenPercents, others);
    cluster.runMillis(300);
    cluster.stolenPercents[leader] = own;
    cluster.runMillis(2_000);

    assertThat(cluster.group.leader()).isEqualTo(leader);
  }

  @Test
  void theLeadDoesNotPassToAMemberThatIsSlowInAnotherWay() {
    int leader = cluster.group.leader();
    cluster.group.setSyncNanos((leader + 1) % 3, LATE_NANOS);
    cluster.stolenPercents[(leader + 2) % 3] = 10;
    cluster.runMillis(300);
    cluster.stolenPercents[leader] = 45;
    cluster.runMillis(1_000);

    assertOnlyOneStood((leader + 2) % 3);
  }

  @Test
  void aHostThatCrowdsWhoeverLeadsCostsEverFewerElections() {
    int elections = 0;
    for (int second = 0; second < 45; second++) {
      int leader = cluster.group.leader();
      Arrays.setAll(cluster.stolenPercents, position -> position == leader ? 50 : 0);
      cluster.runMillis(1_000);
      elections += cluster.group.leader() == leader ? 0 : 1;
    }
    assertThat(elections).isEqualTo(2);
  }

  @Test
  void aLeaderWhoseSuccessorNeverHearsCarriesOn() {
    int leader = cluster.group.leader();
    int quietest = (leader + 1) % 3;
    cluster.stolenPercents[(leader + 2) % 3] = 50;
    cluster.runMillis(300);
    cluster.simulation.network().cut("d" + leader, "d" + quietest);
    cluster.stolenPercents[leader] = 50;
    cluster.runMillis(2_000);

    assertThat(cluster.group.leader()).isEqualTo(leader);
    assertThat(percentileMillis(commitNanos, 100)).isLessThan(150);
  }

  @Test
  void aNetworkThatLosesPacketsEverywhereCostsOneElection() {
    cluster.group.setLossShares(_ -> 0.02);
    cluster.runMillis(20_000);
    assertThat(takeovers()).isEqualTo(1);
    assertThat(cluster.status().slowMembers()).isEmpty();
  }

  @Test
  void aFollowerThatHasJustStartedJudgesAsPromptlyAsTheOther() {
    int leader = cluster.group.leader();
    cluster.process("d" + (leader + 1) % 3).kill();
    cluster.startMember((leader + 1) % 3);
    cluster.runMillis(2_000);
    inflict(Fault.PAUSE, "d" + leader);
    cluster.runMillis(1_000);

    assertThat(takeovers()).isEqualTo(1);
    assertThat(percentileMillis(commitNanos, 100)).isLessThan(50);
  }

  @Test
  void storageNodesTurnToANewLeaderAtOnce() {
    int leader = cluster.group.leader();
    Set<String> heartbeats = new HashSet<>();
    inflict(Fault.PAUSE, "d" + leader);
    cluster.simulation.runUntil(() -> cluster.group.leader() != leader, Duration.ofSeconds(1));
    cluster
        .simulation
        .network()
        .setTap((from, to, message) -> {
          if (message instanceof Heartbeat && to.equals("d" + cluster.group.leader())) {
            heartbeats.add(from);
          }
          return true;
        });
    cluster.runMillis(5);
    assertThat(heartbeats).containsExactlyInAnyOrder("n0", "n1", "n2");
  }

  @Test
  void nobodyIsReplacedWhenAllAreSlow() {
    List.of("d0", "d1", "d2").forEach(name -> delay(name, LATE_NANOS));
    cluster.runMillis(10_000);
    assertThat(takeovers()).isZero();
    assertThat(percentileMillis(versionNanos, 100)).isLessThan(100);
  }

  @Test
  void leadersThatAllStallAreReplacedOnlyAFewTimes() {
    for (int position = 0; position < 3; position++) {
      stutter(cluster.process("d" + position), 40, 170 + 31 * position);
    }
    cluster.runMillis(30_000);
    assertThat(takeovers()).isBetween(1L, 5L);
  }

  @Test
  void leadersThatStallNowAndThenCostOneElectionAndOneThatStopsIsStillReplaced() {
    for (int stall = 0; stall < 3; stall++) {
      SimProcess leader = cluster.process("d" + cluster.group.leader());
      leader.pause();
      cluster.runMillis(46);
      leader.resume();
      cluster.runMillis(11_000);
    }
    assertThat(takeovers()).isEqualTo(1);

    inflict(Fault.PAUSE, "d" + cluster.group.leader());
    cluster.runMillis(1_000);
    assertThat(takeovers()).isEqualTo(2);
    assertThat(percentileMillis(commitNanos, 100)).isLessThan(100);
  }

  @Test
  void aLeaderIsNotReplacedForItsLoadWhileItsFollowersWaitForCoresToo() {
    int leader = cluster.group.leader();
    stutter(cluster.process("d" + (leader + 1) % 3), 16, 18);
    cluster.runMillis(17);
    stutter(cluster.process("d" + (leader + 2) % 3), 16, 18);
    cluster.runMillis(3_000);
    for (int stall = 0; stall < 10; stall++) {
      cluster.process("d" + leader).pause();
      cluster.runMillis(200);
      cluster.process("d" + leader).resume();
      cluster.runMillis(500);
    }
    assertThat(takeovers()).isZero();
    assertThat(cluster.group.leader()).isEqualTo(leader);

    inflict(Fault.KILL, "d" + leader);
    cluster.runMillis(200);
    assertThat(takeovers()).as("a dead one still is, at once").isEqualTo(1);
  }

  @Test
  void aDeposedLeaderThatOneProxyStillReachesGivesItNoOldVersion() {
    String leader = "d" + cluster.group.leader();
    for (String other : List.of("d0", "d1", "d2", "p1")) {
      cluster.simulation.network().cut(leader, other);
    }
    cluster.runMillis(1_000);
    assertThat(takeovers()).isPositive();
    assertThat(percentileMillis(versionNanos, 100)).isLessThan(100);
  }

  private void load(SimProcess proxy, ProxySession session, long sequence) {
    long start = proxy.nowNanos();
    long floor = acknowledged;
    session.nextVersion(version -> {
      assertThat(version.version()).isGreaterThanOrEqualTo(floor);
      versionNanos.add(proxy.nowNanos() - start);
    });
    TransactionId id = new TransactionId(session.latest().session(), sequence);
    session.commit(
        id,
        0,
        List.of(),
        outcome -> {
          acknowledged = Math.max(acknowledged, ((CommitOutcome.Committed) outcome).version());
          commitNanos.add(proxy.nowNanos() - start);
          session.finished(id);
        });
    proxy.schedule(
        proxy.random().nextLong(MILLISECONDS.toNanos(2)), () -> load(proxy, session, sequence + 1));
  }

  private void inflict(Fault fault, String name) {
    SimProcess process = cluster.process(name);
    switch (fault) {
      case LATE -> delay(name, LATE_NANOS);
      case STUTTER -> stutter(process, 60, 20);
      case PAUSE -> process.pause();
      case KILL -> process.kill();
      case POWER_CUT -> {
        List.of("d0", "d1", "d2", "p0", "p1")
            .forEach(other -> cluster.simulation.network().cut(name, other));
        process.kill();
      }
    }
  }

  private void stutter(SimProcess process, long stillMillis, long runningMillis) {
    process.pause();
    cluster.simulation.schedule(MILLISECONDS.toNanos(stillMillis), process::resume);
    cluster.simulation.schedule(
        MILLISECONDS.toNanos(stillMillis + runningMillis),
        () -> stutter(process, stillMillis, runningMillis));
  }

  private void delay(String name, long extraNanos) {
    cluster
        .simulation
        .network()
        .setUplink(name, new SimNetwork.Uplink(ONE_WAY_NANOS + extraNanos, 0));
  }

  /** It need not have won, since the model of Raft gives an entry to only one follower at once. */
  private void assertOnlyOneStood(int position) {
    assertThat(List.copyOf(cluster.cores()).get(position).takeovers()).isEqualTo(1);
    assertThat(takeovers()).isEqualTo(1);
  }

  private long takeovers() {
    return cluster.cores().stream().mapToLong(DirectoryCore::takeovers).sum();
  }

  private static double percentileMillis(List<Long> nanos, int percent) {
    assertThat(nanos).hasSizeGreaterThan(1_500);
    return nanos.stream().sorted().toList().get((nanos.size() - 1) * percent / 100) / 1e6;
  }
}
