package keystone.sim.workload;

import static keystone.sim.workload.CalmCluster.autoCommit;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import keystone.runtime.Fiber;
import keystone.simkit.SimNetwork;
import keystone.wire.directory.SessionCommand.PassFences;
import keystone.wire.directory.Tick;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dropped keys and new second labels starve no write to other labels (C5). */
final class WriteBesideDroppedKeysTest {
  private static final String CREATE =
      "CREATE CONSTRAINT other FOR (o:Other) REQUIRE o.n IS UNIQUE";
  private static final String INCREMENT = "MATCH (a:A) SET a.n = a.n + 1";

  private final CalmCluster cluster = new CalmCluster(4);

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE");
    cluster.run(0, "CREATE (:A {id: 1, n: 1})");
  }

  @ParameterizedTest
  @ValueSource(strings = {INCREMENT, "MATCH (a:A {id: 1}) SET a.n = 2"})
  void aSlowWriteCommitsWhileKeysOfAnotherLabelComeAndGo(String write) {
    assertCommitsBeside(
        write,
        _ -> {
          cluster.run(1, CREATE);
          cluster.run(1, "DROP CONSTRAINT other");
        });
  }

  @Test
  void andWhileAConstrainedLabelGainsCarriers() {
    cluster.run(1, "CREATE (:Other {n: 0})");
    cluster.run(1, CREATE);
    assertCommitsBeside(
        INCREMENT, round -> cluster.run(1, "CREATE (c:C" + round + ") SET c:Other"));
  }

  @Test
  void aBlindWriteThatReliedOnTheKeyIsReplayed() {
    cluster.run(1, CREATE);
    CompletableFuture<Boolean> labelled = new CompletableFuture<>();
    CompletableFuture<Boolean> write =
        cluster.start(
            0,
            transaction -> {
              CalmCluster.step(transaction, "RETURN 1", Map.of());
              CalmCluster.step(
                  transaction, "MATCH (a:A {id: 1}) WHERE NOT a:Other SET a.n = 2", Map.of());
              Fiber.await(labelled);
              transaction.commit();
              return true;
            });
    cluster.simulation.runFor(Duration.ofMillis(100));
    cluster.run(1, "DROP CONSTRAINT other");
    cluster.run(1, "MATCH (a:A {id: 1}) SET a:Other, a.n = 3");
    // While the rival is still pending, the write would lose to it and be replayed for that.
    cluster.simulation.runFor(Duration.ofMillis(100));
    labelled.complete(true);
    cluster.runUntil(write::isDone);
    assertThat(cluster.run(1, "MATCH (a:A) RETURN a.n")).isEqualTo("[3]");
  }

  @Test
  void oneThatIsSentAgainMeetsAFenceThatItsProxyHasNotHeardOf() {
    CompletableFuture<Boolean> resent = new CompletableFuture<>();
    cluster
        .simulation
        .network()
        .setTap((_, _, message) -> {
          if (message instanceof Tick tick
              && tick.work().commands().stream().anyMatch(PassFences.class::isInstance)) {
            resent.complete(true);
          }
          return true;
        });
    slowProxy();
    CompletableFuture<String> write = cluster.start(0, t -> autoCommit(t, INCREMENT, Map.of()));
    while (!resent.isDone()) {
      cluster.run(1, CREATE);
      cluster.run(1, "DROP CONSTRAINT other");
      cluster.simulation.runFor(Duration.ofMillis(20));
      assertThat(write).isNotDone();
    }
    cluster.run(1, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.n IS UNIQUE");

    cluster.await(write);
    assertThat(cluster.run(1, "MATCH (a:A {n: 2}) RETURN a.id")).isEqualTo("[1]");
  }

  private void slowProxy() {
    cluster
        .simulation
        .network()
        .setUplink("proxy-0", new SimNetwork.Uplink(Duration.ofMillis(150).toNanos(), 0));
  }

  private void assertCommitsBeside(String statement, IntConsumer change) {
    slowProxy();
    CompletableFuture<String> write = cluster.start(0, t -> autoCommit(t, statement, Map.of()));
    for (int i = 0; i < 1_000 && !write.isDone(); i++) {
      change.accept(i);
      cluster.simulation.runFor(Duration.ofMillis(50));
    }

    assertThat(write).isCompleted();
    assertThat(cluster.run(1, "MATCH (a:A) RETURN a.n")).isEqualTo("[2]");
  }
}
