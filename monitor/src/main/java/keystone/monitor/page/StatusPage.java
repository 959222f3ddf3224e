package keystone.monitor.page;

import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.monitor.api.QueryApi;
import keystone.monitor.http.HttpConnection;
import keystone.monitor.http.Reply;
import keystone.monitor.http.Site;
import keystone.monitor.http.Visitors;
import keystone.proxy.ProxyServer;
import keystone.proxy.ProxySettings;
import keystone.proxy.access.Identity;
import keystone.proxy.access.Origins;
import keystone.proxy.core.ProxyLoop;
import keystone.runtime.Fiber;
import keystone.wire.Address;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.Sockets;

/**
 * A proxy's status page, and on the same port its {@link QueryApi}. Its own thread speaks HTTP and
 * surveys the cluster. Sign-ins and queries run on the proxy's loops, as Bolt's do, and so under
 * the same rights, shares and limits.
 */
public final class StatusPage implements Site {
  private final NettyLoop loop = new NettyLoop("page");
  private final List<ProxyLoop> proxyLoops;
  private final Visitors visitors;
  private final Overviews overviews;
  private final QueryApi api;
  private int nextProxyLoop;

  private StatusPage(ProxyServer proxy, ProxySettings settings, Visitors visitors) {
    this.proxyLoops = proxy.proxyLoops();
    this.visitors = visitors;
    this.api = new QueryApi(this::nextProxyLoop, proxy.memory(), visitors);
    this.overviews = new Overviews(proxy, new Surveyor(loop, settings.directory()));
  }

  /** Listens under the rules of the Bolt port, and with its certificate, until the process ends. */
  public static void open(Address address, ProxyServer proxy, ProxySettings settings) {
    SslContext tls = proxy.clientTls();
    Origins origins = settings.originsAt(address);
    Visitors visitors = new Visitors(origins, !address.isLoopback());
    StatusPage page = new StatusPage(proxy, settings, visitors);
    try {
      Sockets.listen(
          address,
          tls != null,
          List.of(page.loop),
          (channel, _) -> {
            if (tls != null) {
              channel.pipeline().addLast(tls.newHandler(channel.alloc()));
            }
            HttpConnection.serve(channel, page, origins::isOwnHost);
          });
    } catch (RuntimeException e) {
      page.loop.close();
      throw e;
    }
  }

  @Override
  public CompletableFuture<Allowance> allowanceFor(Request head) {
    return QueryApi.serves(head) ? api.allowanceFor(head) : Site.super.allowanceFor(head);
  }

  @Override
  public void refused(Request head, boolean hasAllHeaders) {
    api.refused(head, hasAllHeaders);
  }

  @Override
  public CompletableFuture<Reply> answer(Request request) {
    if (QueryApi.serves(request)) {
      return api.answer(request);
    }
    if (request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD)) {
      return completedFuture(Assets.get(request.path()));
    }
    if (!request.method().equals(HttpMethod.POST)) {
      return completedFuture(Reply.text(METHOD_NOT_ALLOWED, "Use GET or POST"));
    }
    return switch (request.path()) {
      case "/status" -> signedIn(request, overviews::gather);
      case "/query" ->
          signedIn(request, (proxyLoop, identity) -> QueryBox.run(proxyLoop, identity, request));
      default -> completedFuture(Reply.text(NOT_FOUND, "Post to /status or /query"));
    };
  }

  private CompletableFuture<Reply> signedIn(
      Request request, BiFunction<ProxyLoop, Identity, Object> onFiber) {
    ProxyLoop proxyLoop = nextProxyLoop();
    return Fiber.submit(
            proxyLoop.loop(),
            () -> {
              // A browser sends JSON to another origin only with its leave, which is never given
              // here.
              if (!request.contentType().equals(Json.TYPE)) {
                throw new KeystoneException(ErrorCode.FORBIDDEN, "A request must be " + Json.TYPE);
              }
              return onFiber.apply(proxyLoop, visitors.signIn(request, proxyLoop));
            })
        .thenApplyAsync(Json::reply, loop)
        .exceptionallyAsync(StatusPage::refusal, loop);
  }

  private ProxyLoop nextProxyLoop() {
    nextProxyLoop = (nextProxyLoop + 1) % proxyLoops.size();
    return proxyLoops.get(nextProxyLoop);
  }

  private static Reply refusal(Throwable failure) {
    if (failure.getCause() instanceof KeystoneException known) {
      return Json.failure(known);
    }
    throw new CompletionException(failure.getCause());
  }
}
