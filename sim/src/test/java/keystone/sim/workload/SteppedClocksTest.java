package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import keystone.sim.cluster.Machine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

  private void assertRetentionWaitsForTheClocksOf(List<Machine> slow) {
    step(slow, Duration.ofDays(-2));
    cluster.cluster.consensus().depose();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThatThrownBy(() -> cluster.run(0, RETAIN)).hasMessageContaining("Put the clocks right");

    step(slow, Duration.ZERO);
    cluster.run(0, RETAIN);
    assertThat(cluster.run(1, COUNT)).isEqualTo("[1]");
  }

  private void step(List<Machine> machines, Duration error) {
    machines.forEach(machine -> machine.setClockError(error.toMillis()));
    cluster.simulation.runFor(Duration.ofSeconds(2));
  }
}
