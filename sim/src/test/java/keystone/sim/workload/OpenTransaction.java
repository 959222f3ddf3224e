package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import keystone.model.KeystoneException;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;

/** An explicit transaction that a test takes through its steps, with other work between them. */
final class OpenTransaction {
  private record Step(Function<Transaction, String> work, CompletableFuture<String> outcome) {}

  private final CalmCluster cluster;
  private final CompletableFuture<Step> first = new CompletableFuture<>();
  private CompletableFuture<Step> next = first;

  OpenTransaction(CalmCluster cluster, int proxy, Identity identity) {
    this(cluster, proxy, identity, TransactionOptions.DEFAULT);
  }

  OpenTransaction(CalmCluster cluster, int proxy, Identity identity, TransactionOptions options) {
    this.cluster = cluster;
    var _ = cluster.start(proxy, identity, options, this::serve);
  }

  /** One on proxy 1, in which these statements have succeeded. */
  static OpenTransaction after(CalmCluster cluster, String... statements) {
    OpenTransaction open = new OpenTransaction(cluster, 1, Identity.ANONYMOUS);
    for (String statement : statements) {
      assertThat(open.run(statement)).doesNotContainPattern("^[A-Z]");
    }
    return open;
  }

  /** Each step gives its rows or "ok", or else its failure's code and message. */
  String run(String statement) {
    return cluster.await(start(transaction -> CalmCluster.step(transaction, statement, Map.of())));
  }

  String commit() {
    return cluster.await(startCommit());
  }

  CompletableFuture<String> startCommit() {
    return start(transaction -> {
      transaction.commit();
      return "ok";
    });
  }

  CompletableFuture<String> start(Function<Transaction, String> work) {
    Step step = new Step(work, new CompletableFuture<>());
    CompletableFuture<Step> awaited = next;
    next = new CompletableFuture<>();
    cluster.simulation.schedule(0, () -> awaited.complete(step));
    return step.outcome();
  }

  private boolean serve(Transaction transaction) {
    for (CompletableFuture<Step> awaited = first; ; ) {
      Step step = Fiber.await(awaited);
      awaited = next;
      try {
        step.outcome().complete(step.work().apply(transaction));
      } catch (KeystoneException e) {
        return step.outcome().complete(e.code() + ": " + e.getMessage());
      }
    }
  }
}
