package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Value;
import org.neo4j.driver.exceptions.ClientException;

/** Unique constraints beside a label's key. */
class UniqueTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(8);

  @Test
  void noStatementMakesADuplicate() {
    CLUSTER.query("CREATE CONSTRAINT FOR (p:Person) REQUIRE p.id IS KEY");
    CLUSTER.query("CREATE CONSTRAINT mail FOR (p:Person) REQUIRE p.mail IS UNIQUE");
    CLUSTER.query("CREATE CONSTRAINT FOR (p:Person) REQUIRE (p.bank, p.number) IS UNIQUE");
    CLUSTER.query(
        "CREATE (:Person {id: 1, mail: 'a', bank: 1, number: 1}), (:Person {id: 2, mail: 'b', bank: 1, number: 2}), (:Person {id: 3, bank: 1}), (:Person {id: 4, bank: 1}), (:Other {mail: 'a'})");

    for (String duplicate :
        List.of(
            "CREATE (:Person {id: 5, mail: 'a'})",
            "CREATE (p:Person {mail: 'a'}) SET p.id = 5",
            "UNWIND [5, 6] AS i CREATE (:Person {id: i, mail: 'c'})",
            "MERGE (p:Person {id: 5}) ON CREATE SET p += {mail: 'b'}",
            "MATCH (p:Person {id: 3}) SET p.number = 2.0",
            "MATCH (p:Person {id: 3}) CALL (p) { SET p.mail = 'a' } IN TRANSACTIONS",
            "MATCH (o:Other) SET o:Person")) {
      assertThatThrownBy(() -> CLUSTER.query(duplicate), "%s", duplicate)
          .hasMessageContaining("constraint");
    }
    assertThatThrownBy(() -> CLUSTER.query("DROP INDEX mail"))
        .hasMessageContaining("DROP CONSTRAINT");

    CLUSTER.query("MATCH (a:Person {id: 1}), (b:Person {id: 2}) SET a.mail = 'b', b.mail = 'a'");
    CLUSTER.query("MATCH (p:Person {id: 2}) DELETE p CREATE (:Person {id: 5, mail: 'a'})");
    CLUSTER.query("DROP CONSTRAINT mail");
    CLUSTER.query("CREATE (:Person {id: 6, mail: 'a'})");
    assertThatThrownBy(
            () -> CLUSTER.query("CREATE CONSTRAINT FOR (p:Person) REQUIRE p.mail IS UNIQUE"))
        .hasMessageContainingAll(":5'", ":6'", "`mail` = 'a'");
  }

  @Test
  void anImportsKeyGivesWayOnlyWhenAsked(@TempDir Path files) throws IOException {
    Path file = Files.writeString(files.resolve("vouchers.csv"), "id,bank\n1,a\n2,b\n");
    CLUSTER.run("import", "--nodes", "Voucher=" + file).succeeded();
    String release = "CALL keystone.releaseKey('Voucher_id')";

    assertThatThrownBy(() -> CLUSTER.query("CREATE (:Voucher {id: null})"))
        .hasMessageContaining(release);
    CLUSTER.query(release);
    CLUSTER.query("CREATE (:Voucher {id: null})");
    assertThatThrownBy(() -> CLUSTER.query("CREATE (:Voucher {id: 2})"))
        .hasMessageContaining("already exists");
  }

  @Test
  void anImportIsCheckedAgainstItselfAndTheCluster(@TempDir Path files) throws IOException {
    CLUSTER.query("CREATE CONSTRAINT FOR (c:Client) REQUIRE c.id IS UNIQUE");
    CLUSTER.query("CREATE (:Client:Mule {id: 1, phone: 1.0, case: 'a'})");
    CLUSTER.query("CREATE CONSTRAINT phone FOR (c:Client) REQUIRE c.phone IS UNIQUE");
    CLUSTER.query("CREATE CONSTRAINT cases FOR (m:Mule) REQUIRE m.case IS UNIQUE");
    String header = "id:ID(Client){id-type:long},phone:long,case,:LABEL\n";
    Map<String, String> refusals =
        Map.of(
            "2,1,,\n", "constraint phone is already in the cluster",
            "2,2,,\n3,2,,\n", "constraint phone is also in",
            "2,2,a,Mule\n", "constraint cases is already in the cluster");
    for (Map.Entry<String, String> refusal : refusals.entrySet()) {
      Path file = Files.writeString(files.resolve("bad.csv"), header + refusal.getKey());
      assertThat(CLUSTER.run("import", "--nodes", "Client=" + file).err())
          .contains(refusal.getValue(), "Nothing was loaded");
    }

    Path file =
        Files.writeString(files.resolve("good.csv"), header + "2,2,a,\n3,3,b,Mule\n4,,,Mule\n");
    assertThat(CLUSTER.run("import", "--nodes", "Client=" + file).succeeded().out())
        .contains("3 vertices");
    assertThat(check(CLUSTER, "phone")).containsExactly(3L, 3L, 0L, 0L);
    assertThat(check(CLUSTER, "cases")).containsExactly(2L, 2L, 0L, 0L);
    assertThat(CLUSTER.query("MATCH (m:Mule {case: 'b'}) RETURN m.id").getFirst().get(0).asInt())
        .isEqualTo(3);
    assertThatThrownBy(() -> CLUSTER.query("MATCH (c:Client {phone: 2}) SET c:Mule"))
        .hasMessageContaining("`case` = 'a'");

    long vertices = CLUSTER.query("MATCH (n) RETURN count(n)").getFirst().get(0).asLong();
    assertThat(CLUSTER.run("export", "--to", files.resolve("export")).succeeded().out())
        .as("no entry is exported")
        .contains(" %,d vertices".formatted(vertices));
  }

  @Test
  void aRestoredConstraintHoldsAndTellsALimitedUserNothing(@TempDir Path backups) {
    CLUSTER.query("UNWIND range(1, 500) AS n CREATE (:Card {number: n})");
    CLUSTER.query("CREATE CONSTRAINT cards FOR (c:Card) REQUIRE c.number IS UNIQUE");
    CLUSTER.run("backup", "--to", backups).succeeded();
    try (TestCluster restored = TestCluster.start(8)) {
      restored.run("restore", "--from", backups).succeeded();
      assertThat(check(restored, "cards")).containsExactly(500L, 500L, 0L, 0L);
      assertThatThrownBy(() -> restored.query("CREATE (:Card {number: 7.0})"))
          .hasMessageContaining("constraint `cards`");

      restored.query("CALL keystone.setUser('root', {password: 'root-secret', role: 'admin'})");
      try (Driver root = signIn(restored, "root");
          Driver ana = signIn(restored, "ana");
          Driver bo = signIn(restored, "bo")) {
        root.executableQuery(
                "CALL keystone.setUser('ana', {password: 'ana-secret', team: 'a', role: 'write', labels: ['Card']})")
            .execute();
        root.executableQuery(
                "CALL keystone.setUser('bo', {password: 'bo-secret', team: 'b', role: 'write', labels: ['Other']})")
            .execute();
        assertThat(
                ana.executableQuery("MATCH (c:Card {number: 7}) SET c.number = 0 RETURN c")
                    .execute()
                    .records())
            .hasSize(1);
        assertThat(bo.executableQuery("MATCH (c:Card {number: 8}) RETURN 1").execute().records())
            .isEmpty();
        for (String probe :
            List.of(
                "CREATE (:Card {number: 8})",
                "CREATE (:Card {number: -1})",
                "CALL keystone.checkConstraint('cards')")) {
          assertThatThrownBy(() -> bo.executableQuery(probe).execute(), "%s", probe)
              .hasMessageContaining("may not");
        }
      }
    }
  }

  private static Driver signIn(TestCluster cluster, String user) {
    return GraphDatabase.driver(cluster.uri(), AuthTokens.basic(user, user + "-secret"));
  }

  private static List<Object> check(TestCluster cluster, String name) {
    return cluster
        .query("CALL keystone.checkConstraint($name)", Map.of("name", name))
        .getFirst()
        .values()
        .stream()
        .map(Value::asObject)
        .toList();
  }

  @Test
  void ofWritersThatRaceForAValueOneWins() throws InterruptedException {
    CLUSTER.query("CREATE CONSTRAINT FOR (s:Seat) REQUIRE (s.row, s.place) IS UNIQUE");
    int seats = 100;
    AtomicInteger taken = new AtomicInteger();
    List<Thread> writers = new ArrayList<>();
    for (int writer = 0; writer < 6; writer++) {
      writers.add(
          Thread.ofVirtual()
              .start(() ->
                  IntStream.range(0, seats)
                      .filter(UniqueTest::take)
                      .forEach(_ -> taken.incrementAndGet())));
    }
    for (Thread writer : writers) {
      writer.join();
    }

    assertThat(taken).hasValue(seats);
    assertThat(CLUSTER.query("MATCH (s:Seat) RETURN s")).hasSize(seats);
  }

  private static boolean take(int seat) {
    try {
      CLUSTER.query("CREATE (:Seat {row: $seat / 10, place: $seat % 10})", Map.of("seat", seat));
      return true;
    } catch (ClientException _) {
      return false;
    }
  }
}
