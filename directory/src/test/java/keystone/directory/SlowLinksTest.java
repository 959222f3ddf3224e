package keystone.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import keystone.directory.consensus.ReplicatedLog;
import keystone.simkit.SimNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The members elect a leader, and keep it, however long their messages take (T16). */
final class SlowLinksTest {
  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
  private final SimNetwork network = cluster.simulation.network();

  @BeforeEach
  void outwaitTheLongFirstTimeout() {
    cluster.group.keepTimeouts();
    cluster.group.setDelays(position -> network.uplink("d" + position).delayNanos());
    cluster.runMillis(11_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400, 5_000})
  void aDeadLeaderIsReplacedForGood(int roundTripMillis) {
    int dead = cluster.group.leader();
    cluster.process("d" + dead).kill();
    setRoundTrip(roundTripMillis);
    cluster.runMillis(20L * roundTripMillis);

    int leader = cluster.group.leader();
    assertThat(leader).isNotIn(dead, ReplicatedLog.NOBODY);
    long term = cluster.log(leader).leadingTerm();
    cluster.runMillis(40_000);
    assertThat(cluster.log(leader).leadingTerm()).isPositive().isEqualTo(term);
  }

  @Test
  void failoverIsQuickAgainOnceTheLinksAre() {
    setRoundTrip(1_000);
    cluster.runMillis(20_000);
    setRoundTrip(0);
    cluster.runMillis(2_000);

    int silent = cluster.group.leader();
    cluster.process("d" + silent).pause();
    cluster.runMillis(500);
    assertThat(cluster.group.leader()).isNotIn(silent, ReplicatedLog.NOBODY);
  }

  private void setRoundTrip(int millis) {
    for (int position = 0; position < 3; position++) {
      network.setUplink("d" + position, new SimNetwork.Uplink(MILLISECONDS.toNanos(millis) / 2, 0));
    }
  }
}
