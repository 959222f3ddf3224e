package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.proxy.access.Identity;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.transaction.TransactionOptions;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.Graph;
import org.assertj.core.util.introspection.PropertyOrFieldSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A team's quota is set and lifted through proxy 0, while proxy 1 has no other work. */
final class QuotaChangeTest {
  private static final Duration PROMISE = Duration.ofMillis(200);

  private final CalmCluster cluster = new CalmCluster(2);

  @BeforeEach
  void addUsers() {
    cluster.run(0, "CALL keystone.setUser('root', {password: 'root-secret', role: 'admin'})");
    administer("setUser('ana', {password: 'ana-secret', role: 'write', team: 'fraud'})");
  }

  /** The pauses fall at different points between an idle proxy's ticks. */
  @ParameterizedTest
  @ValueSource(ints = {2000, 2060, 2120, 2180})
  void aTransactionThatWaitsToPayGoesOn(int pauseMillis) {
    administer("setTeam('fraud', {cpuMillis: 1})");
    CompletableFuture<String> write = start("CREATE (:Note {v: range(1, 20000)})");
    cluster.simulation.runFor(Duration.ofMillis(pauseMillis));
    assertThat(write).isNotDone();

    administer("setTeam('fraud', {cpuMillis: null})");
    cluster.simulation.runFor(PROMISE);
    assertThat(write).isCompletedWithValue("");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 300})
  void theNextStatementHasTheNewQuotaOfMemory(int pauseMillis) {
    String large =
        "UNWIND range(1, 200000) AS i WITH collect(toString(i)) AS texts RETURN size(texts)";
    administer("setTeam('fraud', {memoryBytes: 1048576})");
    cluster.simulation.runFor(Duration.ofSeconds(1));
    CompletableFuture<String> refused = start(large);
    cluster.runUntil(refused::isDone);
    assertThat(refused.exceptionNow()).hasMessageContaining("its team");

    administer("setTeam('fraud', {memoryBytes: null})");
    cluster.simulation.runFor(Duration.ofMillis(pauseMillis));
    assertThat(cluster.await(start(large))).isEqualTo("[200000]");
  }

  @Test
  void aTeamInDebtIsRefusedBeforeItsStatementIsPlanned() {
    administer("setTeam('fraud', {cpuMillis: 1})");
    cluster.await(start("CREATE (:Note {v: range(1, 100000)})"));

    assertThat(cluster.outcome(1, cluster.identityOf("ana"), "no Cypher")).startsWith("OVERLOADED");
  }

  @Test
  void anothersDebtHoldsACommitsAnswerNoLongerThanPromised() {
    administer("setTeam('fraud', {cpuMillis: 1})");
    OpenTransaction second = new OpenTransaction(cluster, 1, cluster.identityOf("ana"));
    second.run("CREATE (:Note {v: range(1, 100000)})");
    var _ = start("CREATE (:Note {v: range(1, 100000)})");
    cluster.simulation.runFor(Duration.ofSeconds(10));

    CompletableFuture<String> commit = second.startCommit();
    cluster.simulation.runFor(Duration.ofSeconds(21));

    assertThat(commit).isCompletedWithValue("ok");
  }

  @Test
  void aHolderOfLocksDoesNotSleepForItsQuota() {
    Identity root = cluster.identityOf("root");
    String update = "MATCH (m:Merchant) SET m.n = m.n + 1";
    cluster.run(0, root, "CREATE (:Merchant {n: 0})");
    administer("setTeam('fraud', {cpuMillis: 100})");
    cluster.simulation.runFor(PROMISE);
    CompletableFuture<?> slow =
        cluster.start(
            1,
            cluster.identityOf("ana"),
            TransactionOptions.DEFAULT,
            open ->
                open.runAndCommit(
                    new AlteredStatement(open.prepare(update), QuotaChangeTest::afterCostlyRead),
                    Map.of(),
                    _ -> {}));

    while (!slow.isDone()) {
      CompletableFuture<String> rival =
          cluster.start(
              0,
              root,
              TransactionOptions.DEFAULT,
              open -> CalmCluster.autoCommit(open, update, Map.of()));
      for (int waits = 0; waits < 10 && !rival.isDone(); waits++) {
        cluster.simulation.runFor(PROMISE);
      }
      assertThat(rival).isCompletedWithValue("");
    }
    assertThat(slow).isCompleted();
  }

  /** Simulated work takes no time, so this reports some, as a storage node would. */
  private static Graph afterCostlyRead(Graph attempt) {
    Lifeline lifeline =
        PropertyOrFieldSupport.EXTRACTION.getValueOf("lifeline", attempt) instanceof Lifeline own
            ? own
            : fail();
    if (lifeline.meter() instanceof TransactionMeter meter) {
      meter.addRemoteWork(Duration.ofMillis(200).toNanos(), 0);
      meter.pace(lifeline.loop().nowNanos());
    }
    lifeline.sleep(Duration.ofMillis(500).toNanos());
    return attempt;
  }

  private CompletableFuture<String> start(String statement) {
    Identity ana = cluster.identityOf("ana");
    return cluster.start(
        1,
        ana,
        TransactionOptions.DEFAULT,
        transaction -> CalmCluster.autoCommit(transaction, statement, Map.of()));
  }

  private void administer(String call) {
    cluster.run(0, cluster.identityOf("root"), "CALL keystone." + call);
  }
}
