package keystone.sim.workload;

import static keystone.sim.workload.CalmCluster.autoCommit;
import static keystone.sim.workload.CalmCluster.step;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;
import keystone.wire.storage.Outcome;
import keystone.wire.storage.OutcomeReply;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.PrepareReply;
import keystone.wire.storage.Read;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** W11 and W12. */
final class ShortWriteTest {
  private static final String PAY =
      "MATCH (a:Account {id: 1}), (b:Account {id: $b}) CREATE (a)-[:PAID]->(b) RETURN b.id";
  // Accounts 1 and 5 are in different partitions.
  private static final Map<String, Long> PAYEE = Map.of("b", 5L);
  private static final String EXPIRE = "CALL keystone.expireBefore('PAID', 'ts', %d)";
  private static final long THINK_NANOS = Duration.ofMillis(5).toNanos();

  private final CalmCluster cluster = new CalmCluster(16);

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (n:Account) REQUIRE n.id IS UNIQUE");
    cluster.run(
        0, "CREATE (:Account {id: 1, n: 0})-[:PAID {ts: 100}]->(:Account {id: 2})-[:USED]->()");
    cluster.run(0, "CREATE (:Account {id: 5})");
    cluster.run(1, "RETURN 1");
  }

  @Test
  void aTransferTakesEightMessagesAndReadsNothing() {
    Function<Transaction, String> explicit =
        transaction -> {
          String rows = step(transaction, PAY, PAYEE);
          transaction.commit();
          return rows;
        };
    cluster.await(cluster.start(0, explicit));
    for (var pay : List.of(explicit, transaction -> autoCommit(transaction, PAY, PAYEE))) {
      assertThat(messagesOf(pay))
          .hasSize(8)
          .containsOnly(Prepare.class, PrepareReply.class, Outcome.class, OutcomeReply.class);
    }
    assertThat(cluster.run(1, "MATCH ()-[e:PAID]->() RETURN count(e)")).isEqualTo("[4]");
  }

  @Test
  void aMergeOfANewVertexAndItsEdgeReadsOnce() {
    String merge = "MATCH (a:Account {id: 1}) MERGE (b:Account {id: 9}) MERGE (a)-[:USED]->(b)";
    assertThat(messagesOf(transaction -> autoCommit(transaction, merge, Map.of())))
        .containsOnlyOnce(Read.class);
    cluster.run(1, merge);
    assertThat(cluster.run(0, "MATCH (:Account {id: 1})-[e:USED]->() RETURN count(e)"))
        .isEqualTo("[1]");
  }

  @Test
  void itSeesWhatAnotherProxyHasJustCommitted() {
    String pay = PAY.replace("$b", "3");
    cluster.runUnheard("CREATE (:Account {id: 3})");
    assertThat(cluster.run(1, pay)).isEqualTo("[3]");
    cluster.runUnheard("MATCH (b:Account {id: 3}) DETACH DELETE b");
    assertThat(cluster.run(1, "CREATE (b:Account {id: 3}) RETURN b.id")).isEqualTo("[3]");
    cluster.runUnheard("CREATE (:Account {id: 4})");
    assertThatThrownBy(() -> cluster.run(1, "CREATE (:Account {id: 4})"))
        .hasMessageContaining("already exists");
    cluster.runUnheard("MATCH (a:Account {id: 1}), (b:Account {id: 3}) CREATE (a)-[:USED]->(b)");
    cluster.run(1, "MATCH (a:Account {id: 1}), (b:Account {id: 3}) MERGE (a)-[:USED]->(b)");
    assertThat(cluster.run(0, "MATCH (:Account {id: 1})-[e:USED]->() RETURN count(e)"))
        .isEqualTo("[1]");
  }

  @Test
  void itSeesAnEdgeThatAnotherProxyHasJustCreated() {
    String both = "MATCH (a:Account {id: 1}), (b:Account {id: 5}) ";
    cluster.runUnheard(both + "CREATE (a)-[:PAID]->(b)");
    String counting =
        both + "WITH a, b, COUNT { (a)-[:PAID]->(b) } AS n SET a.n = n, b.n = n RETURN n";
    assertThat(cluster.run(1, counting)).isEqualTo("[1]");
  }

  @Test
  void neitherAWrongGuessNorAnOldValueCausesAnError() {
    assertThat(cluster.run(1, "MATCH (a:Account {id: 7}) SET a.n = 1 / 0")).isEmpty();
    cluster.runUnheard("MATCH (a:Account {id: 1}) SET a.n = 2");
    assertThat(cluster.run(1, "MATCH (a:Account {id: 1}) SET a.n = 6 / a.n RETURN a.n"))
        .isEqualTo("[3]");
  }

  @Test
  void itSeesACommitThatIsStillPendingAtThePrimary() {
    cluster.losesOutcomes = true;
    cluster.runUnheard("MATCH (a:Account {id: 1}) SET a.n = 2");
    assertThat(cluster.run(1, PAY.replace("$b", "5").replace("b.id", "a.n"))).isEqualTo("[2]");
  }

  @Test
  void aStatementAfterAShortWriteReadsAtTheVersionThatConfirmedIt() {
    Function<Transaction, String> alone =
        transaction -> {
          step(transaction, PAY, PAYEE);
          transaction.commit();
          return "";
        };
    cluster.await(cluster.start(1, alone));
    cluster.runUnheard("CREATE (:Account {id: 3})");
    CompletableFuture<String> seen =
        cluster.start(
            1,
            transaction -> {
              step(transaction, PAY, PAYEE);
              Fiber.sleep(Duration.ofSeconds(1).toNanos());
              String rows =
                  step(transaction, "UNWIND [3, 4] AS k MATCH (a:Account {id: k}) RETURN k", PAYEE);
              transaction.commit();
              return rows;
            });
    cluster.simulation.runFor(Duration.ofMillis(200));
    assertThat(cluster.messages).hasAtLeastOneElementOfType(Prepare.class);
    cluster.run(0, "CREATE (:Account {id: 4})");
    assertThat(cluster.await(seen)).isEqualTo("[3]");
    assertThat(cluster.run(0, "MATCH ()-[e:PAID]->() RETURN count(e)")).isEqualTo("[3]");
  }

  @Test
  void rightsThatHaveJustEndedDoNotServe() {
    cluster.runUnheard(
        "CALL keystone.setUser('ana', {password: 'a long password', role: 'admin'})");
    assertThatThrownBy(() -> cluster.run(1, "MATCH (a:Account {id: 1}) SET a.n = 1"))
        .hasMessageContaining("users have changed");
    assertThat(cluster.messages).hasAtLeastOneElementOfType(Prepare.class);
  }

  @Test
  void aCutoffThatHasJustMovedDoesNotReplayAWriteThatReadsNoEdge() {
    cluster.run(0, EXPIRE.formatted(1));
    cluster.runUnheard(EXPIRE.formatted(10));
    cluster.run(1, "MATCH (a:Account {id: 1}) SET a.n = 1");
    assertThat(cluster.messages).filteredOn(Prepare.class::isInstance).hasSize(1);
  }

  @Test
  void anEdgeThatHasJustExpiredIsNotMatched() {
    cluster.run(
        0, "MATCH (a:Account {id: 1}), (b:Account {id: 5}) CREATE (a)-[:PAID {ts: 5}]->(b)");
    cluster.run(0, EXPIRE.formatted(1));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.runUnheard(EXPIRE.formatted(10));
    String merge =
        "MATCH (a:Account {id: 1}), (b:Account {id: 5}) MERGE (a)-[e:PAID]->(b)"
            + " SET a.n = 1, b.n = 1 RETURN e.ts";
    assertThat(cluster.run(1, merge)).isEqualTo("[null]");
  }

  @Test
  void aWriteThatListsTheCutoffsSeesOneThatHasJustMoved() {
    cluster.run(0, EXPIRE.formatted(1));
    cluster.runUnheard(EXPIRE.formatted(10));
    String listing =
        "CALL keystone.retentions() YIELD integersBefore MATCH (a:Account {id: 1}) SET a.n = integersBefore RETURN integersBefore";
    assertThat(cluster.run(1, listing)).isEqualTo("[10]");
  }

  @Test
  void anIdempotencyKeyIsUsedOnce() {
    TransactionOptions keyed =
        new TransactionOptions(
            false, TransactionOptions.DEFAULT_TIMEOUT, Map.of("idempotencyKey", "k"));
    cluster.await(cluster.start(0, keyed, transaction -> autoCommit(transaction, PAY, PAYEE)));
    assertThatThrownBy(() ->
            cluster.await(
                cluster.start(1, keyed, transaction -> autoCommit(transaction, PAY, PAYEE))))
        .hasMessageContaining("already been applied");
  }

  @Test
  void aStatementThatKeepsMissingSoonStopsBeingTried() {
    cluster.messages.clear();
    for (int i = 0; i < 30; i++) {
      assertThat(cluster.run(0, PAY.replace("$b", "404"))).isEmpty();
    }
    assertThat(cluster.messages).filteredOn(Prepare.class::isInstance).hasSizeBetween(1, 2);
  }

  @Test
  void racingMergesInExplicitTransactionsWaitForEachOther() {
    List<CompletableFuture<String>> signUps =
        IntStream.range(0, 12)
            .mapToObj(i ->
                cluster.start(
                    i % 2,
                    transaction -> {
                      Map<String, Long> me = Map.of("me", 100L + i);
                      step(transaction, "CREATE (:Account {id: $me})", me);
                      String creator =
                          step(
                              transaction,
                              "MERGE (d:Account {id: 'shared'}) ON CREATE SET d.n = $me RETURN d.n",
                              me);
                      Fiber.sleep(THINK_NANOS);
                      step(
                          transaction,
                          "MATCH (a:Account {id: $me}), (d:Account {id: 'shared'}) CREATE (a)-[:USED]->(d)",
                          me);
                      transaction.commit();
                      return creator;
                    }))
            .toList();
    assertThat(signUps.stream().map(cluster::await).distinct()).hasSize(1);
    assertThat(cluster.run(0, "MATCH (:Account {id: 'shared'})<-[e]-() RETURN count(e)"))
        .isEqualTo("[12]");
  }

  @Test
  void thoseWhoLockAVertexTakeTurns() {
    List<CompletableFuture<String>> counts =
        IntStream.range(0, 12)
            .mapToObj(i ->
                cluster.start(
                    i % 2,
                    transaction -> {
                      String account = "MATCH (a:Account {id: 2}) ";
                      step(transaction, account + "SET a += {}", Map.of());
                      String count =
                          step(transaction, account + "RETURN COUNT { (a)-->() }", Map.of());
                      Fiber.sleep(THINK_NANOS);
                      step(transaction, account + "CREATE (a)-[:USED]->()", Map.of());
                      transaction.commit();
                      return count;
                    }))
            .toList();
    assertThat(counts.stream().map(cluster::await).distinct()).hasSize(12);
  }

  @Test
  void anIdleTransactionLosesItsLock() {
    String merge = "MERGE (d:Account {id: 'shared'}) ON CREATE SET d.n = $n RETURN d.n";
    CompletableFuture<Object> idle =
        cluster.start(
            0,
            transaction -> {
              step(transaction, merge, Map.of("n", 1L));
              Fiber.sleep(Duration.ofSeconds(5).toNanos());
              transaction.commit();
              return "committed";
            });
    cluster.simulation.runFor(Duration.ofMillis(100));
    assertThat(cluster.run(1, merge.replace("$n", "2"))).isEqualTo("[2]");
    assertThat(idle).isNotDone();
    assertThatThrownBy(() -> cluster.await(idle)).hasMessageContaining("retry");
  }

  private List<Class<?>> messagesOf(Function<Transaction, String> work) {
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.run(0, "RETURN 1");
    cluster.messages.clear();
    cluster.await(cluster.start(0, work));
    cluster.simulation.runFor(Duration.ofMillis(200));
    return cluster.messages.stream().<Class<?>>map(Object::getClass).toList();
  }
}
