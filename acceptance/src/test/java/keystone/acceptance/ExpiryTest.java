package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.neo4j.driver.Record;
import org.neo4j.driver.Session;
import org.neo4j.driver.Transaction;
import org.neo4j.driver.Values;

/** Retentions and cutoffs, as an administrator and an application see them. */
@Timeout(600)
class ExpiryTest {
  private static final String OPTIONS = "{unit: 'milliseconds', allowOtherTimes: true}";

  @AutoClose private static final TestCluster cluster = TestCluster.start(8);

  @Test
  void everyWayOfReadingAgreesOnWhatHasExpired() throws IOException {
    cluster.query("CREATE INDEX FOR ()-[e:PAID]-() ON (e.n)");
    cluster.query(
        """
        CREATE (hub:Hub) WITH hub UNWIND range(1, 6000) AS n
        CREATE (hub)-[:PAID {n: n, ts: n}]->(:Payee {n: n})\
        """);
    cluster.query(
        """
        MATCH (hub:Hub) UNWIND [null, 'text', 5001.5, datetime('1970-01-01T00:00:01Z')] AS ts
        CREATE (hub)-[:PAID {n: 0, ts: ts}]->(:Payee {n: 0})\
        """);
    try (Session session = cluster.driver().session();
        Transaction earlier = session.beginTransaction()) {
      String all = "MATCH ()-[e:PAID]->() RETURN count(e)";
      assertThat(earlier.run(all).single().get(0).asLong()).isEqualTo(6004);
      cluster.query("CALL keystone.expireBefore('PAID', 'ts', 5001, {dropLateEdges: true})");
      assertThat(earlier.run(all).single().get(0).asLong()).isEqualTo(6004);
    }
    assertPaid(cluster, 1004);

    assertThat(merge(5001)).isZero();
    assertThat(merge(5000)).isOne();
    cluster.query("MATCH (p:Payee {n: 1}) DELETE p");
    cluster.query("MATCH ()-[e:PAID {n: 6000}]->() SET e.ts = 7");
    assertPaid(cluster, 1004);

    try (Scratch scratch = new Scratch();
        TestCluster restored = TestCluster.start(8)) {
      Path backups = scratch.path().resolve("backups");
      cluster.run("backup", "--to", backups).succeeded();
      restored.run("restore", "--from", backups).succeeded();
      assertPaid(restored, 1004);
      assertThat(restored.run("export", "--to", scratch.path().resolve("export")).succeeded().out())
          .contains(String.format(Locale.ROOT, "%,d edges", edgesOf(restored)));
    }
  }

  @Test
  void aRetentionFollowsTheClockAndOutlivesTheProcesses() throws InterruptedException {
    cluster.query(
        """
        CREATE (a:Visitor) WITH a
        UNWIND [datetime() - duration('P2D'), timestamp() - 172800000, datetime(), timestamp(), 1000 * timestamp()] AS at
        CREATE (a)-[:SAW {at: at}]->(a)\
        """);
    refused("setRetention('SAW', 'at', duration('P1D'), 'milliseconds')", "like microseconds");
    cluster.query("CALL keystone.setRetention('SAW', 'at', duration('P1D'), " + OPTIONS + ")");
    String left = "MATCH (:Visitor)-[e:SAW]->() RETURN count(e)";
    assertThat(count(cluster, left)).isEqualTo(3);

    cluster.kill(name -> name.startsWith("directory"));
    cluster.run("up").succeeded();
    Record declared =
        cluster
            .query(
                "CALL keystone.retentions() YIELD relationshipType, retention, unit"
                    + " WHERE relationshipType = 'SAW' RETURN retention, unit")
            .getFirst();
    assertThat(declared.values())
        .containsExactly(Values.isoDuration(0, 1, 0, 0), Values.value("milliseconds"));

    cluster.query("CALL keystone.setRetention('SAW', 'at', duration('PT1S'), " + OPTIONS + ")");
    while (count(cluster, left) > 1) {
      Thread.sleep(100);
    }
    cluster.query("CALL keystone.setRetention('SAW', 'at', null)");
    assertThat(count(cluster, left)).as("the edge that is dated far ahead").isOne();
  }

