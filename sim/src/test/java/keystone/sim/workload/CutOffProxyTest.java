package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import keystone.wire.storage.Prepare;
import org.junit.jupiter.api.Test;

final class CutOffProxyTest {
  private static final String TOUCH = "MATCH (a:A {id: 1}) SET a.seen = 1";

  private final CalmCluster cluster = new CalmCluster(4);

  /** Each prepare would block other proxies' writes until its primary had asked the directory. */
  @Test
  void aProxyThatTheDirectoryDoesNotAnswerPreparesNothing() {
    cluster.run(1, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE");
    cluster.run(1, "CREATE (:A {id: 1, seen: 0})");
    cluster.run(1, TOUCH);
    cluster.losesTicks = true;
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.messages.clear();

    var touch =
        cluster.start(1, transaction -> CalmCluster.autoCommit(transaction, TOUCH, Map.of()));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    assertThat(cluster.messages).noneMatch(Prepare.class::isInstance);

    cluster.losesTicks = false;
    cluster.await(touch);
  }
}
