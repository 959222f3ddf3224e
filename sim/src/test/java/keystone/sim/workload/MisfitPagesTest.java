package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import keystone.node.replica.NodeSettings;
import keystone.sim.cluster.Machine;
import keystone.simkit.SimNetwork.Uplink;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** While the data stays the same, the pages of a statement give each of its rows once. */
final class MisfitPagesTest {
  private static final int ROWS = 100;
  private static final int PAGE = 20;
  private static final String INDEX = "CREATE INDEX FOR (s:Shop) ON (s.town)";

  private final CalmCluster cluster = new CalmCluster(8, NodeSettings.withMemory(64 << 20));

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT ids FOR (a:Account) REQUIRE a.id IS UNIQUE");
    cluster.run(
        0,
        "UNWIND range(1, %d) AS i".formatted(ROWS)
            + " CREATE (:Account {id: i, bank: 1})-[:PAID {ref: i}]->(:Shop {town: 1})");
  }

  /** As Neo4j's GraphQL library pages a connection. */
  @Test
  void inASubqueryOverACollectedList() {
    String text =
        """
        MATCH (a:Account) WITH collect({node: a}) AS found, count(a) AS total
        CALL (found) { UNWIND found AS entry WITH entry.node AS a WITH * # RETURN collect(a.id) AS ids }
        RETURN reduce(text = toString(head(ids)), id IN tail(ids) | text + '][' + id)
        """;

    assertFit(page -> {
      // Another node answers last each time.
      List<Machine> nodes = cluster.cluster.storage();
      cluster.delayMessages(Duration.ZERO);
      Uplink slow = new Uplink(Duration.ofMillis(2).toNanos(), 0);
      cluster.simulation.network().setUplink(nodes.get(page % nodes.size()).name(), slow);
      return text;
    });
  }

  /** Spring Data collects the ids again for each page, and keeps them in a hash set. */
  @Test
  void overIdsThatComeInAnotherOrderEachTime() {
    String all = cluster.run(0, "MATCH (a:Account) RETURN \"'\" + elementId(a) + \"'\"");
    List<String> ids = new ArrayList<>(cells(all));

    assertFit(page -> {
      Collections.shuffle(ids, new Random(page));
      return "MATCH (a:Account) WHERE elementId(a) IN " + ids + " RETURN a.id #";
    });
  }

  @Test
  void afterBatches() {
    String text =
        """
        MATCH (:Account)-[p:PAID]->(s)
        CALL (s) { RETURN COUNT { (s)<--() } AS payers } IN TRANSACTIONS
        RETURN p.ref #
        """;

    assertFit(_ -> text);
  }

  @Test
  void acrossTheReleaseOfAKey() {
    assertFitAcross(
        "CALL keystone.releaseKey('ids')",
        "MATCH (a:Account)-[p:PAID]->() WHERE a.id IN range(1, " + ROWS + ") RETURN p.ref #");
  }

  @Test
  void acrossANewIndexBesideAnEdgesId() {
    String id = cells(cluster.run(0, "CREATE (:Case)-[r:USES]->() RETURN elementId(r)")).getFirst();

    assertFitAcross(
        INDEX,
        """
        MATCH (:Case)-[r:USES]->() WHERE elementId(r) = '%s'
        MATCH (a:Account)-[p:PAID]->(s:Shop) WHERE a.bank IN [0, 1] AND s.town = 1 RETURN p.ref #
        """
            .formatted(id));
  }

  @Test
  void acrossANewIndexUnderAMerge() {
    assertFitAcross(INDEX, "MERGE (:Account {bank: 1})-[p:PAID]->(:Shop {town: 1}) RETURN p.ref #");
  }

  @Test
  void acrossANewIndexBehindSelfLoops() {
    cluster.run(0, "MATCH (:Account)-[p:PAID]->() DELETE p");
    cluster.run(
        0,
        """
        CREATE (hub:Hub {bank: 1}) WITH hub UNWIND range(1, %d) AS i
        CREATE (other:Shop) WITH i, hub, CASE i %% 2 WHEN 0 THEN hub ELSE other END AS payer
        CREATE (payer)-[:PAID {ref: i}]->(hub)
        """
            .formatted(ROWS));

    assertFitAcross(
        "CREATE INDEX FOR ()-[p:PAID]-() ON (p.ref)",
        "MATCH (:Hub {bank: 1})<-[p:PAID]-() WHERE p.ref > 0 RETURN p.ref ORDER BY p.none #");
  }

  private void assertFitAcross(String change, String text) {
    assertThat(pages(_ -> text)).doesNotHaveDuplicates();
    assertFit(page -> {
      if (page == 2) {
        cluster.run(0, change);
        cluster.run(0, "CALL db.awaitIndexes()");
      }
      return text;
    });
  }

  private void assertFit(IntFunction<String> textOfPage) {
    assertThat(pages(textOfPage)).doesNotHaveDuplicates();
  }

  /** Each text has # where its SKIP and LIMIT go. */
  private List<String> pages(IntFunction<String> textOfPage) {
    List<String> rows = new ArrayList<>();
    for (int page = 0; page < ROWS / PAGE; page++) {
      String bounds = "SKIP " + page * PAGE + " LIMIT " + PAGE;
      rows.addAll(cells(cluster.run(0, textOfPage.apply(page).replace("#", bounds))));
    }
    assertThat(rows).hasSize(ROWS).allMatch(row -> Integer.parseInt(row) <= ROWS);
    return rows;
  }

  private static List<String> cells(String rows) {
    return List.of(rows.substring(1, rows.length() - 1).split("]\\[", -1));
  }
}
