package keystone.monitor.api;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.monitor.http.Reply;
import keystone.monitor.http.Site;
import keystone.monitor.http.Visitors;
import keystone.proxy.access.Identity;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.admission.TeamAccount;
import keystone.proxy.bolt.Extras;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.transaction.Transaction;
import keystone.runtime.Fiber;
import org.jspecify.annotations.Nullable;

/** Routes the requests of Neo4j's Query API. Each runs on a fiber of one of the proxy's loops. */
public final class QueryApi implements Site {
  private static final int MAX_REQUEST_BYTES = 32 << 20;
  private static final Pattern PATH =
      Pattern.compile("/db/(?<db>[^/]+)/query/v2(?<tx>/tx(/(?<id>[^/]+)(?<commit>/commit)?)?)?/?");

  private final Supplier<ProxyLoop> proxyLoops;
  private final MemoryBudget budget;
  private final Visitors visitors;
  private final Transactions open = new Transactions();

  public QueryApi(Supplier<ProxyLoop> proxyLoops, MemoryBudget budget, Visitors visitors) {
    this.proxyLoops = proxyLoops;
    this.budget = budget;
    this.visitors = visitors;
  }

  public static boolean serves(Request request) {
    return request.path().startsWith("/db/");
  }

  @Override
  public CompletableFuture<Allowance> allowanceFor(Request head) {
    ProxyLoop proxyLoop = proxyLoops.get();
    return Fiber.submit(
        proxyLoop.loop(),
        () -> {
          try {
            Identity identity = visitors.signIn(head, proxyLoop);
            OpenTransaction transaction = owned(head, identity);
            if (transaction != null) {
              transaction.proxyLoop().loop().execute(() -> transaction.stayFor(head));
            }
            return new BodyAllowance(head, openMemory(head, identity, proxyLoop));
          } catch (KeystoneException e) {
            return _ -> Optional.of(forOrigin(head, Exchange.failure(e)));
          }
        });
  }

  /** It counts with those of the request's body and transaction, which no retry would free. */
  private MemoryBudget.Account openMemory(Request request, Identity sender, ProxyLoop proxyLoop) {
    TeamAccount team = proxyLoop.teamOf(sender);
    if (request.allowance() instanceof BodyAllowance body) {
      return body.memory.openBeside(team);
    }
    OpenTransaction transaction = owned(request, sender);
    return transaction == null ? budget.open(team) : transaction.openMemory(team);
  }

  /** Counts a large body against its sender's team. */
  private final class BodyAllowance implements Allowance {
    private final Request head;
    private final MemoryBudget.Account memory;

    BodyAllowance(Request head, MemoryBudget.Account memory) {
      this.head = head;
      this.memory = memory;
      head.ended().thenRun(() -> memory.shrinkTo(0));
    }

    @Override
    public Optional<Reply> refusalOf(long bytes) {
      if (bytes > MAX_REQUEST_BYTES) {
        String why =
            "A request may take at most "
                + (MAX_REQUEST_BYTES >> 20)
                + " MiB; send smaller batches";
        return Optional.of(
            forOrigin(head, Exchange.refusal(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, why)));
      }
      try {
        memory.charge(2 * bytes - memory.usedBytes());
        return Optional.empty();
      } catch (KeystoneException e) {
        return Optional.of(forOrigin(head, Exchange.failure(e)));
      }
    }
  }

  @Override
  public CompletableFuture<Reply> answer(Request request) {
    Matcher path = PATH.matcher(request.path());
    Reply early =
        path.matches()
            ? byHeaders(request, path)
            : Exchange.refusal(HttpResponseStatus.NOT_FOUND, "Post to /db/neo4j/query/v2");
    if (early != null) {
      return CompletableFuture.completedFuture(forOrigin(request, early));
    }
    OpenTransaction named = named(request);
    ProxyLoop proxyLoop = named == null ? proxyLoops.get() : named.proxyLoop();
    return Fiber.submit(
        proxyLoop.loop(), () -> forOrigin(request, serve(request, path, proxyLoop)));
  }

