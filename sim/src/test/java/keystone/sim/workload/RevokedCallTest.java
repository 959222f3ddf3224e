package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A call that waits does not act once its user has lost the right to it. */
final class RevokedCallTest {
  private static final String NAMED =
      "CALL keystone.checkpoints() YIELD name WHERE name = 'keep' RETURN name";

  private final SecuredCluster db = new SecuredCluster();
  private final CalmCluster cluster = db.cluster;

  @Test
  void aCheckpointIsNotDropped() {
    db.user("ana");
    db.root("GRANT ROLE admin TO ana", "CALL keystone.checkpoint('keep')");
    OpenTransaction open = new OpenTransaction(cluster, 1, cluster.identityOf("ana"));
    assertThat(open.run("RETURN 1")).isEqualTo("[1]");

    cluster.losesTicks = true;
    CompletableFuture<String> drop =
        open.start(one -> CalmCluster.step(one, "CALL keystone.dropCheckpoint('keep')", Map.of()));
    cluster.simulation.runFor(Duration.ofMillis(100));
    db.root("REVOKE ROLE admin FROM ana");
    assertThat(db.root(NAMED)).isEqualTo("[keep]");
    cluster.losesTicks = false;

    assertThat(cluster.await(drop)).startsWith("FORBIDDEN");
    assertThat(db.root(NAMED)).isEqualTo("[keep]");
  }
}
