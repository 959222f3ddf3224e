package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import keystone.sim.cluster.Machine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that expire edges are refused while the cluster's time is in doubt (E2). */
final class SteppedClocksTest {
  private static final String COUNT = "MATCH ()-[e:T]->() RETURN count(e)";
  private static final String RETAIN = "CALL keystone.setRetention('T', 'ts', duration('PT1H'))";

  private final CalmCluster cluster = new CalmCluster(4);

  @BeforeEach
  void load() {
    cluster.run(
        0, "UNWIND [0, 5] AS hours CREATE ()-[:T {ts: datetime() - duration({hours: hours})}]->()");
  }

  @Test
  void aStepOfEveryClockAdmitsNoCutoffInTheFuture() {
    step(cluster.cluster.machines(), Duration.ofHours(3));
    assertThatThrownBy(() ->
            cluster.run(0, "CALL keystone.expireBefore('T', 'ts', datetime() - duration('PT1H'))"))
        .hasMessageContaining("future")
        .hasMessageContaining("restarted");
    assertThat(cluster.run(1, COUNT)).isEqualTo("[2]");
  }

  @Test
  void aRetentionIsNotStartedByTheMembersSlowClocks() {
    assertRetentionWaitsForTheClocksOf(cluster.cluster.membersFromLeader());
  }

  @Test
  void norByTheNodes() {
    assertRetentionWaitsForTheClocksOf(cluster.cluster.storage());
  }

  @Test
  void norByBothIfTheProxyAndTheEdgesContradictThem() {
    assertRetentionWaitsForTheClocksOf(
        Stream.concat(
                cluster.cluster.membersFromLeader().stream(), cluster.cluster.storage().stream())
            .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 72})
  void nodesThatArePutRightWithdrawTheirWordForFastMembers(int aheadHours) {
    cluster.run(0, "CREATE ()-[:T {ts: datetime() + duration('P9D')}]->()");
    putMembersAndNodesAhead(Duration.ofHours(aheadHours));
    step(cluster.cluster.storage(), Duration.ZERO);

    assertThatThrownBy(() ->
            cluster.run(0, "CALL keystone.expireBefore('T', 'ts', datetime() + duration('PT1H'))"))
        .hasMessageContaining("future");
    if (aheadHours > 24) {
      assertThatThrownBy(() -> cluster.run(0, RETAIN)).hasMessageContaining("Put the clocks right");
    } else {
      cluster.run(0, RETAIN);
    }
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.run(1, COUNT)).isEqualTo(aheadHours > 24 ? "[3]" : "[2]");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 180, 4_320})
  void membersAndNodesThatAreBothFastExpireNothingEarly(int aheadMinutes) {
    cluster.run(
        0, "UNWIND ['-PT59M', 'P9D'] AS d CREATE ()-[:T {ts: datetime() + duration(d)}]->()");
    putMembersAndNodesAhead(Duration.ofMinutes(aheadMinutes));

    for (String type : List.of("'T'", "'EMPTY'")) {
      assertThatThrownBy(() -> cluster.run(0, RETAIN.replace("'T'", type)))
          .hasMessageContainingAll("The cluster's time is", "this proxy's");
    }
    assertThat(cluster.run(1, COUNT)).isEqualTo("[4]");
  }

  @Test
  void anEdgeWithNoTimeBearsNoFastProxyOut() {
    cluster.run(1, "CREATE ()-[:T]->(), ()-[:T {ts: 'text'}]->()");
    cluster.setClockError(0, Duration.ofDays(2));
    cluster.run(
        0, "CALL keystone.setRetention('T', 'ts', duration('PT1H'), {allowOtherTimes: true})");
    assertThat(cluster.run(1, COUNT)).isEqualTo("[3]");
  }

  private void assertRetentionWaitsForTheClocksOf(List<Machine> slow) {
    step(slow, Duration.ofDays(-2));
    cluster.cluster.consensus().depose();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThatThrownBy(() -> cluster.run(0, RETAIN)).hasMessageContaining("Put the clocks right");

    step(slow, Duration.ZERO);
    cluster.run(0, RETAIN);
    assertThat(cluster.run(1, COUNT)).isEqualTo("[1]");
  }

  private void putMembersAndNodesAhead(Duration error) {
    step(cluster.cluster.storage(), error);
    for (Machine member : cluster.cluster.membersFromLeader()) {
      member.kill();
      member.start();
      member.setClockError(error.toMillis());
    }
    cluster.simulation.runFor(Duration.ofSeconds(5));
  }

  private void step(List<Machine> machines, Duration error) {
    machines.forEach(machine -> machine.setClockError(error.toMillis()));
    cluster.simulation.runFor(Duration.ofSeconds(2));
  }
}
