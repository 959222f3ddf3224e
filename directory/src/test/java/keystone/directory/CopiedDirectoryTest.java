package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import keystone.directory.client.ProxySession;
import keystone.directory.client.ReadVersion;
import keystone.directory.consensus.Confirmations;
import keystone.directory.consensus.Departure;
import keystone.directory.consensus.ReplicatedLog;
import keystone.directory.consensus.RollCall;
import keystone.model.io.Levels;
import keystone.simkit.SimProcess;
import keystone.wire.Address;
import org.junit.jupiter.api.Test;

/** A log that was copied from a running cluster names that cluster's processes as alive (W15). */
final class CopiedDirectoryTest {
  @Test
  void noProxyIsOfferedAProcessThatNoMemberHasHeardFrom() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
    cluster.runMillis(1_000);
    int original = cluster.image().node(cluster.id("n2")).incarnation();
    cluster.process("n2").pause();
    List.of("d0", "d1", "d2").forEach(name -> cluster.process(name).kill());
    IntStream.range(0, 3).forEach(cluster::startMember);
    List.of("n0", "n1").forEach(name -> cluster.startNode(name, ""));
    ProxySession proxy = cluster.startProxy("proxy", () -> Long.MAX_VALUE);

    ReadVersion first = cluster.ask(proxy::nextVersion);

    assertThat(first.image().nodes()).noneMatch(at -> at.alive() && at.incarnation() == original);
  }

  @Test
  void norAProxyToWhichItWouldSendItsDrivers() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
    ReadVersion _ = cluster.ask(cluster.startProxy("original", () -> Long.MAX_VALUE)::nextVersion);
    cluster.process("original").pause();
    List.of("d0", "d1", "d2").forEach(name -> cluster.process(name).kill());
    IntStream.range(0, 3).forEach(cluster::startMember);
    ProxySession proxy = cluster.startProxy("proxy", () -> Long.MAX_VALUE);

    ReadVersion first = cluster.ask(proxy::nextVersion);

    assertThat(first.image().proxies()).containsExactly(new Address("proxy", 7687));
  }

  @Test
  void proxiesThatRestartTogetherDoNotWaitForEachOthersOldSessions() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
    ReadVersion _ = cluster.ask(cluster.startProxy("p0", () -> Long.MAX_VALUE)::nextVersion);
    ReadVersion _ = cluster.ask(cluster.startProxy("p1", () -> Long.MAX_VALUE)::nextVersion);
    List.of("d0", "d1", "d2").forEach(name -> cluster.process(name).kill());
    IntStream.range(0, 3).forEach(cluster::startMember);
    long startNanos = cluster.simulation.nowNanos();
    ProxySession _ = cluster.startProxy("p0", () -> Long.MAX_VALUE);

    ReadVersion _ = cluster.ask(cluster.startProxy("p1", () -> Long.MAX_VALUE)::nextVersion);

    assertThat(Duration.ofNanos(cluster.simulation.nowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(1_500));
  }

  @Test
  void aMemberDoesNotAnswerTheRollCallOfAnotherCluster() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
    long own = cluster.image().clusterId();

    assertThat(answersTo(cluster, own + 1)).isZero();
    assertThat(answersTo(cluster, own)).isPositive();
  }

  /** Has a process with this id ask as the last member would. */
  private static int answersTo(SimulatedCluster cluster, long clusterId) {
    SimProcess stranger = cluster.spawn("stranger");
    int[] answers = {0};
    cluster
        .simulation
        .network()
        .setTap((_, to, _) -> {
          answers[0] += to.equals(stranger.name()) ? 1 : 0;
          return true;
        });
    RollCall.Report report =
        new RollCall.Report(
            1,
            true,
            false,
            false,
            false,
            false,
            false,
            0,
            0,
            0,
            Departure.Intent.STAYING,
            Levels.OF_THIS_BUILD,
            0,
            0,
            ReplicatedLog.NOBODY);
    RollCall rollCall = new RollCall(stranger, cluster.members, 2, () -> clusterId, () -> report);
    new Confirmations(stranger, rollCall, () -> 1).confirm(_ -> {});
    cluster.runMillis(100);
    return answers[0];
  }
}
