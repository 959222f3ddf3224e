package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.node.replica.NodeSettings;
import keystone.proxy.transaction.Transaction;
import keystone.wire.directory.ForwardedReply;
import keystone.wire.directory.ForwardedTick;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.Tick;
import keystone.wire.directory.TickReply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Work whose client was told that its outcome is unknown is not sent again (W4). */
final class AbandonedWorkTest {
  private static final String PAY = "MATCH (a:A {id: 1}) SET a.paid = a.paid + 1 CREATE (:B)";
  private static final String PAID = "MATCH (a:A {id: 1}) RETURN a.paid, COUNT { (:B) }";

  /** With the usual settings, the primaries wait for longer than the client does. */
  private final CalmCluster cluster = new CalmCluster(4, NodeSettings.withMemory(16 << 20));

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE");
    cluster.run(0, "CREATE (:A {id: 1, paid: 0})");
    cluster.run(0, PAY);
  }

  @Test
  void aCommitThatNeverArrivedIsAborted() {
    loseTicks(tick -> !tick.work().commits().isEmpty());
    assertUnknown(PAY);
    assertThat(cluster.run(1, PAID)).isEqualTo("[1, 1]");

    heal();
    assertThat(cluster.run(1, PAID)).isEqualTo("[1, 1]");
    cluster.run(1, PAY);
    assertThat(cluster.run(0, PAID)).isEqualTo("[2, 2]");
  }

  @Test
  void aCommitThatGotThroughStaysWhole() {
    cluster
        .simulation
        .network()
        .setTap((_, _, message) ->
            !(message instanceof ForwardedReply
                || (message instanceof TickReply reply && !Tick.isForVersion(reply.number()))));
    assertUnknown(PAY);
    heal();
    assertThat(cluster.run(0, PAID)).isEqualTo("[2, 2]");
    assertThat(cluster.run(1, PAID)).isEqualTo("[2, 2]");
  }

  @Test
  void aReadThroughTheSameProxyWaitsUntilTheOutcomeIsFinal() {
    loseTicks(tick -> !Tick.isForVersion(tick.number()));
    assertUnknown(PAY);
    CompletableFuture<String> read =
        cluster.start(0, transaction -> CalmCluster.autoCommit(transaction, PAID, Map.of()));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(read).isNotDone();

    heal();
    assertThat(cluster.await(read)).isEqualTo("[1, 1]");
  }

  @Test
  void aCommandIsNotSentAgain() {
    cluster.run(0, "CREATE INDEX paid FOR (a:A) ON (a.paid)");
    loseTicks(tick ->
        tick.work().commands().stream().anyMatch(SessionCommand.ChangeCatalog.class::isInstance));
    assertUnknown("DROP INDEX paid");
    heal();
    assertThat(cluster.catalog().indexes()).hasSize(1);
  }

  @Test
  void aSettingThatWasHeldUpAtAnEarlierStepDoesNotUndoItsCorrection() {
    String retain = "CALL keystone.setRetention('T', 'ts', duration({days: %d}))";
    List<Long> held = new ArrayList<>();
    loseTicks(tick -> {
      if (held.isEmpty() && !tick.work().commands().isEmpty()) {
        held.add(tick.session());
      }
      return held.contains(tick.session());
    });
    CompletableFuture<String> mistake =
        cluster.start(
            1, transaction -> CalmCluster.autoCommit(transaction, retain.formatted(3), Map.of()));
    cluster.simulation.runFor(Duration.ofSeconds(4));
    cluster.run(0, retain.formatted(365));

    heal();
    assertThatThrownBy(() -> cluster.await(mistake)).hasMessageContaining("changed a setting");
    assertThat(cluster.run(0, "CALL keystone.retentions() YIELD retention RETURN retention.days"))
        .isEqualTo("[365]");
  }

  @Test
  void aSettingThatWasRefusedAsStaleIsNotSentAgainForAClientThatHasGone() {
    String retain = "CALL keystone.setRetention('T', 'ts', duration({days: %d}))";
    cluster.run(1, retain.formatted(400));
    List<Long> held = new ArrayList<>();
    loseTicks(tick -> {
      if (held.isEmpty()
          && tick.work().commands().stream()
              .anyMatch(SessionCommand.ChangeCatalog.class::isInstance)) {
        held.add(tick.session());
      }
      return held.contains(tick.session());
    });
    List<Transaction> open = new ArrayList<>();
    CompletableFuture<String> mistake =
        cluster.start(
            1,
            transaction -> {
              open.add(transaction);
              return CalmCluster.autoCommit(transaction, retain.formatted(3), Map.of());
            });
    cluster.runUntil(() -> !held.isEmpty());
    open.getFirst().terminate(new KeystoneException(ErrorCode.TERMINATED, "The client has gone"));
    cluster.run(0, retain.formatted(365));

    heal();
    assertThat(mistake).isDone();
    assertThat(cluster.run(0, "CALL keystone.retentions() YIELD retention RETURN retention.days"))
        .isEqualTo("[365]");
  }

  /** Reads keep the session alive, whose expiry would decide the matter. */
  private void assertUnknown(String statement) {
    for (long millis = 0; millis < 20_000; millis += 200) {
      cluster.simulation.schedule(
          Duration.ofMillis(millis).toNanos(),
          () ->
              cluster.start(
                  0, transaction -> CalmCluster.autoCommit(transaction, "RETURN 1", Map.of())));
    }
    assertThatThrownBy(() -> cluster.run(0, statement)).hasMessageContaining("may or may not");
  }

  private void loseTicks(Predicate<Tick> lost) {
    cluster
        .simulation
        .network()
        .setTap((_, _, message) ->
            !((message instanceof ForwardedTick forwarded ? forwarded.tick() : message)
                    instanceof Tick tick
                && lost.test(tick)));
  }

  private void heal() {
    loseTicks(_ -> false);
    cluster.simulation.runFor(Duration.ofSeconds(2));
  }
}
