package keystone.monitor.api;

import io.netty.handler.codec.http.HttpHeaderNames;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.monitor.http.Reply;
import keystone.monitor.http.Site;
import keystone.proxy.access.Identity;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.admission.TeamAccount;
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
  private record Watch(Fiber fiber, CompletableFuture<Optional<KeystoneException>> result) {}

  private final String id = UUID.randomUUID().toString();
  private final Transactions all;
  private final Map<String, Object> terms;
  private final ProxyLoop proxyLoop;
  private final Identity owner;
  private final MemoryBudget.Account memory;
  private final Transaction transaction;
  private @Nullable Watch watch;
  private Loop.Timer expiry = () -> {};
  private int unendedRequests;
  private boolean busy;
  private boolean mayHaveCommitted;

  /** The header with which its owner last signed in. */
  private volatile String credential;

  OpenTransaction(
      Transactions all,
      Map<String, Object> terms,
      ProxyLoop proxyLoop,
      Identity owner,
      Site.Request first,
      Transaction transaction,
      MemoryBudget.Account memory) {
    this.all = all;
    this.terms = terms;
    this.proxyLoop = proxyLoop;
    this.owner = owner;
    this.credential = credentialOf(first);
    this.memory = memory;
    this.transaction = transaction;
  }

  /** Any thread may ask. */
  ProxyLoop proxyLoop() {
    return proxyLoop;
  }

  /** For one of its requests. Any thread may ask. */
  MemoryBudget.Account openMemory(TeamAccount team) {
    return memory.openBeside(team);
  }

  /** Takes a request, and who sent it. Any thread may ask. */
  boolean belongsTo(Identity identity, Site.Request request) {
    boolean owns = identity.continues(owner);
    if (owns) {
      credential = credentialOf(request);
    }
    return owns;
  }

  /**
   * A request of its owner was refused, perhaps before it was signed in or read. The rest must not
   * commit without that statement. Any thread may call it, before it sends the refusal.
   *
   * @param hasAllHeaders if not, the credential may be among the rest, and the id must stand for it
   */
  void refused(Site.Request request, boolean hasAllHeaders) {
    String given = credentialOf(request);
    if (given.equals(credential) || (given.isEmpty() && !hasAllHeaders)) {
      proxyLoop
          .loop()
          .execute(() -> {
            if (!mayHaveCommitted && all.find(id) != null) {
              expire();
            }
          });
    }
  }

  private static String credentialOf(Site.Request request) {
    return request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
  }

  /** It is not idle until its owner's request has arrived whole, and the reply has left. */
  void stayFor(Site.Request request) {
    Loop loop = proxyLoop.loop();
    unendedRequests++;
    expiry.cancel();
    request
        .ended()
        .thenRunAsync(
            () -> {
              if (--unendedRequests == 0 && all.find(id) != null) {
                expiry = loop.schedule(IDLE.toNanos(), this::expire);
              }
            },
            loop);
  }

  /** Runs the request's statement, if it has one. Any failure of that ends the transaction. */
  Reply serve(Exchange exchange, boolean commits) {
    requireNoCommit();
    if (busy) {
      expire();
      throw JsonReader.invalid("The transaction was serving another request, and is rolled back");
    }
    stayFor(exchange.request());
    busy = true;
    mayHaveCommitted = commits;
    boolean staysOpen = false;
    try {
      endWatch();
      exchange.requireTerms(terms);
      // Parameters are kept for a replay.
      memory.charge((memory.usedBytes() == 0 ? OWN_BYTES : 0) + exchange.valueBytes());
      Reply reply =
          commits
              ? exchange.runLast(transaction)
              : exchange.run(transaction, id, Instant.now().plus(IDLE));
      staysOpen = !commits;
      return reply;
    } catch (KeystoneException e) {
      mayHaveCommitted &= e.code() == ErrorCode.OUTCOME_UNKNOWN || e.code() == ErrorCode.INTERNAL;
      throw e;
    } finally {
      busy = false;
      if (staysOpen) {
        all.keep(id, this);
        watch();
      } else {
        forget();
        transaction.close();
      }
    }
  }

  Reply rollBack(Exchange exchange) {
    requireNoCommit();
    expire();
    return exchange.nothing();
  }

  private void requireNoCommit() {
    if (mayHaveCommitted) {
      throw new KeystoneException(
          ErrorCode.OUTCOME_UNKNOWN, "An earlier request is committing the transaction");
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
    watch = new Watch(Fiber.start(proxyLoop.loop(), waiting), result);
  }

  private void endWatch() {
    if (watch != null) {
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
    expiry.cancel();
    all.end(id, mayHaveCommitted);
    memory.shrinkTo(0);
  }
}
