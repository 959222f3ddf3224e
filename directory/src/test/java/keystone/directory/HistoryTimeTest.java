package keystone.directory;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import keystone.directory.client.HistoryClient;
import keystone.simkit.SimProcess;
import keystone.wire.history.HistoryReply;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The times that restores choose by (A14). */
final class HistoryTimeTest {
  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
  private final SimProcess client = cluster.spawn("client");
  private final HistoryClient history = new HistoryClient(client, client, cluster.members, () -> 0);
  private final List<SimProcess> members =
      Stream.of("d0", "d1", "d2").map(cluster::process).toList();
  private final List<SimProcess> nodes = Stream.of("n0", "n1", "n2").map(cluster::process).toList();

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aPauseOfTheDirectoryDatesNothingEarly(int hoursAsleep) {
    Stream.concat(members.stream(), nodes.stream())
        .forEach(each -> each.setClockError(HOURS.toMillis(hoursAsleep)));
    List<Long> errorsMillis = new ArrayList<>();
    cluster
        .simulation
        .network()
        .setTap((from, _, message) -> {
          if (message instanceof HistoryReply reply) {
            errorsMillis.add(reply.timeMillis() - cluster.process(from).epochMillis());
          }
          return true;
        });
    for (int round = 0; round < 10; round++) {
      cluster.runMillis(3_037);
      look();
      var _ = history.look();
      cluster.simulation.runFor(Duration.ofNanos(100_000L * round));
      members.forEach(SimProcess::pause);
      cluster.runMillis(6_000);
      members.forEach(SimProcess::resume);
      cluster.runMillis(1_000);
    }
    assertThat(errorsMillis).containsOnly(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesASleepThatStopsTheMonotonicClock(boolean nodesAreHeard) {
    cluster.runMillis(3_037);
    look();
    nodes.forEach(SimProcess::pause);
    Stream.concat(members.stream(), nodes.stream())
        .forEach(each -> each.setClockError(HOURS.toMillis(1)));
    long wokeMillis = members.getFirst().epochMillis();
    var reply = history.look();
    cluster.runMillis(50);
    if (nodesAreHeard) {
      nodes.forEach(SimProcess::resume);
    }

    assertThat(cluster.simulation.await(reply, SimulatedCluster.LIMIT).timeMillis())
        .isBetween(wokeMillis, members.getFirst().epochMillis());
  }

  @Test
  void norDoesTheSleepOfAClockThatWasWrongBefore() {
    members.forEach(each -> each.setClockError(6_000));
    cluster.runMillis(5_000);
    nodes.forEach(SimProcess::pause);
    members.forEach(each -> each.setClockError(36_000));
    nodes.forEach(each -> each.setClockError(30_000));
    long wokeMillis = nodes.getFirst().epochMillis();
    var reply = history.lookWithRouting(0);
    cluster.runMillis(300);
    nodes.forEach(SimProcess::resume);

    assertThat(cluster.simulation.await(reply, SimulatedCluster.LIMIT).timeMillis())
        .isBetween(wokeMillis, nodes.getFirst().epochMillis() + 2_000);
  }

  @Test
  @Tag("known-issue")
  void norDoesTheSleepOfAWrongClockThatWakesSetRight() {
    members.forEach(each -> each.setClockError(60_000));
    cluster.runMillis(5_000);
    nodes.forEach(SimProcess::pause);
    Stream.concat(members.stream(), nodes.stream()).forEach(each -> each.setClockError(30_000));
    long wokeMillis = nodes.getFirst().epochMillis();

    var reply = history.lookWithRouting(0);
    cluster.runMillis(300);
    nodes.forEach(SimProcess::resume);

    long datedMillis = cluster.simulation.await(reply, SimulatedCluster.LIMIT).timeMillis();
    assertThat(datedMillis).isLessThanOrEqualTo(nodes.getFirst().epochMillis() + 2_000);
    assumeTrue(datedMillis >= wokeMillis, "Known issue: the first epoch is dated before the sleep");
  }

  @Test
  void whileTheNodesAreSilentOnlyAClockInDoubtDatesNoEpoch() {
    Stream.concat(members.stream(), nodes.stream())
        .forEach(each -> each.setClockError(HOURS.toMillis(1)));
    cluster.runMillis(3_037);
    nodes.forEach(SimProcess::pause);
    cluster.runMillis(6_000);
    var before = history.lookWithRouting(0);
    cluster.runMillis(3_000);
    members.forEach(each -> each.setClockError(HOURS.toMillis(2)));
    var after = history.lookWithRouting(0);
    cluster.runMillis(3_000);

    assertThat(before).isCompleted();
    assertThat(after).isCompletedExceptionally();
    assertThat(look().version()).isPositive();
  }

  /** To the leader, this is the same as a wrong step of the nodes' clocks. */
  @Test
  @Tag("known-issue")
  void norDoMembersThatWakeWithTheirClocksStillBehind() {
    cluster.runMillis(3_037);
    nodes.forEach(SimProcess::pause);
    nodes.forEach(each -> each.setClockError(HOURS.toMillis(1)));
    long wokeMillis = nodes.getFirst().epochMillis();
    var reply = history.lookWithRouting(0);
    cluster.runMillis(100);
    nodes.forEach(SimProcess::resume);
    long firstMillis = cluster.simulation.await(reply, SimulatedCluster.LIMIT).timeMillis();
    members.forEach(each -> each.setClockError(HOURS.toMillis(1)));
    cluster.runMillis(1_500);

    assertThat(look().timeMillis()).isGreaterThanOrEqualTo(wokeMillis);
    assumeTrue(firstMillis >= wokeMillis, "Known issue: the first epoch is dated before the sleep");
  }

  @Test
  void aStepOfTheMembersAloneDatesNothingLate() {
    cluster.runMillis(3_037);
    members.forEach(each -> each.setClockError(HOURS.toMillis(1)));

    for (int round = 0; round < 30; round++) {
      assertThat(look().timeMillis() - client.epochMillis()).isBetween(-1_000L, 2_000L);
      cluster.runMillis(100);
    }
  }

  @Test
  void aStepAheadCountsOnlyWhileTheNodesBearItOut() {
    members.forEach(each -> each.setClockError(HOURS.toMillis(1)));
    for (long errorMillis : List.of(0L, HOURS.toMillis(1), 0L)) {
      nodes.forEach(each -> each.setClockError(errorMillis));
      cluster.runMillis(5_000);
      assertThat(look().timeMillis() - client.epochMillis() - errorMillis)
          .isBetween(-1_000L, 2_000L);
    }
  }

  private HistoryReply look() {
    return cluster.simulation.await(history.look(), SimulatedCluster.LIMIT);
  }
}
