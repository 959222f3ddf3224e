package keystone.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keystone.directory.client.CommitOutcome;
import keystone.directory.client.ProxySession;
import keystone.model.TransactionId;
import keystone.simkit.SimNetwork.Uplink;
import keystone.simkit.SimProcess;
import keystone.wire.directory.Tick;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader's packets must not grow in step with the number of busy proxies. */
final class TickGapTest {
  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
  private int ticks;
  private int unanswered;

  @ParameterizedTest
  @CsvSource({"1, 1, 3", "1, 5, 3", "50, 1, 5", "50, 5, 9", "200, 5, 19"})
  void ticksAreFurtherApartAmongManyProxiesAndASlowNetwork(
      int proxies, int delayMillis, int gapMillis) {
    for (int i = 1; i < proxies; i++) {
      cluster.startProxy("other-" + i, () -> Long.MAX_VALUE);
    }
    cluster.simulation.setMaxTurnNanos(10_000);
    ProxySession session = cluster.startProxy("busy", () -> Long.MAX_VALUE);
    cluster.process("busy").imagineCrowd(MILLISECONDS.toNanos(100));
    cluster
        .simulation
        .network()
        .setUplink("busy", new Uplink(MILLISECONDS.toNanos(delayMillis), 0));
    askForASecond(session);
    String leader = "d" + cluster.group.leader();
    cluster
        .simulation
        .network()
        .setTap((from, to, message) -> {
          ticks += from.equals("busy") && to.equals(leader) && message instanceof Tick ? 1 : 0;
          return true;
        });

    askForASecond(session);
    cluster.runMillis(30);

    assertThat(Math.round(1000.0 / ticks)).isEqualTo(gapMillis);
    assertThat(unanswered).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 6", "2, 3"})
  void aLoneBusyProxyCommitsInEverySecondPeriod(int proxies, int gapMillis) {
    for (int i = 1; i < proxies; i++) {
      cluster.startProxy("other-" + i, () -> Long.MAX_VALUE);
    }
    cluster.simulation.setMaxTurnNanos(10_000);
    ProxySession session = cluster.startProxy("busy", () -> Long.MAX_VALUE);
    SimProcess process = cluster.process("busy");
    // It can bear little more than one period.
    process.imagineCrowd(MILLISECONDS.toNanos(8));
    askForASecond(session);

    assertThat(millisBetweenCommits(session)).isEqualTo(gapMillis);
  }

  @ParameterizedTest
  @CsvSource({"12, 3", "24, 6", "100, 13"})
  void commitsLeaveInEveryPeriodWhileTheLeaderHasRoom(int proxies, int gapMillis) {
    ProxySession session = startBusyAmong(proxies);

    assertThat(millisBetweenCommits(session)).isEqualTo(gapMillis);
  }

  @Test
  void amongManyProxiesBothLanesShareOnePacketEachWay() {
    ProxySession session = startBusyAmong(50);
    String leader = "d" + cluster.group.leader();
    Set<Long> sent = new HashSet<>();
    Set<Long> answered = new HashSet<>();
    cluster
        .simulation
        .network()
        .setTap((from, to, _) -> {
          if (Set.of("busy", leader).containsAll(List.of(from, to))) {
            (to.equals(leader) ? sent : answered).add(cluster.simulation.nowNanos());
          }
          return true;
        });
    SimProcess process = cluster.process("busy");
    for (int millis = 0; millis < 1000; millis++) {
      TransactionId id = new TransactionId(session.latest().session(), millis);
      unanswered++;
      process.execute(
          () -> session.nextVersion(_ -> session.commit(id, 0, List.of(), _ -> unanswered--)));
      cluster.runMillis(1);
    }
    cluster.runMillis(50);

    assertThat(unanswered).isZero();
    assertThat(sent).hasSizeBetween(100, 130);
    assertThat(answered).hasSizeBetween(100, 130);
  }

  @Test
  void aCommitThatNothingFollowsIsAnsweredBeforeItIsLate() {
    ProxySession session = startBusyAmong(50);
    cluster
        .simulation
        .network()
        .setTap((from, _, message) -> {
          ticks += from.equals("busy") && message instanceof Tick tick && tick.late() ? 1 : 0;
          return true;
        });
    List<CommitOutcome> outcomes = new ArrayList<>();
    TransactionId id = new TransactionId(session.latest().session(), 0);
    cluster.process("busy").execute(() -> session.commit(id, 0, List.of(), outcomes::add));
    cluster.runMillis(50);

    assertThat(outcomes).singleElement().isInstanceOf(CommitOutcome.Committed.class);
    assertThat(ticks).isZero();
  }

  @Test
  void aLoneClientAmongManyProxiesIsNotHeldBack() {
    for (int i = 1; i < 50; i++) {
      cluster.startProxy("other-" + i, () -> Long.MAX_VALUE);
    }
    ProxySession session = cluster.startProxy("quiet", () -> Long.MAX_VALUE);
    cluster.runMillis(1000);
    List<CommitOutcome> outcomes = new ArrayList<>();
    TransactionId id = new TransactionId(session.latest().session(), 0);
    cluster
        .process("quiet")
        .execute(() -> session.nextVersion(_ -> session.commit(id, 0, List.of(), outcomes::add)));
    cluster.runMillis(4);

    assertThat(outcomes).hasSize(1);
  }

  private ProxySession startBusyAmong(int proxies) {
    for (int i = 1; i < proxies; i++) {
      cluster.startProxy("other-" + i, () -> Long.MAX_VALUE);
    }
    cluster.simulation.setMaxTurnNanos(10_000);
    ProxySession session = cluster.startProxy("busy", () -> Long.MAX_VALUE);
    cluster.process("busy").imagineCrowd(MILLISECONDS.toNanos(100));
    cluster.simulation.network().setUplink("busy", new Uplink(MILLISECONDS.toNanos(5), 0));
    askForASecond(session);
    askForASecond(session);
    cluster.runMillis(30);
    return session;
  }

  private long millisBetweenCommits(ProxySession session) {
    SimProcess process = cluster.process("busy");
    List<CommitOutcome> outcomes = new ArrayList<>();

    for (int millis = 0; millis < 1000; millis++) {
      TransactionId id = new TransactionId(session.latest().session(), millis);
      process.execute(() -> session.commit(id, 0, List.of(), outcomes::add));
      cluster.runMillis(1);
    }
    cluster.runMillis(50);

    assertThat(outcomes).hasSize(1000).hasOnlyElementsOfType(CommitOutcome.Committed.class);
    return Math.round(1000.0 / Set.copyOf(outcomes).size());
  }

  private void askForASecond(ProxySession session) {
    SimProcess process = cluster.process("busy");
    for (int millis = 0; millis < 1000; millis++) {
      unanswered++;
      process.execute(() -> session.nextVersion(_ -> unanswered--));
      cluster.runMillis(1);
    }
  }
}