  private @Nullable OpenTransaction named(Request request) {
    Matcher path = PATH.matcher(request.path());
    return path.lookingAt() ? open.find(path.group("id")) : null;
  }

  private @Nullable OpenTransaction owned(Request request, Identity sender) {
    OpenTransaction named = named(request);
    return named != null && named.belongsTo(sender, request) ? named : null;
  }

  /** The reply to a request that is not to be run. */
  private static @Nullable Reply byHeaders(Request request, Matcher path) {
    HttpMethod method = request.method();
    if (method.equals(HttpMethod.OPTIONS)) {
      return Reply.text(HttpResponseStatus.OK, "Use POST");
    }
    if (!method.equals(HttpMethod.POST)
        && !(method.equals(HttpMethod.DELETE)
            && path.group("id") != null
            && path.group("commit") == null)) {
      return Exchange.refusal(HttpResponseStatus.METHOD_NOT_ALLOWED, "Use POST");
    }
    // A browser sends these types to another origin only with its leave.
    if (request.body().length > 0 && !MediaTypes.isKnown(request.contentType())) {
      return Exchange.refusal(
          HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE, "A request must be " + MediaTypes.CHOICES);
    }
    return MediaTypes.accepted(request).isEmpty()
        ? Exchange.refusal(
            HttpResponseStatus.NOT_ACCEPTABLE, "A reply can be " + MediaTypes.CHOICES)
        : null;
  }

  private Reply serve(Request request, Matcher path, ProxyLoop proxyLoop) {
    try {
      Identity identity = visitors.signIn(request, proxyLoop);
      OpenTransaction transaction = owned(request, identity);
      Extras.database(Collections.singletonMap("db", path.group("db")));
      MemoryBudget.Account memory = openMemory(request, identity, proxyLoop);
      request.ended().thenRunAsync(() -> memory.shrinkTo(0), proxyLoop.loop());
      Exchange exchange = new Exchange(request, proxyLoop.loop(), memory);
      if (path.group("tx") == null) {
        try (Transaction alone = exchange.begin(proxyLoop, identity)) {
          return exchange.runAndCommit(alone);
        }
      }
      String id = path.group("id");
      boolean commits = path.group("commit") != null;
      if (id == null) {
        transaction =
            new OpenTransaction(
                open,
                exchange.terms(),
                proxyLoop,
                identity,
                request,
                exchange.begin(proxyLoop, identity),
                memory.openBeside(proxyLoop.teamOf(identity)));
      } else if (transaction == null || open.find(id) == null) {
        // It may also have ended while the request was being read.
        return open.missing(id, commits);
      }
      return request.method().equals(HttpMethod.DELETE)
          ? transaction.rollBack(exchange)
          : transaction.serve(exchange, commits);
    } catch (KeystoneException e) {
      proxyLoop.countError(e);
      if (e.code() == ErrorCode.OVERLOADED) {
        Fiber.sleep(proxyLoop.restAfterRefusalNanos());
      }
      return Exchange.failure(e);
    }
  }

  /** A refusal ends the transaction that its request was for. */
  @Override
  public void refused(Request head, boolean hasAllHeaders) {
    OpenTransaction named = named(head);
    if (named != null) {
      named.refused(head, hasAllHeaders);
    }
  }

  /** Gives a site that the operator has named leave to send requests, and to read their replies. */
  private Reply forOrigin(Request request, Reply reply) {
    String origin = request.headers().get(HttpHeaderNames.ORIGIN, "");
    return visitors.origins().allowed().contains(origin)
        ? reply.withHeaders(
            Map.of(
                "access-control-allow-origin", origin,
                "access-control-allow-methods", "POST, DELETE",
                "access-control-allow-headers", "authorization, content-type"))
        : reply;
  }
}
