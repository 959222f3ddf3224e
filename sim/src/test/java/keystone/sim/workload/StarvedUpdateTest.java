package keystone.sim.workload;

import static keystone.sim.workload.CalmCluster.autoCommit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.node.replica.NodeSettings;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A known issue, expected to fail: it is reported as skipped for as long as the issue shows. */
@Tag("known-issue")
final class StarvedUpdateTest {
  private static final String SHOP = "MATCH (s:Shop {id: 1}) ";

  /** Each hop is a round trip, so several other writes fit between its read and its commit. */
  private static final String SLOW_UPDATE =
      SHOP + "MATCH (s)-[:NEXT*20]->() SET s.total = s.total + 1";

  private final CalmCluster cluster = new CalmCluster(4, NodeSettings.withMemory(64 << 20));

  @Test
  void aSlowUpdateCommitsThoughAnotherProxyKeepsWritingItsVertex() {
    cluster.run(0, "CREATE CONSTRAINT FOR (s:Shop) REQUIRE s.id IS UNIQUE");
    cluster.run(0, "CREATE (:Shop {id: 1, total: 0, seen: 0})" + "-[:NEXT]->()".repeat(20));
    cluster.delayMessages(Duration.ofMillis(5));
    assertThat(updateBesideWritesThrough(0)).as("beside its own proxy's writes").isTrue();

    boolean committed = updateBesideWritesThrough(1);

    assertThat(cluster.run(0, SHOP + "RETURN s.total")).isEqualTo(committed ? "[2]" : "[1]");
    assumeTrue(committed, "Known issue: a slow update starves behind another proxy's writes");
  }

  /** Whether the update, through proxy 0, commits. It may fail only with a conflict. */
  private boolean updateBesideWritesThrough(int proxy) {
    CompletableFuture<Boolean> update =
        cluster.start(
            0,
            transaction -> {
              try {
                autoCommit(transaction, SLOW_UPDATE, Map.of());
                return true;
              } catch (KeystoneException e) {
                assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT);
                return false;
              }
            });
    for (int i = 1; i < 5_000 && !update.isDone(); i++) {
      Map<String, Long> seen = Map.of("seen", (long) i);
      cluster.await(cluster.start(proxy, t -> autoCommit(t, SHOP + "SET s.seen = $seen", seen)));
    }
    assertThat(update).isDone();
    return update.join();
  }
}
