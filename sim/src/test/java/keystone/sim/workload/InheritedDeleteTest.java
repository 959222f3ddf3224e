package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.proxy.records.StagedDelete;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An earlier release has listed a vertex for deletion, and no janitor has closed it yet. */
final class InheritedDeleteTest {
  private final CalmCluster cluster = new CalmCluster(4);

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (s:Shop) REQUIRE s.id IS UNIQUE");
    cluster.run(0, "CREATE (:Shop {id: 1})");
  }

  @Test
  void aWriteToItIsNotLost() {
    listTheShop();
    upgrade();

    cluster.run(1, "MERGE (s:Shop {id: 1}) SET s.open = true");
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.run(1, "MATCH (s:Shop) RETURN s.open")).isEqualTo("[true]");
    assertThat(cluster.catalog().locks()).isEmpty();
  }

  @Test
  void aListingThatARebuildHasBroughtBackDeletesNothing() {
    listTheShop();
    cluster.simulation.runFor(Duration.ofSeconds(10));
    upgrade();
    cluster.simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.run(1, "MATCH (s:Shop) RETURN s.id")).isEqualTo("[1]");
  }

  @Test
  void anImportNeedsNoJanitorIfNothingIsListed() {
    for (int i = 0; i < 10; i++) {
      upgrade();
      long startNanos = cluster.simulation.nowNanos();
      cluster.administer(administration -> {
        administration.reopen(administration.closeNames(new int[0], new int[0]));
        return true;
      });
      assertThat(Duration.ofNanos(cluster.simulation.nowNanos() - startNanos))
          .as("less than a janitor's shortest period")
          .isLessThan(Duration.ofMillis(60));
    }
  }

  @Test
  void theListIsNotTrustedBehindARestoresFence() {
    Catalog.Fence fence =
        cluster.administer(each -> each.closeNames(new int[] {Catalog.UNLABELLED}, new int[0]));
    upgrade();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.catalog().locks()).hasSize(1);

    cluster.administer(administration -> {
      administration.reopen(fence);
      return true;
    });
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.catalog().locks()).isEmpty();
  }

  private void listTheShop() {
    VertexId shop = VertexId.of(cluster.catalog().labels().token("Shop"), 1);
    cluster.administer(administration ->
        administration.transact(graph -> {
          new StagedDelete(shop).begin(graph, null);
          return true;
        }));
  }

  /** Adds what the directory does on meeting such a release's state: see InheritedLockTest. */
  private void upgrade() {
    SessionCommand close =
        new SessionCommand.CloseVertices(CatalogLock.INHERITED.ticket(), List.of());
    cluster.administer(administration -> administration.call(close).orThrow());
  }
}
