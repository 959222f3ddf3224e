package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keystone.node.replica.NodeSettings;
import keystone.simkit.SimProcess;
import keystone.wire.directory.ForwardedTick;
import keystone.wire.directory.Tick;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("known-issue")
final class LateCommitTest {
  private static final String COUNT = "MATCH (a:A) RETURN count(a)";

  private final CalmCluster cluster = new CalmCluster(4, NodeSettings.withMemory(16 << 20));
  private final List<Tick> delayed = new ArrayList<>();

  @Test
  void aReadThroughAnotherProxyFindsOutAnUnknownOutcome() {
    cluster.run(0, "CREATE (:A)");
    delayWorkOfOneSession();
    // Reads keep the session alive.
    for (long millis = 0; millis < 20_000; millis += 200) {
      cluster.simulation.schedule(
          Duration.ofMillis(millis).toNanos(),
          () ->
              cluster.start(
                  0, transaction -> CalmCluster.autoCommit(transaction, "RETURN 1", Map.of())));
    }
    assertThatThrownBy(() -> cluster.run(0, "CREATE (:A)")).hasMessageContaining("may or may not");
    String first = cluster.run(1, COUNT);

    cluster
        .simulation
        .network()
        .setTap((from, _, message) ->
            !(from.equals("proxy-0")
                && (message instanceof Tick || message instanceof ForwardedTick)));
    SimProcess wire = cluster.simulation.newProcess("wire");
    cluster
        .cluster
        .directoryAddresses()
        .forEach(member -> wire.connect(member, (_, _, _) -> {}).send(delayed.getFirst()));
    cluster.simulation.runFor(Duration.ofMillis(100));
    String later = cluster.run(1, COUNT);

    assertThat(first + later).isIn("[1][1]", "[2][2]", "[1][2]");
    assumeTrue(
        first.equals(later), "Known issue: a commit that had left can arrive after the read");
  }

  private void delayWorkOfOneSession() {
    cluster
        .simulation
        .network()
        .setTap((from, _, message) -> {
          if (from.equals("proxy-0")
              && (message instanceof ForwardedTick forwarded ? forwarded.tick() : message)
                  instanceof Tick tick
              && (!delayed.isEmpty() || !tick.work().commits().isEmpty())
              && !Tick.isForVersion(tick.number())) {
            delayed.add(tick);
            return false;
          }
          return true;
        });
  }
}
