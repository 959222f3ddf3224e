package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.KeystoneException;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.TransactionOptions;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryRequest;
import org.junit.jupiter.api.Test;

/** A repeat under an idempotency key, while the first call waits for its checkpoint (W9). */
final class OverlappingCheckpointTest {
  private static final String TAKE = "CALL keystone.checkpoint('nightly') YIELD name";
  private static final String DROP = "CALL keystone.dropCheckpoint('nightly')";
  private static final String KEPT =
      "CALL keystone.checkpoints() YIELD name WHERE name = 'nightly' RETURN count(*)";

  private final CalmCluster cluster = SecuredCluster.withHistory();

  @Test
  void theRepeatIsToldOfItsKey() {
    cluster.run(0, "CREATE (:Shop)");
    CompletableFuture<String> first = take();
    while (!first.isDone() && cluster.run(0, KEPT).equals("[0]")) {
      cluster.simulation.runFor(Duration.ofMillis(1));
    }
    assertThat(first).isNotDone();

    CompletableFuture<String> repeat = take();

    assertThat(cluster.await(first)).isEqualTo("ok");
    assertThat(cluster.run(0, KEPT)).isEqualTo("[1]");
    assertThat(cluster.await(take())).isEqualTo("ALREADY_APPLIED");
    assertThat(cluster.await(repeat)).isEqualTo("ALREADY_APPLIED");
  }

  @Test
  void ofCallsThatAllFindTheNameFreeOneSucceeds() {
    cluster.run(0, "CREATE (:Shop)");

    List<CompletableFuture<String>> calls = List.of(take(), take(), take());

    assertThat(calls.stream().map(cluster::await))
        .containsExactlyInAnyOrder("ok", "ALREADY_APPLIED", "ALREADY_APPLIED");
    assertThat(cluster.run(0, KEPT)).isEqualTo("[1]");
  }

  @Test
  void aRepeatCompletesACallThatFailedAfterItsTake() {
    cluster.run(0, "CREATE (:Shop)");
    assertThat(cluster.await(run("once", TAKE + " RETURN 1 / (size(name) - 7)")))
        .isEqualTo("PARTLY_APPLIED");

    assertThat(cluster.await(run("another", TAKE))).isEqualTo("ARGUMENT");
    assertThat(cluster.await(take())).isEqualTo("ok");
    assertThat(cluster.await(take())).isEqualTo("ALREADY_APPLIED");
  }

  @Test
  void aSlowRepeatDoesNotTakeADroppedCheckpointAgain() {
    OpenTransaction first = takenButUncommitted();
    cluster
        .simulation
        .network()
        .setTap(
            (from, _, message) -> !(from.contains("proxy-1") && message instanceof HistoryRequest));
    CompletableFuture<String> repeat = slowRepeat();
    assertThat(first.commit()).isEqualTo("ok");
    cluster.run(0, DROP);

    assertThat(AuditLog.during(() -> end(repeat))).doesNotContain("took the checkpoint");
  }

  @Test
  void norDoesOneWhoseTakeArrivesAfterTheCommitKeepIt() {
    OpenTransaction first = takenButUncommitted();
    cluster.run(0, DROP);
    cluster
        .simulation
        .network()
        .setTap((_, _, message) ->
            !(message instanceof HistoryRequest request
                && request.command() instanceof HistoryCommand.Take));
    CompletableFuture<String> repeat = slowRepeat();
    assertThat(first.commit()).isEqualTo("ok");

    end(repeat);
  }

  private OpenTransaction takenButUncommitted() {
    cluster.run(0, "CREATE (:Shop)");
    OpenTransaction first =
        new OpenTransaction(
            cluster,
            0,
            Identity.ANONYMOUS,
            new TransactionOptions(false, 0, Map.of("idempotencyKey", "once")));
    assertThat(first.run(TAKE)).isEqualTo("[nightly]");
    return first;
  }

  private CompletableFuture<String> slowRepeat() {
    CompletableFuture<String> repeat = new KeyedCalls(cluster).start(1, "once", 0, TAKE);
    cluster.simulation.runFor(Duration.ofMillis(100));
    assertThat(repeat).isNotDone();
    return repeat;
  }

  private void end(CompletableFuture<String> repeat) {
    cluster.simulation.network().setTap((_, _, _) -> true);
    assertThat(cluster.await(repeat)).isEqualTo("ALREADY_APPLIED");
    assertThat(cluster.run(0, KEPT)).isEqualTo("[0]");
  }

  private CompletableFuture<String> take() {
    return run("once", TAKE);
  }

  private CompletableFuture<String> run(String key, String statement) {
    return cluster.start(
        0,
        new TransactionOptions(false, 0, Map.of("idempotencyKey", key)),
        transaction -> {
          try {
            CalmCluster.autoCommit(transaction, statement, Map.of());
            return "ok";
          } catch (KeystoneException e) {
            return e.code().name();
          }
        });
  }
}
