package keystone.directory;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import keystone.directory.client.HistoryClient;
import keystone.simkit.SimProcess;
import keystone.wire.history.Dating;
import keystone.wire.history.HistoryReply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  /** The members' clocks are wrong before the sleep, and after it are still so or set right. */
  @ParameterizedTest
  @CsvSource({"6000, 36000", "60000, 30000"})
  void norDoesTheSleepOfAClockThatWasWrongBefore(long beforeMillis, long afterMillis) {
    members.forEach(each -> each.setClockError(beforeMillis));
    cluster.runMillis(5_000);
    nodes.forEach(SimProcess::pause);
    members.forEach(each -> each.setClockError(afterMillis));
    nodes.forEach(each -> each.setClockError(30_000));

    long wokeMillis = nodes.getFirst().epochMillis();

    assertThat(look().timeMillis()).isGreaterThanOrEqualTo(wokeMillis);
    assertDatingHoldsTheTimeOf(nodes.getFirst());
  }

  @Test
  void aLeapWhileTheNodesAreSilentHoldsNothingUp() {
    cluster.runMillis(3_037);
    nodes.forEach(SimProcess::pause);
    cluster.runMillis(6_000);
    members.forEach(each -> each.setClockError(HOURS.toMillis(2)));

    assertDatingHoldsTheTimeOf(nodes.getFirst());
    assertDatingHoldsTheTimeOf(members.getFirst());
  }

  /** To the leader, one side's step ahead is the same as the other's falling behind. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0", "0, -1", "-1, 0"})
  void clocksThatDisagreeGiveBothTimesUntilTheyAgree(int membersHours, int nodesHours) {
    cluster.runMillis(3_037);
    members.forEach(each -> each.setClockError(HOURS.toMillis(membersHours)));
    nodes.forEach(each -> each.setClockError(HOURS.toMillis(nodesHours)));
    cluster.runMillis(1_500);
    assertDatingHoldsTheTimeOf(nodes.getFirst());
    assertDatingHoldsTheTimeOf(members.getFirst());
    assertThat(look().dating().doubtMillis()).isCloseTo(HOURS.toMillis(1), within(2_000L));

    Stream.concat(members.stream(), nodes.stream())
        .forEach(each -> each.setClockError(HOURS.toMillis(1)));
    cluster.runMillis(1_500);
    assertDatingHoldsTheTimeOf(nodes.getFirst());
    Dating agreed = look().dating();
    assertThat(agreed.earliestMillis()).isEqualTo(agreed.millis());
  }

  /** A report is in whole seconds, and a moment old. */
  private void assertDatingHoldsTheTimeOf(SimProcess clock) {
    long askedMillis = clock.epochMillis();
    Dating dating =
        cluster.simulation.await(history.lookWithRouting(0), SimulatedCluster.LIMIT).dating();
    assertThat(dating.millis()).isGreaterThanOrEqualTo(askedMillis - 1_200);
    assertThat(dating.earliestMillis()).isLessThanOrEqualTo(clock.epochMillis() + 2_000);
  }

  private HistoryReply look() {
    return cluster.simulation.await(history.look(), SimulatedCluster.LIMIT);
  }
}
