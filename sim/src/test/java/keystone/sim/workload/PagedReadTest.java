package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import keystone.model.catalog.Index;
import keystone.wire.storage.Read;
import org.junit.jupiter.api.Test;

/** Pages come from real nodes, while the same data is laid out in one way after another. */
final class PagedReadTest {
  private static final List<String> STATEMENTS =
      List.of(
          "MATCH (n:V) RETURN n.id",
          "MATCH (n) RETURN n.id",
          "MATCH (n:V) WHERE n.g = 3 RETURN n.id",
          "MATCH (n:V) WHERE n.g > 7 RETURN n.id ORDER BY n.g",
          "MATCH ()-[r:R]->() RETURN r.id",
          "MATCH ()-[r:R]->() WHERE r.t = 2 RETURN r.id",
          "MATCH (:V {id: 0})-[r]-() RETURN r.id",
          "MATCH (:V {id: 0})-[r:R]->() RETURN r.id ORDER BY r.t DESC",
          "MATCH (:V {g: 1})-[r:R]-()-[s:R]->() WHERE s.id < 100 RETURN r.id, s.id");

  private final CalmCluster cluster = new CalmCluster(8);

  @Test
  void pagesFitTogetherAcrossFlushesIndexesProxiesAndReplicas() {
    load();
    List<String> wholes =
        STATEMENTS.stream().map(each -> cluster.run(0, each + " SKIP 0")).toList();
    checkPages(wholes);

    // Sets what is there already, which leaves some rows in memory and the rest in segments.
    cluster.run(0, "MATCH (n:V) WHERE n.id % 3 = 0 SET n.g = n.id % 10");
    cluster.run(0, "MATCH ()-[r:R]->() WHERE r.id % 11 = 0 SET r.t = r.id % 7");
    checkPages(wholes);

    cluster.run(0, "CREATE INDEX FOR (v:V) ON (v.g)");
    cluster.run(0, "CREATE INDEX FOR ()-[r:R]-() ON (r.t)");
    checkPages(wholes);
    cluster.run(0, "CALL db.awaitIndexes()");
    checkPages(wholes);

    cluster.cluster.storage().getFirst().kill();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    checkPages(wholes);
  }

  @Test
  void aMatchStartsWhereItWillOnceItsIndexIsReady() {
    load();
    String page =
        "MATCH (a:V)-[r:R]->(b:V) WHERE r.t > 0 AND b.id > 9 AND b.g > 1 RETURN r.id SKIP 9 LIMIT 50";
    cluster.run(0, "CREATE INDEX FOR ()-[r:R]-() ON (r.t)");
    String early = cluster.run(0, page);
    assertThat(cluster.catalog().indexes()).noneMatch(Index::ready);

    cluster.run(0, "CALL db.awaitIndexes()");

    assertThat(cluster.run(0, page)).isNotEmpty().isEqualTo(early);
  }

  @Test
  void aBareLimitAsksEachNodeOnce() {
    load();
    cluster.messages.clear();

    cluster.run(0, "MATCH ()-[r:R]->() RETURN r.id LIMIT 3");

    assertThat(cluster.messages).filteredOn(Read.class::isInstance).hasSizeBetween(1, 3);
  }

  private void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (v:V) REQUIRE v.id IS UNIQUE");
    for (int from = 0; from < 300; from += 50) {
      cluster.run(
          0,
          "UNWIND range(%d, %d) AS i CREATE (:V {id: i, g: i %% 10})".formatted(from, from + 49));
    }
    for (int from = 0; from < 600; from += 50) {
      cluster.run(
          from / 50 % 2,
          """
          UNWIND range(%d, %d) AS i MATCH (a:V {id: i %% 2 * i %% 300}), (b:V {id: (i * 7 + i / 2) %% 300})
          CREATE (a)-[:R {id: i, t: i %% 7}]->(b)
          """
              .formatted(from, from + 49));
    }
  }

  private void checkPages(List<String> wholes) {
    for (int i = 0; i < STATEMENTS.size(); i++) {
      String statement = STATEMENTS.get(i);
      StringBuilder paged = new StringBuilder(cluster.run(1, statement + " LIMIT 3"));
      for (int skip = 3, size = 4; skip < 1000; skip += size, size *= 3) {
        paged.append(cluster.run(skip % 2, statement + " SKIP " + skip + " LIMIT " + size));
      }
      assertThat(paged.toString()).as(statement).isNotEmpty().isEqualTo(wholes.get(i));
    }
  }
}
