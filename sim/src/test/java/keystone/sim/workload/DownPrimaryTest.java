package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.Relayed;
import org.junit.jupiter.api.Test;

/** A process that is down may be running for the cluster of which this one is a copy (W15). */
final class DownPrimaryTest {
  @Test
  void aProxySendsItNoWrite() {
    CalmCluster cluster = new CalmCluster(1);
    cluster.run(1, "CREATE (:A)");
    cluster.simulation.runFor(Duration.ofSeconds(5));
    IntStream.range(0, 3).forEach(cluster::strand);
    cluster.simulation.runFor(Duration.ofSeconds(3));
    cluster.run(1, "RETURN 1");
    cluster.messages.clear();

    CompletableFuture<String> write =
        cluster.start(
            1, transaction -> CalmCluster.autoCommit(transaction, "CREATE (:A)", Map.of()));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.messages).doesNotHaveAnyElementsOfTypes(Prepare.class, Relayed.class);

    cluster.simulation.network().healCuts();
    cluster.await(write);
    assertThat(cluster.run(1, "MATCH (a:A) RETURN count(a)")).isEqualTo("[2]");
  }
}
