package keystone.monitor.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.monitor.http.Reply;
import keystone.monitor.http.Site;
import keystone.proxy.access.Identity;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.core.ProxyCore;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.transaction.TransactionLimits;
import keystone.runtime.Fiber;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OpenTransactionTest {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Simulation simulation = new Simulation(1);
  private final SimProcess loop = simulation.newProcess("proxy");
  private final ProxyLoop proxy =
      new ProxyCore(
              loop, loop, List.of(new Address("directory", 1)), null, TransactionLimits.DEFAULT)
          .newLoop(loop, loop);
  private final MemoryBudget budget = new MemoryBudget(16 << 20);
  private final Site.Request request = newRequest();

  @Test
  void aRequestThatOverlapsACommitIsNotToldOfARollback() {
    OpenTransaction open = simulation.await(Fiber.submit(loop, this::begin), PATIENCE);

    CompletableFuture<Reply> commit = Fiber.submit(loop, () -> open.serve(exchange(), true));
    CompletableFuture<Reply> repeat = Fiber.submit(loop, () -> open.serve(exchange(), true));
    CompletableFuture<Reply> rollback = Fiber.submit(loop, () -> open.rollBack(exchange()));

    for (CompletableFuture<Reply> late : List.of(repeat, rollback)) {
      assertThatThrownBy(() -> simulation.await(late, PATIENCE))
          .hasMessageContaining("is committing");
    }
    assertThat(simulation.await(commit, PATIENCE).status()).isEqualTo(HttpResponseStatus.ACCEPTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {59, 61})
  void theIdleMinuteBeginsOnceTheReplyHasLeft(int idleSeconds) {
    OpenTransaction open = simulation.await(Fiber.submit(loop, this::begin), PATIENCE);
    simulation.runFor(Duration.ofMinutes(2));
    request.ended().complete(null);
    simulation.runFor(Duration.ofSeconds(idleSeconds));

    assertThat(commits(open)).isEqualTo(idleSeconds < 60);
  }

  @ParameterizedTest
  @ValueSource(ints = {59, 61})
  void itIsNotIdleWhileARequestArrives(int idleSeconds) {
    OpenTransaction open = simulation.await(Fiber.submit(loop, this::begin), PATIENCE);
    Site.Request next = newRequest();
    loop.execute(() -> open.stayFor(next));
    request.ended().complete(null);
    simulation.runFor(Duration.ofMinutes(2));
    next.ended().complete(null);
    simulation.runFor(Duration.ofSeconds(idleSeconds));

    assertThat(commits(open)).isEqualTo(idleSeconds < 60);
  }

  private boolean commits(OpenTransaction open) {
    CompletableFuture<Reply> commit = Fiber.submit(loop, () -> open.serve(exchange(), true));
    return simulation.await(commit.handle((_, failure) -> failure == null), PATIENCE);
  }

  private static Site.Request newRequest() {
    return new Site.Request(
        "",
        false,
        HttpMethod.POST,
        "",
        EmptyHttpHeaders.INSTANCE,
        new byte[0],
        null,
        new CompletableFuture<>(),
        new CompletableFuture<>());
  }

  private OpenTransaction begin() {
    Exchange first = exchange();
    OpenTransaction open =
        new OpenTransaction(
            new Transactions(),
            first.terms(),
            proxy,
            Identity.ANONYMOUS,
            request,
            first.begin(proxy, Identity.ANONYMOUS),
            budget.open());
    open.serve(first, false);
    return open;
  }

  private Exchange exchange() {
    return new Exchange(request, loop, budget.open());
  }
}
