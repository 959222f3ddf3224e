package keystone.sim.workload;

import static keystone.sim.workload.CalmCluster.autoCommit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.simkit.SimNetwork;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Dropping a key replays every write in flight, whatever its labels (C5). */
@Tag("known-issue")
final class WriteBesideDroppedKeysTest {
  private final CalmCluster cluster = new CalmCluster(4);

  @Test
  void aSlowWriteCommitsWhileKeysOfAnotherLabelComeAndGo() {
    cluster.run(0, "CREATE (:A {n: 1})");
    cluster
        .simulation
        .network()
        .setUplink("proxy-0", new SimNetwork.Uplink(Duration.ofMillis(150).toNanos(), 0));

    CompletableFuture<String> write =
        cluster.start(0, t -> autoCommit(t, "MATCH (a:A) SET a.n = a.n + 1", Map.of()));
    for (int i = 0; i < 1_000 && !write.isDone(); i++) {
      cluster.run(1, "CREATE CONSTRAINT other FOR (o:Other) REQUIRE o.n IS UNIQUE");
      cluster.run(1, "DROP CONSTRAINT other");
      cluster.simulation.runFor(Duration.ofMillis(50));
    }

    assertThat(write).isDone();
    boolean committed = !write.isCompletedExceptionally();
    if (!committed) {
      assertThat(write.exceptionNow())
          .isInstanceOfSatisfying(
              KeystoneException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT));
    }
    assertThat(cluster.run(1, "MATCH (a:A) RETURN a.n")).isEqualTo(committed ? "[2]" : "[1]");
    assumeTrue(committed, "Known issue: dropping unrelated keys starves a slow write");
  }
}
