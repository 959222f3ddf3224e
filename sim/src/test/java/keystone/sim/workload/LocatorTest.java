package keystone.sim.workload;

import static keystone.sim.workload.CalmCluster.step;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;
import keystone.sim.cluster.Machine;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.Listing;
import keystone.wire.locate.Locate;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.Read;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lookup by value asks a locator and the nodes that have it, and no others (N1 to N6). */
final class LocatorTest {
  private static final int NODES = 24;

  private final CalmCluster cluster =
      new CalmCluster(
          1, NODES, 48, NodeSettings.tiny().with(HistorySettings.within(Duration.ofDays(7), null)));

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (n:User) REQUIRE n.id IS UNIQUE");
    for (int from = 0; from < 600; from += 100) {
      cluster.run(
          0,
          "UNWIND range(%d, %d) AS id".formatted(from, from + 99)
              + " CREATE (u:User {id: id, mail: 'm' + id, tier: id % 3, x: id / 25, y: id % 25})-[:PAID {ref: id}]->(u)");
    }
  }

  @Test
  void everyKindOfEqualityAsksOnlyLocatorsAndItsHits() {
    cluster.run(0, "MATCH (u:User) WHERE u.id < 300 SET u:Early");
    index(
        "(u:User) ON (u.mail)",
        "(u:User) ON (u.x, u.y)",
        "()-[p:PAID]-() ON (p.ref)",
        "(u:Early) ON (u.mail)");
    assertThat(requestsOf(byMail("m7"), "[7]")).isEqualTo(2);
    assertThat(requestsOf(byMail("nobody"), "")).isEqualTo(1);
    assertThat(requestsOf("MATCH (u:User {mail: 'nobody'}) RETURN count(*)", "[0]")).isEqualTo(1);
    assertThat(
            requestsOf(
                "MATCH (u:User) WHERE u.mail IN ['m1', 'm2', 3, null] RETURN sum(u.id)", "[3]"))
        .isLessThanOrEqualTo(3 + 2);
    assertThat(requestsOf("MATCH (u:User {x: 2.0, y: 3}) RETURN u.id", "[53]")).isEqualTo(2);
    assertThat(requestsOf("MATCH ()-[p:PAID {ref: 9}]->() RETURN p.ref", "[9]")).isEqualTo(2);
    assertThat(requestsOf("MATCH (u:Early {mail: 'm8'}) RETURN count(*)", "[1]"))
        .isLessThanOrEqualTo(3 + 1);
  }

  @Test
  void aValueThatManyShareIsNeitherListedNorLocated() {
    long fenceVersion = cluster.catalog().fenceVersion();
    index("(u:User) ON (u.tier)");
    assertThat(cluster.catalog().indexes()).singleElement().matches(index -> !index.selective());
    assertThat(cluster.catalog().fenceVersion()).isEqualTo(fenceVersion);
    assertThat(requestsOf("MATCH (u:User {tier: 1}) RETURN count(*)", "[200]")).isGreaterThan(4);
  }

  @Test
  void anotherProxyFindsAWriteAtOnce() {
    index("(u:User) ON (u.mail)", "(u:User) ON (u.x, u.y)", "()-[p:PAID]-() ON (p.ref)");
    cluster.runUnheard("MATCH (u:User {id: 1}) SET u.mail = 'new'");
    assertThat(requestsOf(byMail("new"), "[1]")).isLessThanOrEqualTo(4);
    assertThat(requestsOf(byMail("m1"), "")).isLessThanOrEqualTo(3);
    cluster.runUnheard("MATCH (u:User {id: 53}) SET u.y = 99");
    assertThat(cluster.run(1, "MATCH (u:User {x: 2, y: 99}) RETURN u.id")).isEqualTo("[53]");
    cluster.runUnheard("MATCH (:User {id: 5})-[p:PAID]->() SET p.ref = [1, 2]");
    assertThat(cluster.run(1, "MATCH (u)-[:PAID {ref: [1.0, 2]}]->() RETURN u.id"))
        .isEqualTo("[5]");
  }

  @Test
  void aLookupThatHasStartedEarlyWaitsForTheValuesOfItsVersion() {
    index("(u:User) ON (u.mail)");
    cluster.run(1, "RETURN 1");
    cluster.losesTicks = true;
    cluster.run(0, "MATCH (u:User {id: 1}) SET u.mail = 'new'");
    cluster.messages.clear();
    CompletableFuture<String> seen =
        cluster.start(
            1, transaction -> CalmCluster.autoCommit(transaction, byMail("new"), Map.of()));
    cluster.simulation.runFor(Duration.ofMillis(100));
    assertThat(cluster.messages).hasAtLeastOneElementOfType(Locate.class);
    cluster.losesTicks = false;
    assertThat(cluster.await(seen)).isEqualTo("[1]");
  }

  @Test
  void aLookupThatFindsNoPartitionDoesNotMixItsVersionWithAnEarlyFetchs() {
    index("(u:User) ON (u.mail)", "()-[p:PAID]-() ON (p.ref)");
    cluster.run(1, "MATCH (u:User {id: 1}) SET u.mail = 'old'");
    cluster.simulation.runFor(Duration.ofMillis(20));
    cluster.run(1, "RETURN 1");
    cluster.losesTicks = true;
    String lookups =
        "MATCH (u:User {id: 1}) WITH u.mail AS mail"
            + " CALL (mail) { MATCH ()-[p:PAID {ref: mail}]->() RETURN count(p) AS none }"
            + " CALL (mail) { MATCH (o:User {mail: mail}) RETURN count(o) AS owners } RETURN none, owners";
    CompletableFuture<String> seen =
        cluster.start(1, transaction -> CalmCluster.autoCommit(transaction, lookups, Map.of()));
    cluster.simulation.runFor(Duration.ofMillis(20));
    cluster.run(0, "MATCH (u:User {id: 1}) SET u.mail = 'new'");
    cluster.run(0, "CALL keystone.checkpoint('to flush')");
    int mails = cluster.catalog().indexes().getFirst().id();
    cluster.administer(all -> all.change(new IndexCommand.ListValues(Listing.unlisted(mails))));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.losesTicks = false;
    assertThat(cluster.await(seen)).isEqualTo("[0, 1]");
  }

  @Test
  void aBlindWriteReadsNothingAndHasOneParticipant() {
    index("(u:User) ON (u.mail)");
    cluster.run(0, "RETURN 1");
    cluster.messages.clear();
    cluster.run(0, "MATCH (u:User {id: 1}) SET u.mail = 'new'");
    assertThat(cluster.messages).doesNotHaveAnyElementsOfTypes(Read.class, Locate.class);
    assertThat(cluster.messages).filteredOn(Prepare.class::isInstance).hasSize(1);
  }

  @Test
  void aTransactionFindsItsOwnWrites() {
    index("(u:User) ON (u.mail)");
    CompletableFuture<String> seen =
        cluster.start(
            1,
            transaction -> {
              step(transaction, "CREATE (:User {id: 600, mail: 'own'})", Map.of());
              return step(transaction, byMail("own"), Map.of());
            });
    assertThat(cluster.await(seen)).isEqualTo("[600]");
  }

  @ParameterizedTest
  @CsvSource({"(x:User), (x:User {id: 1})", "()-[x:PAID]->(), (:User {id: 1})-[x:PAID]->()"})
  void aWriteThatWasPlannedBeforeTheIndexIsListedToo(String pattern, String written) {
    CompletableFuture<?> release = new CompletableFuture<>();
    CompletableFuture<?> write =
        cluster.start(
            0,
            transaction -> {
              step(transaction, "RETURN 1", Map.of());
              step(transaction, "MATCH " + written + " SET x.mail = 'late'", Map.of());
              Fiber.await(release);
              transaction.commit();
              return true;
            });
    index(pattern + " ON (x.mail)");
    release.complete(null);
    cluster.await(write);
    assertThat(requestsOf("MATCH " + pattern + " WHERE x.mail = 'late' RETURN count(*)", "[1]"))
        .isLessThanOrEqualTo(4);
  }

  @Test
  void aProxyThatHasMissedValuesAsksEveryoneUntilLocatorsHaveThem() {
    index("(u:User) ON (u.mail)");
    cluster.unheard(() -> {
      cluster.run(0, "MATCH (u:User {id: 1}) SET u.mail = 'missed'");
      cluster.floodValueLog();
    });
    assertThat(requestsOf(byMail("missed"), "[1]")).isGreaterThan(4);
    cluster.simulation.runFor(Duration.ofSeconds(3));
    assertThat(requestsOf(byMail("missed"), "[1]")).isEqualTo(2);
  }

  @Test
  void aCheckpointHasValuesThatLocatorsNeverSaw() {
    index("(u:User) ON (u.mail)");
    cluster.run(0, "CALL keystone.checkpoint('before')");
    cluster.run(0, "MATCH (u:User) WHERE u.id > 0 DETACH DELETE u");
    cluster.run(0, "CALL keystone.checkpoint('to flush')");
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.cluster.storage().forEach(Machine::losePower);
    cluster.cluster.storage().forEach(Machine::start);
    cluster.simulation.runFor(Duration.ofSeconds(8));

    assertThat(requestsOf(byMail("m0"), "[0]")).isEqualTo(2);
    TransactionOptions before =
        new TransactionOptions(false, TransactionOptions.DEFAULT_TIMEOUT, Map.of("asOf", "before"));
    CompletableFuture<String> seen =
        cluster.start(1, before, old -> CalmCluster.autoCommit(old, byMail("m7"), Map.of()));
    assertThat(cluster.await(seen)).isEqualTo("[7]");
  }

  @Test
  void theValuesOfALostNodeAreLocatedByOthers() {
    index("(u:User) ON (u.mail)");
    cluster.cluster.storage().get(3).kill();
    for (int id = 0; id < 100; id++) {
      assertThat(requestsOf(byMail("m" + id), "[" + id + "]")).isLessThanOrEqualTo(4);
    }
    cluster.simulation.runFor(Duration.ofSeconds(5));
    for (int id = 0; id < 100; id++) {
      assertThat(requestsOf(byMail("m" + id), "[" + id + "]")).isEqualTo(2);
    }
  }

  private void index(String... definitions) {
    for (String definition : definitions) {
      cluster.run(0, "CREATE INDEX FOR " + definition);
    }
    cluster.run(1, "CALL db.awaitIndexes()");
  }

  private static String byMail(String mail) {
    return "MATCH (u:User {mail: '%s'}) RETURN u.id".formatted(mail);
  }

  /** How many requests nodes get for a statement of proxy 1, which must give these rows. */
  private long requestsOf(String statement, String rows) {
    cluster.messages.clear();
    assertThat(cluster.run(1, statement)).isEqualTo(rows);
    return cluster.messages.stream()
        .filter(
            sent -> sent instanceof Locate || (sent instanceof Read read && read.spec().isScan()))
        .count();
  }
}
