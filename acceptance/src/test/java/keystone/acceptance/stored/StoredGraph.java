package keystone.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.acceptance.TestCluster;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Session;
import org.neo4j.driver.TransactionConfig;
import org.neo4j.driver.Value;
import org.neo4j.driver.Values;

/**
 * What the stored cluster holds: how it is written, and how to tell that it is all there. It is
 * written in rounds, so that the same kinds of data lie in each kind of storage.
 */
final class StoredGraph implements AutoCloseable {
  private static final String PASSWORD = "stored password";
  private static final int ACCOUNTS = 600;

  /** Enough for a list with pages of its own. */
  private static final int SIGHTINGS = 5000;

  private static final Map<String, Object> VALUES =
      Map.ofEntries(
          Map.entry("integer", Long.MIN_VALUE),
          Map.entry("float", -0.1),
          Map.entry("flag", true),
          Map.entry("text", "Zoë\n\"😀\""),
          Map.entry("bytes", new byte[] {0, -1, 7}),
          Map.entry("date", LocalDate.parse("2020-02-29")),
          Map.entry("time", OffsetTime.parse("10:00:01.5+02:00")),
          Map.entry("localTime", LocalTime.parse("23:59:59.999999999")),
          Map.entry("localDateTime", LocalDateTime.parse("1969-12-31T23:59:59")),
          Map.entry("offset", ZonedDateTime.parse("2020-01-02T03:04:05-07:00")),
          Map.entry("zoned", ZonedDateTime.parse("2020-01-02T03:04:05.6+01:00[Europe/Paris]")),
          Map.entry("duration", Values.isoDuration(1, -2, 3, 500)),
          Map.entry("none", List.of()),
          Map.entry("integers", List.of(1L, -2L)),
          Map.entry("floats", List.of(0.5, 1e300)),
          Map.entry("flags", List.of(true, false)),
          Map.entry("texts", List.of("", "b")),
          Map.entry("dates", List.of(LocalDate.parse("0001-01-01"))));

  private final TestCluster cluster;
  private final Driver root;
  private final StoredFiles version;

  StoredGraph(TestCluster cluster, StoredFiles version) {
    this.version = version;
    this.cluster = cluster;
    this.root = signIn("root");
  }

  void writeSchema() {
    cluster.query(
        "CALL keystone.setUser('root', {password: $password, role: 'admin'})",
        Map.of("password", PASSWORD));
    run("CREATE CONSTRAINT account_key FOR (a:Account) REQUIRE a.id IS UNIQUE", 0);
    run("CREATE CONSTRAINT sample_key FOR (s:Sample) REQUIRE s.name IS UNIQUE", 0);
    run("CREATE INDEX by_risk FOR (a:Account) ON (a.risk)", 0);
    run("CALL keystone.setTimeProperty('PAID', 'at', 300)", 0);
    run("UNWIND range(0, $accounts - 1) AS id CREATE (:Account {id: id, risk: 0})", 0);
    run(
        """
        MATCH (hub:Account {id: 0}) UNWIND range(1, $sightings) AS n
        MATCH (a:Account {id: n % $accounts}) CREATE (hub)-[:SAW {n: n}]->(a)
        """,
        0);
  }

  /** Adds edges, and changes and deletes some of what the round before wrote. */
  void writeRound(int round) {
    run(
        """
        CALL keystone.setUser('reader' + $round, {password: $password, team: 'fraud', labels: ['Sample']})
        """,
        round);
    run("CREATE INDEX by_%d FOR ()-[p:PAID]-() ON (p.%s)".formatted(round, indexed(round)), round);
    run(
        """
        MATCH (hub:Account {id: 0}), (a:Account)
        CREATE (a)-[:PAID {at: $round * $accounts + a.id, round: $round, sum: a.id / 4.0}]->(hub)
        """,
        round);
    run("MATCH (a:Account) WHERE a.id % 100 = $round SET a.risk = $round", round);
    run("MATCH (a:Account {id: 1})-[p:PAID {round: $round - 1}]->() DELETE p", round);
    run("MATCH (a:Account {id: 2})-[p:PAID {round: $round - 1}]->() SET p.sum = 'void'", round);
    run("MATCH (:Account {id: 0})-[s:SAW {n: $round}]->() DELETE s", round);
    run("MATCH (d:Draft) DELETE d", round);
    run("CREATE (:Draft {round: $round})", round);
    writeSample(round);
  }