  @Test
  void mistakesAreRefusedAndLoseNothing() {
    cluster.query("CREATE (a:Caller)-[:CALLED {ts: timestamp() / 1000}]->(a)");
    cluster.query("CALL keystone.setTimeProperty('CALLED', 'ts')");
    refused("setRetention('CALLED', 'ts', duration('P9D'), 'milliseconds')", "looks like seconds");
    refused("setRetention('CALLED', 'ts', duration('P9D'), 'hours')", "unit");
    refused("setRetention('CALLED', 'ts', duration('P1Y'))", "without months");
    refused("setRetention('CALLED', 'ts', duration('-P1D'))", "from a second");
    refused("setRetention('CALLED', 'ts', 86400)", "duration");
    refused("setRetention('CALLED', 'other', duration('P1D'))", "time property");
    refused("expireBefore('CALLED', 'ts', datetime() + duration('P1D'))", "future");
    refused("expireBefore('CALLED', 'ts', 'now')", "a number, a date");
    assertThat(count(cluster, "MATCH ()-[e:CALLED]->() RETURN count(e)")).isOne();
  }

  @Test
  void aLateEdgeIsRefusedOrElseReported() throws IOException {
    String retain =
        "CALL keystone.setRetention('RANG', 'ts', duration('P1D'), {dropLateEdges: %s})";
    String write = "UNWIND [1, 2, timestamp() / 1000] AS ts CREATE ()-[:RANG {ts: ts}]->()";
    try (Scratch scratch = new Scratch()) {
      Path file = scratch.path().resolve("rang.csv");
      Files.writeString(file, "src,dst,ts\n1,2,3900000000\n1,2,7\n");
      String edges = "--edges=RANG:Phone:Phone=" + file;
      cluster.query("CREATE CONSTRAINT FOR (p:Phone) REQUIRE p.id IS UNIQUE");
      cluster.query("CREATE (:Phone {id: 1}), (:Phone {id: 2})");

      cluster.query(retain.formatted(false));
      assertThatThrownBy(() -> cluster.query(write)).hasMessageContaining("before the cutoff");
      assertThat(cluster.run("import", edges).err())
          .contains("line 3, column ts: the time is before the cutoff", "Nothing was loaded");

      cluster.query(retain.formatted(true));
      assertThat(cluster.run("import", edges).succeeded().err()).contains("expire at once: 1");
    }
    assertThat(cluster.driver().executableQuery(write).execute().summary().gqlStatusObjects())
        .anyMatch(status -> status.statusDescription().endsWith("have expired: 2."));
    assertThat(count(cluster, "MATCH ()-[e:RANG]->() RETURN count(e)")).isEqualTo(2);
  }

  private static void refused(String call, String why) {
    assertThatThrownBy(() -> cluster.query("CALL keystone." + call)).hasMessageContaining(why);
  }

  private static int merge(int n) {
    return cluster
        .driver()
        .executableQuery(
            "MATCH (h:Hub), (p:Payee {n: %d}) MERGE (h)-[e:PAID]->(p) ON CREATE SET e.n = 9, e.ts = 9000"
                .formatted(n))
        .execute()
        .summary()
        .counters()
        .relationshipsCreated();
  }

  private static void assertPaid(TestCluster where, long expected) {
    for (String query :
        List.of(
            "MATCH (h:Hub) RETURN COUNT { (h)-->() }",
            "MATCH (:Hub)-[e:PAID]->(p) RETURN size(collect(e.n))",
            "MATCH (p:Payee) RETURN sum(COUNT { (p)<-[:PAID]-() })",
            "MATCH ()-[e:PAID]->() RETURN count(e)",
            "MATCH ()-[e:PAID]->() WHERE e.n >= 0 RETURN count(e)")) {
      assertThat(count(where, query)).as(query).isEqualTo(expected);
    }
  }

  private static long edgesOf(TestCluster where) {
    return count(where, "MATCH ()-[e]->() RETURN count(e)");
  }

  private static long count(TestCluster where, String query) {
    return where.query(query).getFirst().get(0).asLong();
  }
}
