package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import keystone.model.VertexId;
import keystone.model.catalog.CatalogLock;
import keystone.proxy.records.Transactor;
import keystone.query.graph.Graph;
import keystone.runtime.Fiber;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The system's batches are planned again after just the changes that concern them (C5). */
final class SystemBatchTest {
  private static final String UNRELATED = "CREATE CONSTRAINT FOR (n:Other) REQUIRE n.n IS UNIQUE";

  private final CalmCluster cluster = new CalmCluster(4);
  private int plans;

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS KEY");
    cluster.run(0, "CREATE (:A:Second {id: 1, n: 1}), (:Other {n: 1})-[:U {n: 1}]->(:Other)");
    cluster.run(0, "CREATE (a:A {id: 2})-[:T {n: 1, at: 5}]->(a)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE CONSTRAINT FOR (a:A) REQUIRE a.n IS UNIQUE",
        "CREATE CONSTRAINT FOR (s:Second) REQUIRE s.n IS UNIQUE",
        "CREATE CONSTRAINT FOR ()-[t:T]-() REQUIRE t.n IS UNIQUE",
        "CALL keystone.setRetention('T', 'at', duration('P36500D'))"
      })
  void aChangeThatConcernsItsRowsHasABatchPlannedAgain(String change) {
    assertThat(plansOfABatchAcross(change)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {UNRELATED, "CREATE CONSTRAINT FOR ()-[u:U]-() REQUIRE u.n IS UNIQUE"})
  void anotherDoesNot(String change) {
    assertThat(plansOfABatchAcross(change)).isOne();
  }

  @Test
  void shortWorkPassesNothing() {
    assertThat(plansAcross(UNRELATED, Transactor::transact)).isEqualTo(2);
  }

  private int plansOfABatchAcross(String change) {
    return plansAcross(change, (own, work) -> own.transact(CatalogLock.NO_TICKET, work, _ -> {}));
  }

  /**
   * The work deletes a vertex and an edge, and the change comes between its plan and its commit.
   */
  private int plansAcross(String change, BiConsumer<Transactor, Function<Graph, Boolean>> runner) {
    int label = cluster.catalog().labels().token("A");
    int type = cluster.catalog().types().token("T");
    long edge =
        Long.parseLong(
            cluster.run(0, "MATCH ()-[t:T]->() RETURN id(t)").replaceAll("[\\[\\]]", ""));
    CompletableFuture<Boolean> changed = new CompletableFuture<>();
    CompletableFuture<Boolean> committed = new CompletableFuture<>();
    Function<Graph, Boolean> work =
        graph -> {
          plans++;
          graph.writes().deleteVertex(VertexId.of(label, 1));
          graph.writes().deleteEdge(VertexId.of(label, 2), type, VertexId.of(label, 2), edge);
          return Fiber.await(changed);
        };
    cluster.administer(administration -> {
      administration.spawn(own -> {
        runner.accept(own, work);
        committed.complete(true);
      });
      return true;
    });
    cluster.runUntil(() -> plans > 0);
    cluster.run(1, change);
    changed.complete(true);
    cluster.await(committed);

    assertThat(cluster.run(1, "MATCH (a:A) RETURN a.id, COUNT { (a)--() }")).isEqualTo("[2, 0]");
    return plans;
  }
}
