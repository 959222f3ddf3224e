package keystone.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import keystone.directory.client.ProxySession;
import keystone.directory.consensus.ReplicatedLog;
import keystone.simkit.SimProcess;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader falls silent while one follower would wait much longer than the other (T15). */
final class PatientFollowerTest {
  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
  private final int leader = cluster.group.leader();
  private final ProxySession session = cluster.startProxy("p0", () -> Long.MAX_VALUE);

  @BeforeEach
  void outwaitTheLongFirstTimeout() {
    cluster.group.keepTimeouts();
    cluster.runMillis(11_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "2, 1", "2, 2"})
  void oneThatIsShortOfCoresDoesNotHoldUpTheElection(int starved, int behind) {
    starve(member(starved));
    leaveBehind(member(behind));
    member(0).pause();

    assertThat(millisToCommit()).isLessThan(500);
  }

  /** No proxy doubts the leader here, so only Raft's timeouts run. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2"})
  void norDoesOneThatHasJustStarted(int restarted, int behind) {
    cluster.startMember((leader + restarted) % 3);
    cluster.runMillis(2_000);
    leaveBehind(member(behind));
    cluster.process("p0").kill();
    member(0).pause();
    cluster.runMillis(500);

    assertThat(cluster.group.leader()).isNotIn(leader, ReplicatedLog.NOBODY);
  }

  @Test
  void oneThatRefusesAShortLogStandsThoughItNeverAccused() {
    cluster.startMember((leader + 1) % 3);
    cluster.runMillis(2_000);
    leaveBehind(member(2));
    member(0).pause();
    cluster.runMillis(2);
    cluster.log((leader + 2) % 3).standForElection();
    cluster.runMillis(10);

    assertThat(cluster.group.leader()).isEqualTo((leader + 1) % 3);
  }

  @Test
  void theOtherFollowersTimeoutAloneEndsNoTerm() {
    starve(member(1));
    long term = cluster.log(leader).term();
    cluster.process("p0").kill();
    for (int stall = 0; stall < 10; stall++) {
      member(0).pause();
      // As if it had stood still itself. Each roll call sets its timeout again.
      for (int millis = 0; millis < 100; millis++) {
        cluster.log((leader + 2) % 3).setElectionTimeout(1, 0, 0);
        cluster.runMillis(1);
      }
      member(0).resume();
      cluster.runMillis(500);
    }

    assertThat(cluster.log(leader).leadingTerm()).isEqualTo(term);
  }

  /** The member so many places after the first leader. */
  private SimProcess member(int placesOn) {
    return cluster.process("d" + (leader + placesOn) % 3);
  }

  private void starve(SimProcess follower) {
    for (int stall = 0; stall < 100; stall++) {
      follower.pause();
      cluster.runMillis(30);
      follower.resume();
      cluster.runMillis(2);
    }
  }

  private void leaveBehind(SimProcess follower) {
    follower.pause();
    var _ = millisToCommit();
    cluster.simulation.schedule(MILLISECONDS.toNanos(1), follower::resume);
  }

  private long millisToCommit() {
    long startNanos = cluster.simulation.nowNanos();
    cluster.<CommandResult>ask(done -> session.submit(new SessionCommand.LeaseIds(1), done));
    return NANOSECONDS.toMillis(cluster.simulation.nowNanos() - startNanos);
  }
}
