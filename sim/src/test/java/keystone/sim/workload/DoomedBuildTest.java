package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.node.replica.NodeSettings;
import org.junit.jupiter.api.Test;

/** A statement does not fail for duplicates that were removed before it began. */
final class DoomedBuildTest {
  private final CalmCluster cluster = new CalmCluster(1, NodeSettings.withMemory(16 << 20));

  @Test
  void oneThatJoinsABuildWhichHasFoundThemBuildsAnew() {
    cluster.run(0, "CREATE (:Member {n: 1, seat: 5}), (:Member {n: 2, seat: 5})");
    // The first proxy finds them, and its drop of the constraint is held up.
    List<Long> sessions = new ArrayList<>();
    cluster.losesPrepares =
        prepare ->
            sessions.add(prepare.id().session()) && sessions.getFirst() == prepare.id().session();
    CompletableFuture<String> first = create(0);
    cluster.runUntil(() -> !sessions.isEmpty());
    cluster.run(1, "MATCH (m:Member {n: 2}) SET m.seat = 6");

    cluster.losesPrepares = _ -> true;
    CompletableFuture<String> second = create(1);
    cluster.simulation.runFor(Duration.ofMillis(100));
    cluster.losesPrepares = prepare -> sessions.getFirst() != prepare.id().session();
    assertThatThrownBy(() -> cluster.await(first)).hasMessageContaining("both have");
    cluster.losesPrepares = _ -> false;

    assertThat(cluster.await(second)).isEmpty();
    assertThat(cluster.run(0, "SHOW CONSTRAINTS YIELD name")).isEqualTo("[seats]");
  }

  private CompletableFuture<String> create(int proxy) {
    String text = "CREATE CONSTRAINT seats IF NOT EXISTS FOR (m:Member) REQUIRE m.seat IS UNIQUE";
    return cluster.start(proxy, one -> CalmCluster.autoCommit(one, text, Map.of()));
  }
}
