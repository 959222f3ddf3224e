package keystone.sim.workload;

import static keystone.sim.workload.CalmCluster.step;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keystone.model.read.ReadSpec;
import keystone.runtime.Fiber;
import keystone.wire.Message;
import keystone.wire.directory.ForwardedTick;
import keystone.wire.directory.Tick;
import keystone.wire.filters.FilterPoll;
import keystone.wire.storage.Read;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A property that is nearly always the same is fetched only for its outliers (R11). */
class OutlierTest {
  private static final String USERS = "MATCH (:Device {id: 0})<-[:USED]-(b:Account) ";
  private static final String FLAGS =
      USERS + "RETURN count(CASE WHEN b.flagged THEN 1 END), count(b.flagged), count(*)";

  private final CalmCluster cluster = new CalmCluster(4);

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (n:Account) REQUIRE n.id IS UNIQUE");
    cluster.run(0, "CREATE CONSTRAINT FOR (n:Device) REQUIRE n.id IS UNIQUE");
    cluster.run(0, "CREATE INDEX flags FOR (a:Account) ON (a.flagged)");
    cluster.run(0, "CREATE INDEX names FOR (a:Account) ON (a.name)");
    cluster.run(0, "CREATE (:Device {id: 0})");
    for (int from = 0; from < 600; from += 50) {
      cluster.run(
          0,
          "MATCH (d:Device {id: 0}) UNWIND range(%d, %d) AS id".formatted(from, from + 49)
              + " CREATE (:Account {id: id, flagged: id % 100 = 0, name: 'n' + id})-[:USED]->(d)");
    }
    cluster.run(0, "CALL db.awaitIndexes()");
  }

  @Test
  void onlyOutliersAreFetchedOnceTheProxyHasSeenEnough() {
    assertThat(fetchedBy(FLAGS, "[6, 600, 600]")).isEqualTo(600);
    learn(FLAGS);
    assertThat(fetchedBy(FLAGS, "[6, 600, 600]")).isEqualTo(6);
    assertThat(fetchedBy(USERS + "WHERE b.flagged = true RETURN max(b.name)", "[n500]"))
        .isEqualTo(6);
    assertThat(fetchedBy(USERS + "WHERE b.flagged = false RETURN count(*)", "[594]")).isEqualTo(6);
    assertThat(fetchedBy(USERS + "WHERE b.flagged = false RETURN max(b.name)", "[n99]"))
        .isEqualTo(600);
  }

  @Test
  void aPropertyWithNoCommonValueIsStillFetched() {
    String names = USERS + "RETURN count(DISTINCT b.name)";
    learn(names);
    assertThat(fetchedBy(names, "[600]")).isEqualTo(600);
  }

  @Test
  void everyWayToLeaveTheCommonValueIsSeenAtOnceByAnotherProxy() {
    learn(FLAGS);
    cluster.runUnheard("MATCH (a:Account {id: 1}) SET a.flagged = true");
    assertThat(fetchedBy(FLAGS, "[7, 600, 600]")).isEqualTo(7);
    cluster.runUnheard("MATCH (a:Account {id: 2}) REMOVE a.flagged");
    assertThat(fetchedBy(FLAGS, "[7, 599, 600]")).isEqualTo(8);
    cluster.runUnheard("MATCH (a:Account {id: 3}) SET a = {id: 3}");
    assertThat(fetchedBy(FLAGS, "[7, 598, 600]")).isEqualTo(9);
    cluster.runUnheard("MATCH (d:Device {id: 0}) CREATE (:Account {id: 600})-[:USED]->(d)");
    assertThat(fetchedBy(FLAGS, "[7, 598, 601]")).isEqualTo(10);
    cluster.runUnheard("MATCH (a:Account {id: 100}) SET a.flagged = false");
    assertThat(cluster.run(1, FLAGS)).isEqualTo("[6, 598, 601]");
  }

  @Test
  void aReadThatHasStartedEarlyWaitsForTheOutliersOfItsVersion() {
    cluster.run(0, "MATCH (a:Account {id: 1}) CREATE (:Device {id: 1})<-[:USED]-(a)");
    learn(FLAGS);
    // A proxy starts no read early until it has routed by the latest image.
    cluster.run(1, "RETURN 1");
    cluster.losesTicks = true;
    cluster.run(0, "MATCH (a:Account {id: 1}) SET a.flagged = true");
    // One short list, which a speculative read can have whole.
    String one = "MATCH (:Device {id: 1})<-[:USED]-(b:Account) RETURN b.flagged";
    cluster.messages.clear();
    CompletableFuture<String> seen =
        cluster.start(1, transaction -> CalmCluster.autoCommit(transaction, one, Map.of()));
    cluster.simulation.runFor(Duration.ofMillis(100));
    assertThat(cluster.messages).hasAtLeastOneElementOfType(Read.class);
    cluster.losesTicks = false;
    assertThat(cluster.await(seen)).isEqualTo("[true]");
  }

  @Test
  void aProxyLoadsAnothersFilterAndAddsWhatWasWrittenMeanwhile() {
    learn(FLAGS);
    boolean[] mayLoad = {false};
    cluster
        .simulation
        .network()
        .setTap((_, _, message) -> {
          cluster.messages.add(message);
          return mayLoad[0]
              || !(message instanceof FilterPoll.Reply reply && reply.toLoad() != null);
        });
    cluster.run(1, "MATCH (a:Account {id: 1}) SET a.flagged = true");
    assertThat(cluster.run(0, FLAGS)).isEqualTo("[7, 600, 600]");
    cluster.messages.clear();
    cluster.runUntil(() ->
        cluster.messages.stream()
            .anyMatch(sent -> sent instanceof FilterPoll.Reply reply && reply.toLoad() != null));
    cluster.run(0, "MATCH (a:Account {id: 2}) SET a.flagged = true");
    mayLoad[0] = true;
    cluster.simulation.runFor(Duration.ofSeconds(2));

    assertThat(cluster.messages).noneMatch(OutlierTest::isScan);
    cluster.messages.clear();
    assertThat(cluster.run(0, FLAGS)).isEqualTo("[8, 600, 600]");
    assertThat(fetched()).isEqualTo(8);
  }

  @Test
  void aCopyFromBeforeAProxyMissedOutliersIsNotLoaded() {
    learn(FLAGS);
    cluster.run(0, FLAGS);
    cluster.simulation.runFor(Duration.ofSeconds(3));
    cluster.unheard(() -> {
      cluster.run(0, "MATCH (a:Account {id: 1}) SET a.flagged = true");
      cluster.floodOutlierLog();
    });
    learn(FLAGS);
    assertThat(fetchedBy(FLAGS, "[7, 600, 600]")).isEqualTo(7);
  }

  @Test
  void oneProxyScansAtATimeAndAnotherTakesOverIfItDies() {
    cluster.setCommonValue("flags", false);
    Set<Integer> scanners = new HashSet<>();
    boolean[] answered = {false};
    cluster
        .simulation
        .network()
        .setTap((from, _, message) -> {
          if (isScan(message) && ((Read) message).background()) {
            scanners.add(from.contains("proxy-0") ? 0 : 1);
          }
          return answered[0] || !isScan(message);
        });
    cluster.run(0, FLAGS);
    cluster.run(1, FLAGS);
    cluster.simulation.runFor(Duration.ofSeconds(8));
    assertThat(scanners).hasSize(1);

    cluster.killProxy(scanners.iterator().next());
    answered[0] = true;
    cluster.runUntil(() -> scanners.size() == 2);
  }

  @Test
  void anAbsentVertexIsNotGivenTheCommonValue() {
    learn(FLAGS);
    assertThat(cluster.run(1, "MATCH (a:Account {id: 9999}) RETURN a.flagged")).isEmpty();
    assertThat(cluster.run(1, "MATCH (a:Account {id: 9999, flagged: false}) RETURN 1")).isEmpty();
  }

  @Test
  void aTransactionSeesItsOwnWrites() {
    learn(FLAGS);
    CompletableFuture<String> seen =
        cluster.start(
            1,
            transaction -> {
              step(transaction, "MATCH (a:Account {id: 1}) SET a.flagged = true", Map.of());
              return step(transaction, FLAGS, Map.of());
            });
    assertThat(cluster.await(seen)).isEqualTo("[7, 600, 600]");
  }

  @Test
  void aWriteThatWasPlannedBeforeTheValueWasDeclaredIsListedToo() {
    CompletableFuture<?> release = new CompletableFuture<>();
    CompletableFuture<?> write =
        cluster.start(
            0,
            transaction -> {
              step(transaction, "RETURN 1", Map.of());
              step(transaction, "MATCH (a:Account {id: 1}) SET a.flagged = true", Map.of());
              Fiber.await(release);
              transaction.commit();
              return true;
            });
    learn(FLAGS);
    release.complete(null);
    cluster.await(write);
    assertThat(fetchedBy(FLAGS, "[7, 600, 600]")).isEqualTo(7);
  }

  @Test
  void aValueThatIsDeclaredAgainStartsWithANewFilter() {
    learn(FLAGS);
    cluster.unheard(() -> {
      cluster.setCommonValue("flags", null);
      cluster.run(0, "MATCH (a:Account {id: 1}) SET a.flagged = true");
      cluster.setCommonValue("flags", false);
    });
    assertThat(fetchedBeforeAnyBuild(FLAGS, "[7, 600, 600]")).isEqualTo(600);
    learn(FLAGS);
    assertThat(fetchedBy(FLAGS, "[7, 600, 600]")).isEqualTo(7);
  }

  @Test
  void aProxyThatHasMissedOutliersFetchesUntilItHasBuiltAgain() {
    learn(FLAGS);
    cluster.unheard(() -> {
      cluster.run(0, "MATCH (a:Account {id: 1}) SET a.flagged = true");
      cluster.floodOutlierLog();
    });
    assertThat(fetchedBeforeAnyBuild(FLAGS, "[7, 600, 600]")).isEqualTo(600);
    learn(FLAGS);
    assertThat(fetchedBy(FLAGS, "[7, 600, 600]")).isEqualTo(7);
  }

  /** The scan that fills the filter is at a version between the two, and comes after a flush. */
  @Test
  void aCommitThatIsSentAgainPastAFenceListsItsOutliersAgain() {
    cluster.setCommonValue("flags", false);
    CompletableFuture<?> release = new CompletableFuture<>();
    CompletableFuture<?> write =
        cluster.start(
            0,
            transaction -> {
              step(transaction, "RETURN 1", Map.of());
              step(transaction, "MATCH (a:Account {id: 1}) SET a.flagged = true", Map.of());
              Fiber.await(release);
              transaction.commit();
              return true;
            });
    cluster.simulation.runFor(Duration.ofMillis(20));
    cluster.run(1, "CREATE CONSTRAINT FOR (n:Other) REQUIRE n.id IS UNIQUE");
    cluster.simulation.runFor(Duration.ofMillis(20));
    long fenceVersion = cluster.catalog().fenceVersion();
    boolean[] scanned = {false};
    cluster
        .simulation
        .network()
        .setTap((_, _, message) -> {
          if (isScan(message)) {
            scanned[0] = true;
            return false;
          }
          return scanned[0]
              || !((message instanceof ForwardedTick forwarded ? forwarded.tick() : message)
                      instanceof Tick tick
                  && tick.work().commits().stream()
                      .anyMatch(commits -> commits.fenceVersion() == fenceVersion));
        });
    release.complete(null);
    cluster.simulation.runFor(Duration.ofMillis(50));
    assertThat(cluster.run(1, FLAGS)).isEqualTo("[6, 600, 600]");
    cluster.runUntil(() -> scanned[0]);
    cluster.await(write);
    for (int i = 0; i < 20; i++) {
      cluster.run(0, "UNWIND range(2, 50) AS i MATCH (a:Account {id: i}) SET a.seen = " + i);
      cluster.simulation.runFor(Duration.ofMillis(200));
    }

    // The lost scan is sent again after a wait that doubles each time.
    cluster.messages.clear();
    letScansPass(true);
    cluster.runUntil(() -> cluster.messages.stream().anyMatch(OutlierTest::isScan));
    learn(FLAGS);
    assertThat(fetchedBy(FLAGS, "[7, 600, 600]")).isEqualTo(7);
  }

  private void learn(String query) {
    for (int i = 0; i < 4; i++) {
      cluster.run(1, query);
      cluster.simulation.runFor(Duration.ofMillis(800));
    }
  }

  /** A build may begin at any moment, and rightly end before the query fetches, unless held up. */
  private long fetchedBeforeAnyBuild(String query, String answer) {
    letScansPass(false);
    long fetched = fetchedBy(query, answer);
    letScansPass(true);
    return fetched;
  }

  private void letScansPass(boolean pass) {
    cluster
        .simulation
        .network()
        .setTap((_, _, message) -> {
          cluster.messages.add(message);
          return pass || !isScan(message);
        });
  }

  /** Checks a query's answer on proxy 1, and returns how many vertices it fetched. */
  private long fetchedBy(String query, String answer) {
    cluster.messages.clear();
    assertThat(cluster.run(1, query)).isEqualTo(answer);
    return fetched();
  }

  private static boolean isScan(Message message) {
    return message instanceof Read read && read.spec() instanceof ReadSpec.Scan;
  }

  private long fetched() {
    return cluster.messages.stream()
        .filter(message -> message instanceof Read read && read.spec() instanceof ReadSpec.Fetch)
        .map(message -> ((Read) message).input().vertices())
        .flatMapToLong(vertices -> Arrays.stream(vertices.keys(), 0, vertices.size()))
        .distinct()
        .count();
  }
}
