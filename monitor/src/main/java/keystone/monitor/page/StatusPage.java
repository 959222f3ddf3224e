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
import java.util.function.Predicate;
import keystone.model.KeystoneException;
import keystone.monitor.http.HttpConnection;
import keystone.monitor.http.Reply;
import keystone.monitor.http.Site;
import keystone.proxy.ProxyServer;
import keystone.proxy.ProxySettings;
import keystone.proxy.access.Identity;
import keystone.proxy.core.ProxyLoop;
import keystone.runtime.Fiber;
import keystone.wire.Address;
import keystone.wire.netty.KnownHosts;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.Sockets;

/**
 * A proxy's status page. Its own thread speaks HTTP and surveys the cluster. Sign-ins and queries
 * run on the proxy's loops, as Bolt's do, and so under the same rights, shares and limits.
 */
public final class StatusPage implements Site {
  private final NettyLoop loop = new NettyLoop("page");
  private final List<ProxyLoop> proxyLoops;
  private final Visitors visitors;
  private final Overviews overviews;
  private int nextProxyLoop;

  private StatusPage(ProxyServer proxy, ProxySettings settings, Visitors visitors) {
    this.proxyLoops = proxy.proxyLoops();
    this.visitors = visitors;
    this.overviews = new Overviews(proxy, new Surveyor(loop, settings.directory()));
  }

  /** Listens under the rules of the Bolt port, and with its certificate, until the process ends. */
  public static void open(Address address, ProxyServer proxy, ProxySettings settings) {
    SslContext tls = proxy.clientTls();
    Visitors visitors = new Visitors(tls == null ? "http" : "https", !address.isLoopback());
    Predicate<String> hosts =
        tls == null ? new KnownHosts(List.of(address, settings.advertised())) : _ -> true;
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
            HttpConnection.serve(channel, page, hosts);
          });
    } catch (RuntimeException e) {
      page.loop.close();
      throw e;
    }
  }

  @Override
  public CompletableFuture<Reply> answer(Request request) {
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
    nextProxyLoop = (nextProxyLoop + 1) % proxyLoops.size();
    ProxyLoop proxyLoop = proxyLoops.get(nextProxyLoop);
    return Fiber.submit(
            proxyLoop.loop(),
            () -> {
              visitors.requireOwnPage(request.headers());
              return onFiber.apply(
                  proxyLoop,
                  visitors.signIn(
                      request.headers(),
                      given ->
                          proxyLoop.signIn(
                              given, request.clientHost(), request.abandoned()::isDone)));
            })
        .thenApplyAsync(Json::reply, loop)
        .exceptionallyAsync(StatusPage::refusal, loop);
  }

  private static Reply refusal(Throwable failure) {
    if (failure.getCause() instanceof KeystoneException known) {
      return Json.failure(known);
    }
    throw new CompletionException(failure.getCause());
  }
}
