package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import keystone.proxy.access.Identity;
import keystone.proxy.core.ProxyCore;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.transaction.TransactionLimits;
import keystone.proxy.waiting.Workers;
import keystone.runtime.Fiber;
import keystone.simkit.SimProcess;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A first sign-in comes while many wrong passwords wait for their hashes. */
final class DelayedSignInTest {
  private static final int WRONG_PASSWORDS = 8;
  private static final String HOST = "here";
  private static final Duration STEP = Duration.ofMillis(200);

  private final CalmCluster cluster = new CalmCluster(2);
  private final SimProcess proxy = cluster.simulation.newProcess("door");

  /** The test runs them itself, one at a time. */
  private final Queue<Runnable> hashes = new ArrayDeque<>();

  @Test
  void itDoesNotWaitForAnotherNamesPasswords() {
    assertThat(hashesUntilSignIn(_ -> "bo", HOST)).isLessThanOrEqualTo(2);
  }

  @Test
  void norForAnotherHostsWhateverNamesItTries() {
    assertThat(hashesUntilSignIn(i -> i % 2 == 0 ? "ana" : "user" + i, "elsewhere"))
        .isLessThanOrEqualTo(3);
  }

  /** Counts its own hash too. */
  private int hashesUntilSignIn(IntFunction<String> wrongName, String wrongHost) {
    cluster.run(0, "CALL keystone.setUser('ana', {password: 'ana-secret', role: 'admin'})");
    ProxyLoop proxyLoop = newLoop();
    List<CompletableFuture<Identity>> wrong =
        IntStream.range(0, WRONG_PASSWORDS)
            .mapToObj(i -> signIn(proxyLoop, wrongHost, wrongName.apply(i), "wrong-" + i))
            .toList();
    cluster.runUntil(() -> !hashes.isEmpty());
    cluster.simulation.runFor(STEP);

    CompletableFuture<Identity> right = signIn(proxyLoop, HOST, "ana", "ana-secret");
    cluster.simulation.runFor(STEP);
    int hashed = 0;
    for (; !right.isDone(); hashed++) {
      hashes.remove().run();
      cluster.simulation.runFor(STEP);
    }

    assertThat(right).isCompletedWithValue(cluster.identityOf("ana"));
    while (!hashes.isEmpty()) {
      hashes.remove().run();
    }
    cluster.simulation.runFor(STEP);
    assertThat(wrong).allMatch(CompletableFuture::isCompletedExceptionally);
    return hashed;
  }

  private ProxyLoop newLoop() {
    return new ProxyCore(
            proxy,
            proxy,
            cluster.cluster.directoryAddresses(),
            null,
            TransactionLimits.DEFAULT,
            Workers.INLINE,
            new Workers(hashes::add),
            true)
        .newLoop(proxy, proxy);
  }

  private CompletableFuture<Identity> signIn(
      ProxyLoop proxyLoop, String host, String name, String password) {
    Map<String, @Nullable Object> credentials =
        Map.of("scheme", "basic", "principal", name, "credentials", password);
    return Fiber.submit(proxy, () -> proxyLoop.signIn(credentials, host, () -> false));
  }
}
