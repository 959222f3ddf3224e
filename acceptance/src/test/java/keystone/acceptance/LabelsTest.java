package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Session;

/** Second labels in imports, exports, indexes, keys and rights, on a real cluster. */
class LabelsTest {
  private static final String OWN_INDEXES =
      "SHOW INDEXES YIELD name, owningConstraint WHERE owningConstraint IS NULL RETURN name";

  private static final String EVERY_VERTEX =
      "MATCH (n) RETURN n.name AS name, labels(n) AS labels, COUNT { (n)-->() } AS out";

  @AutoClose private final TestCluster cluster = TestCluster.start(4);
  @AutoClose private final Scratch files = new Scratch();

  LabelsTest() throws IOException {}

  @Test
  void secondLabelsLastFromImportToExport() throws IOException {
    importClients();
    cluster.query("CREATE (:Lead:Mule {name: 'gone'})-[:KNOWS]->(:Lead {name: 'kept'})");
    cluster.query("MATCH (n {name: 'gone'}) REMOVE n:Lead");
    assertThat(names("MATCH (n:Mule) RETURN n.name"))
        .containsExactlyInAnyOrder("ann", "cy", "gone");
    assertThat(names("MATCH (n:Person:Shop) RETURN n.name")).containsExactly("cy");
    Path export = files.path().resolve("export");
    cluster.run("export", "--to", export).succeeded();
    Set<List<Object>> before = everyVertex();
    cluster.query("MATCH (n) DETACH DELETE n");

    cluster.run("import", "--from", export).succeeded();

    assertThat(everyVertex()).isEqualTo(before).hasSize(5);
    anIndexOnASecondLabelCoversEveryCarrier();
    aKeyNeedsItsLabelToBeUnused();
    changingALabelTakesTheRightToIt();
  }

  private void anIndexOnASecondLabelCoversEveryCarrier() {
    cluster.query("CREATE INDEX mules FOR (m:Mule) ON (m.name)");
    cluster.query("CREATE (:Firm:Mule {name: 'ann'}), (:Late {name: 'ann'})");
    cluster.query("MATCH (n:Late) SET n:Mule");
    cluster.query("CALL db.awaitIndex('mules')");
    assertThat(names(OWN_INDEXES)).containsExactly("mules");
    assertThat(names("MATCH (m:Mule {name: 'ann'}) RETURN m.name")).hasSize(3);
    for (String label : List.of("Client", "Late")) {
      try (Session session = cluster.driver().session()) {
        String lookup = "EXPLAIN MATCH (m:" + label + ":Mule {name: 'ann'}) RETURN m";
        assertThat(session.run(lookup).consume().plan().toString()).contains("using mules");
      }
    }
    cluster.query("DROP INDEX mules");
    assertThat(cluster.query(OWN_INDEXES)).isEmpty();
  }

  private void aKeyNeedsItsLabelToBeUnused() throws IOException {
    String key = "CREATE CONSTRAINT Shop_id FOR (s:Shop) REQUIRE s.id IS KEY";
    cluster.query(key);
    assertThat(cluster.query("SHOW CONSTRAINTS WHERE name = 'Shop_id' AND NOT isKey")).hasSize(1);
    cluster.query("DROP CONSTRAINT Shop_id");
    cluster.query("MATCH (s:Shop) REMOVE s:Shop");
    cluster.query(key);
    assertThatThrownBy(() -> cluster.query("MATCH (c:Client) SET c:Shop"))
        .hasMessageContaining("has a key");
    Path more = Files.writeString(files.path().resolve("more.csv"), "id\n9\n");
    Keystone.Outcome refused = cluster.run("import", "--nodes", "Client:Shop=" + more);
    assertThat(refused.err()).contains("Shop as a second label");
    assertThat(cluster.query("MATCH (c:Client {id: 9}) RETURN c")).isEmpty();
  }

  private void changingALabelTakesTheRightToIt() {
    cluster.query("CALL keystone.setUser('root', {password: 'root-secret', role: 'admin'})");
    try (Driver root = signIn("root")) {
      root.executableQuery(
              "CALL keystone.setUser('ana', {password: 'ana-secret', team: 'fraud', role: 'write', labels: ['Client', 'Vip']})")
          .execute();
    }
    try (Driver ana = signIn("ana");
        Session session = ana.session()) {
      assertThat(session.run("MATCH (c:Client:Mule) SET c:Vip").consume().counters().labelsAdded())
          .isEqualTo(2);
      assertThat(session.run("MATCH (m:Mule&!Client) RETURN m").list()).isEmpty();
      for (String forbidden :
          List.of(
              "MATCH (c:Client) SET c:Mule",
              "MATCH (c:Client) REMOVE c:Mule",
              "CREATE (:Client:Mule {id: 7})")) {
        assertThatThrownBy(() -> session.run(forbidden).consume())
            .as(forbidden)
            .hasMessageContaining("may not");
      }
    }
  }

  private void importClients() throws IOException {
    Path clients =
        Files.writeString(
            files.path().resolve("clients.csv"),
            "id:ID(Client){id-type:long},name,:LABEL\n1,ann,Mule\n2,bo,\n3,cy,Shop;Client;Mule\n");
    Path payments =
        Files.writeString(
            files.path().resolve("paid.csv"), ":START_ID(Client),:END_ID(Client)\n1,3\n");
    cluster
        .run("import", "--nodes", "Client:Person=" + clients, "--edges", "PAID=" + payments)
        .succeeded();
  }

  private Driver signIn(String user) {
    return GraphDatabase.driver(cluster.uri(), AuthTokens.basic(user, user + "-secret"));
  }

  private List<String> names(String query) {
    return cluster.query(query).stream().map(row -> row.get(0).asString()).toList();
  }

  private Set<List<Object>> everyVertex() {
    return cluster.query(EVERY_VERTEX).stream()
        .map(row -> List.<Object>of(row.get(0), Set.copyOf(row.get(1).asList()), row.get(2)))
        .collect(Collectors.toSet());
  }
}
