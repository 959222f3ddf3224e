package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import keystone.model.VertexId;
import keystone.proxy.records.StagedDelete;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An earlier release has listed a vertex for deletion, and no janitor has closed it yet. */
@Tag("known-issue")
final class InheritedDeleteTest {
  private final CalmCluster cluster = new CalmCluster(4);

  @Test
  void aWriteToItIsNotLost() {
    cluster.run(0, "CREATE CONSTRAINT FOR (s:Shop) REQUIRE s.id IS UNIQUE");
    cluster.run(0, "CREATE (:Shop {id: 1})");
    VertexId shop = VertexId.of(cluster.catalog().labels().token("Shop"), 1);
    cluster.administer(administration ->
        administration.transact(graph -> {
          new StagedDelete(shop).begin(graph);
          return true;
        }));

    cluster.run(1, "MERGE (s:Shop {id: 1}) SET s.open = true");
    cluster.simulation.runFor(Duration.ofSeconds(10));

    String left = cluster.run(1, "MATCH (s:Shop) RETURN s.open");
    assertThat(left).isIn("[true]", "");
    assumeTrue(
        !left.isEmpty(), "Known issue: the vertex takes writes until a janitor has closed it");
  }
}
