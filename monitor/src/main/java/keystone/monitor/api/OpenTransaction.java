package keystone.monitor.api;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.monitor.http.Reply;
import keystone.proxy.access.Identity;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.transaction.Transaction;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** A transaction that spans requests. Only its own loop uses it. */
final class OpenTransaction {
  /** Neo4j's time, which clients of this API expect. */
  private static final Duration IDLE = Duration.ofMinutes(1);

  /** No socket bounds how many of these a client opens, so memory must. */
  private static final long OWN_BYTES = 64 << 10;

  /**
   * What waits between two requests. Its result is the failure that ended the transaction
   * meanwhile.
   */
  private record Watch(
      Fiber fiber, Loop.Timer expiry, CompletableFuture<Optional<KeystoneException>> result) {}

  private final String id = UUID.randomUUID().toString();
  private final Map<String, OpenTransaction> all;
  private final ProxyLoop proxyLoop;
  private final Identity owner;
  private final MemoryBudget.Account memory;
  private final Transaction transaction;
  private @Nullable Watch watch;
  private boolean busy;

  OpenTransaction(
      Map<String, OpenTransaction> all,
      ProxyLoop proxyLoop,
      Identity owner,
      Transaction transaction,
      MemoryBudget.Account memory) {
    this.all = all;
    this.proxyLoop = proxyLoop;
    this.owner = owner;
    this.memory = memory;
    this.transaction = transaction;
  }

  /** Any thread may ask. */
  ProxyLoop proxyLoop() {
    return proxyLoop;
  }

  boolean belongsTo(Identity identity) {
    return identity.continues(owner);
  }

  /** Runs the request's statement, if it has one. Any failure of that ends the transaction. */
  Reply serve(Exchange exchange, boolean commits) {
    requireIdle();
    busy = true;
    boolean staysOpen = false;
    try {
      endWatch();
      // Parameters are kept for a replay.
      memory.charge((memory.usedBytes() == 0 ? OWN_BYTES : 0) + exchange.valueBytes());
      Reply reply =
          commits
              ? exchange.runLast(transaction)
              : exchange.run(transaction, id, Instant.now().plus(IDLE));
      staysOpen = !commits;
      return reply;
    } finally {
      busy = false;
      if (staysOpen) {
        all.put(id, this);
        watch();
      } else {
        forget();
        transaction.close();
      }
    }
  }

  Reply rollBack(Exchange exchange) {
    requireIdle();
    requireNonNull(watch).expiry.cancel();
    expire();
    return exchange.nothing();
  }

  private void requireIdle() {
    if (busy) {
      throw new KeystoneException(
          ErrorCode.INVALID_REQUEST, "The transaction is serving another request");
    }
  }

  /** A transaction that is terminated between requests lets go of what it holds at once. */
  private void watch() {
    CompletableFuture<Optional<KeystoneException>> result = new CompletableFuture<>();
    Runnable waiting =
        () -> {
          try {
            transaction.awaitClient(() -> busy);
            result.complete(Optional.empty());
          } catch (KeystoneException e) {
            transaction.close();
            result.complete(Optional.of(e));
          }
        };
    Loop loop = proxyLoop.loop();
    watch =
        new Watch(Fiber.start(loop, waiting), loop.schedule(IDLE.toNanos(), this::expire), result);
  }

  private void endWatch() {
    if (watch != null) {
      watch.expiry.cancel();
      watch.fiber.unpark();
      Fiber.await(watch.result)
          .ifPresent(failure -> {
            throw failure;
          });
    }
  }

  private void expire() {
    forget();
    transaction.terminate(
        new KeystoneException(ErrorCode.TERMINATED, "The client ended the transaction"));
  }

  private void forget() {
    all.remove(id);
    memory.shrinkTo(0);
  }
}
