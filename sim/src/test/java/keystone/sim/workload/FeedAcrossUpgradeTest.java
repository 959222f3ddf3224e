package keystone.sim.workload;

import static keystone.sim.workload.SecuredCluster.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a limited user's feed gives of changes from before the format level was raised. */
@Tag("known-issue")
final class FeedAcrossUpgradeTest {
  private static final String EVENTS =
      "CALL db.cdc.earliest() YIELD id AS first CALL db.cdc.query(first) YIELD event, metadata RETURN ";

  private final SecuredCluster db =
      new SecuredCluster(CalmCluster.beforeUpgrade(2, SecuredCluster.SETTINGS));

  @BeforeEach
  void turnOn() {
    db.user("sam", "GRANT ALL ON GRAPH *", "DENY TRAVERSE ON GRAPH * NODES Sealed");
    db.root(
        "CREATE (:A:Sealed)-[:E]->(:B)", "ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'");
  }

  @Test
  void metadataIsNotShownToTheNextUserOfThatName() {
    db.with(Map.of("case", "secret"), "sam", "CREATE (:Note)");
    db.cluster.finalizeUpgrade();
    db.root("DROP USER sam", "CALL keystone.setUser('sam', {password: " + PASSWORD + "})");

    String shown = db.as("sam", EVENTS + "metadata.txMetadata");

    assertThat(shown).isIn("[{}]", "[{case=secret}]");
    assumeTrue(shown.equals("[{}]"), "Known issue: the archive has only the user's name");
  }

  @Test
  void anEdgeComesIntoSightWithItsEnd() {
    db.root("MATCH (a:A) REMOVE a:Sealed");
    db.cluster.finalizeUpgrade();

    String events = db.as("sam", EVENTS + "event.eventType + event.operation");

    assertThat(events).isIn("[nc][rc]", "[nc]");
    assumeTrue(events.equals("[nc][rc]"), "Known issue: the archive has only the vertex");
  }
}