  void assertWhole(int rounds) throws InterruptedException {
    long vertices = ACCOUNTS + 1 + 2L * rounds;
    List<String> constraints = List.of("account_key", "sample_key");
    List<String> timedTypes = List.of("PAID");
    if (version.isAtLeast(StoredFiles.VERSION_2)) {
      new StoredFeatures(this, version).assertWhole();
      vertices += StoredFeatures.PEOPLE;
      constraints = List.of("account_key", "emails", "person_key", "sample_key", "shop_key");
      timedTypes = List.of("LOGIN", "ORDERED", "PAID");
    }
    if (version.isAtLeast(StoredFiles.VERSION_4)) {
      new StoredSearches(this).assertWhole();
      vertices += StoredSearches.CUSTOMERS;
      constraints =
          Stream.concat(constraints.stream(), Stream.of("customer_key")).sorted().toList();
    }
    if (version.isAtLeast(StoredFiles.VERSION_6)) {
      new StoredReleases(this).assertWhole();
      vertices += StoredReleases.CARDS;
      constraints = Stream.concat(constraints.stream(), Stream.of("card_key")).sorted().toList();
    }
    assertThat(ask("MATCH (n) RETURN count(n)", 0)).isEqualTo(list(vertices));
    assertThat(ask("MATCH (d:Draft) RETURN d.round", 0)).isEqualTo(list(rounds));
    assertThat(ask("SHOW CONSTRAINTS YIELD name RETURN name ORDER BY name", 0))
        .map(Value::asString)
        .isEqualTo(constraints);
    assertThat(ask("MATCH (:Account {id: 0})-[s:SAW]->() RETURN s.n ORDER BY s.n", 0))
        .isEqualTo(list(LongStream.rangeClosed(rounds + 1, SIGHTINGS).toArray()));
    assertThat(ask("CALL keystone.timeProperties()", 0))
        .map(Value::asString)
        .containsExactlyInAnyOrderElementsOf(timedTypes);
    for (int round = 1; round <= rounds; round++) {
      assertPayments(round, round == rounds);
      assertSample(round);
    }
  }

  /** Checks what the release that stored it got wrong. */
  void assertRepaired() {
    if (version.isAtLeast(StoredFiles.VERSION_4)) {
      new StoredSearches(this).assertKeysAreFound();
    }
  }

  @Override
  public void close() {
    root.close();
  }

  void writeSample(int round) {
    try (Session session = root.session()) {
      session
          .run(
              "CREATE (s:Sample {name: 'round ' + $round})-[e:HOLDS]->(n) SET e = $values, n = $values",
              parameters(round),
              TransactionConfig.builder()
                  .withMetadata(Map.of("idempotencyKey", "round " + round))
                  .build())
          .consume();
    }
  }

  private void assertSample(int round) {
    String sample = "MATCH (:Sample {name: 'round ' + $round})-[e:HOLDS]->(n) RETURN properties";
    assertThat(ask(sample + "(e)", round)).containsExactly(Values.value(VALUES));
    assertThat(ask(sample + "(n)", round)).containsExactly(Values.value(VALUES));
    assertThat(ask("SHOW INDEXES YIELD name RETURN name", 0))
        .contains(Values.value("by_risk"), Values.value("by_" + round));
    try (Driver reader = signIn("reader" + round)) {
      assertThat(reader.executableQuery("MATCH (s:Sample) RETURN s").execute().records())
          .isNotEmpty();
      assertThat(reader.executableQuery("MATCH (a:Account) RETURN a").execute().records())
          .isEmpty();
    }
  }

  private void assertPayments(int round, boolean last) {
    List<Value> expected =
        LongStream.range(0, ACCOUNTS)
            .filter(id -> last || id != 1)
            .mapToObj(id ->
                Values.value(
                    List.of(
                        id, (long) round * ACCOUNTS + id, !last && id == 2 ? "void" : id / 4.0)))
            .toList();
    for (String match :
        List.of(
            "MATCH (a:Account) WITH a MATCH (a)-[p:PAID]->() WHERE p.round + 0 = $round",
            "MATCH (:Account {id: 0})<-[p:PAID]-(a) WHERE p.round + 0 = $round",
            "MATCH (a)-[p:PAID]->() WHERE p.round = $round")) {
      assertThat(ask(match + " RETURN [a.id, p.at, p.sum] ORDER BY a.id", round))
          .isEqualTo(expected);
    }
    assertThat(ask("MATCH (a:Account {risk: $round}) RETURN a.id ORDER BY a.id", round))
        .isEqualTo(list(LongStream.range(0, ACCOUNTS).filter(id -> id % 100 == round).toArray()));
  }

  private static String indexed(int round) {
    return List.of("round", "at", "sum").get(round - 1);
  }

  private static List<Value> list(long... numbers) {
    return LongStream.of(numbers).mapToObj(Values::value).toList();
  }

  private void run(String cypher, int round) {
    var _ = ask(cypher, round);
  }

  List<Value> ask(String cypher, int round) {
    try (Session session = root.session()) {
      return session.run(cypher, parameters(round)).list(row -> row.get(0));
    }
  }

  private static Map<String, Object> parameters(int round) {
    return Map.of(
        "round",
        round,
        "accounts",
        ACCOUNTS,
        "sightings",
        SIGHTINGS,
        "values",
        VALUES,
        "password",
        PASSWORD);
  }

  private Driver signIn(String user) {
    return GraphDatabase.driver(cluster.uri(), AuthTokens.basic(user, PASSWORD));
  }
}
