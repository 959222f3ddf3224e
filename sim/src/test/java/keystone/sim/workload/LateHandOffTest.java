package keystone.sim.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static keystone.sim.workload.CalmCluster.autoCommit;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import keystone.proxy.core.ProxyCore;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionLimits;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.runtime.Pacer;
import keystone.simkit.SimProcess;
import org.junit.jupiter.api.Test;

/** T7, on a proxy whose proxyLoop hears late from the thread that keeps the directory's session. */
final class LateHandOffTest {
  private static final TransactionLimits ONE_AT_A_TIME = new TransactionLimits(64 << 20, 0, 1);

  private final CalmCluster cluster = new CalmCluster(4);
  private final SimProcess home = cluster.simulation.newProcess("two-threads");
  private final OtherThread thread = new OtherThread();
  private final ProxyLoop proxyLoop =
      new ProxyCore(home, home, cluster.cluster.directoryAddresses(), null, ONE_AT_A_TIME)
          .newLoop(thread, home.newBatchingNetwork());

  @Test
  void aReadThatWaitedForAdmissionSeesOneVersion() {
    cluster.run(0, "CREATE CONSTRAINT FOR (n:A) REQUIRE n.id IS UNIQUE");
    cluster.run(0, "CREATE (:A {id: 1, v: 0}), (:B {v: 0})");
    cluster.await(start(transaction -> autoCommit(transaction, "MATCH (n) RETURN n.v", Map.of())));
    // It takes the loop's only place.
    CompletableFuture<Boolean> heard = new CompletableFuture<>();
    CompletableFuture<?> first =
        start(transaction ->
            transaction.runAndCommit(
                transaction.prepare("RETURN 1"), Map.of(), _ -> Fiber.await(heard)));
    cluster.simulation.runFor(Duration.ofMillis(20));

    thread.lagNanos = MILLISECONDS.toNanos(1000);
    String fetchThenScan = "MATCH (a:A {id: 1}) WITH a.v AS v LIMIT 1 MATCH (b:B) RETURN v, b.v";
    CompletableFuture<String> read =
        start(transaction -> autoCommit(transaction, fetchThenScan, Map.of()));
    cluster.simulation.runFor(Duration.ofMillis(20));
    cluster.run(0, "MATCH (a:A {id: 1}), (b:B) SET a.v = 1, b.v = 1");
    cluster.simulation.runFor(Duration.ofMillis(100));
    // Any later request makes the whole process hear of the write.
    cluster.await(
        Fiber.submit(
            home,
            () -> {
              thread.lagNanos = 0;
              proxyLoop.administer().catalog();
              return heard.complete(true);
            }));

    cluster.await(first);
    assertThat(cluster.await(read)).isIn("[0, 0]", "[1, 1]");
  }

  private <T> CompletableFuture<T> start(Function<Transaction, T> work) {
    return Fiber.submit(
        home,
        () -> {
          try (Transaction transaction = proxyLoop.begin(TransactionOptions.DEFAULT)) {
            return work.apply(transaction);
          }
        });
  }

  /** A second loop of the same process, which takes a while to get to what it is handed. */
  private final class OtherThread implements Loop {
    long lagNanos;

    @Override
    public void execute(Runnable task) {
      home.schedule(lagNanos, task);
    }

    @Override
    public long nowNanos() {
      return home.nowNanos();
    }

    @Override
    public Pacer pacer() {
      return home.pacer();
    }

    @Override
    public long epochMillis() {
      return home.epochMillis();
    }

    @Override
    public RandomGenerator random() {
      return home.random();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return home.schedule(delayNanos, task);
    }

    @Override
    public void atEndOfTurn(Runnable task) {
      home.atEndOfTurn(task);
    }
  }
}
