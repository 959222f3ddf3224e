package keystone.sim.workload;

import static keystone.sim.workload.SecuredCluster.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a limited user's feed gives of changes from the first format level. */
final class FeedAcrossUpgradeTest {
  private static final String EVENTS =
      "CALL db.cdc.earliest() YIELD id AS first CALL db.cdc.query(first) YIELD event, metadata RETURN ";

  private final SecuredCluster db =
      new SecuredCluster(CalmCluster.ofFirstLevel(2, SecuredCluster.SETTINGS));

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

    assertThat(db.as("sam", EVENTS + "metadata.txMetadata")).isEqualTo("[{}]");
    assertThat(db.as("root", EVENTS + "metadata.txMetadata")).isEqualTo("[{case=secret}]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"MATCH (a:A) REMOVE a:Sealed", "MATCH (b:B) SET b:Sealed"})
  void aVertexThatComesIntoSightOrLeavesItWithoutItsEdgesRefusesTheCursor(String change) {
    String kinds = EVENTS + "event.eventType + event.operation";
    db.root("MATCH (b:B) SET b:Other");
    assertThat(db.as("sam", kinds)).isEqualTo("[nu]");
    db.root(change);

    db.cluster.finalizeUpgrade();

    assertThat(db.as("sam", kinds)).startsWith("INVALID_CURSOR");
    assertThat(db.as("root", kinds)).isEqualTo("[nu][nu]");
  }
}
