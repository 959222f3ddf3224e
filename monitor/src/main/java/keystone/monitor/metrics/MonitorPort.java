package keystone.monitor.metrics;

import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import keystone.monitor.http.HttpConnection;
import keystone.monitor.http.Reply;
import keystone.monitor.http.Site;
import keystone.runtime.Monitored;
import keystone.runtime.Readings;
import keystone.wire.Address;
import keystone.wire.netty.KnownHosts;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.Security;
import keystone.wire.netty.Sockets;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code /metrics}, {@code /health} and {@code /ready} on a thread of its own. It outlasts
 * the server on both sides, so that a long replay or hand-over is not mistaken for a hang.
 */
public final class MonitorPort implements Site, AutoCloseable {
  private static final long ANSWER_SECONDS = 5;
  private static final Set<String> PROBES = Set.of("/health", "/ready");
  private static final Reply HEALTHY = Reply.text(OK, "healthy");
  private static final Reply READY = Reply.text(OK, "ready");

  private final NettyLoop loop = new NettyLoop("monitor");
  private volatile @Nullable Monitored server;
  private volatile String phase = "it is starting";

  private MonitorPort() {}

  /**
   * Listens. Under TLS, a client with no certificate learns only the verdicts, since a supervisor's
   * probes have none.
   *
   * @param scrapers an authority whose certificates it takes in place of members', or null
   */
  public static MonitorPort open(Address address, @Nullable Path scrapers) {
    SslContext tls = scrapers == null && !Security.isOn() ? null : Security.askingFor(scrapers);
    MonitorPort port = new MonitorPort();
    Predicate<String> hosts = KnownHosts.of(address);
    try {
      Sockets.listen(
          address,
          Security.isOn(),
          List.of(port.loop),
          (channel, _) -> {
            if (tls != null) {
              channel.pipeline().addLast(tls.newHandler(channel.alloc()));
            }
            HttpConnection.serve(channel, port, hosts);
          });
    } catch (RuntimeException e) {
      port.close();
      throw e;
    }
    return port;
  }

  public void started(Monitored running) {
    server = running;
  }

  public void stopping() {
    phase = "it is stopping";
    server = null;
  }

  @Override
  public CompletableFuture<Reply> answer(Request request) {
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      return completedFuture(Reply.text(METHOD_NOT_ALLOWED, "Use GET"));
    }
    if (!request.anonymous()) {
      return answer(request.path());
    }
    if (!PROBES.contains(request.path())) {
      return completedFuture(Reply.text(FORBIDDEN, "Only /health and /ready need no certificate"));
    }
    return answer(request.path())
        .thenApply(full -> Reply.text(full.status(), full.status().reasonPhrase()));
  }

  private CompletableFuture<Reply> answer(String path) {
    return switch (path) {
      case "/metrics" ->
          inTime(
              readings()
                  .thenApplyAsync(
                      all -> new Reply(OK, Exposition.CONTENT_TYPE, Exposition.of(all)), loop),
              "its threads do not answer");
      case "/health" -> inTime(readings().thenCompose(_ -> health()), "its threads do not answer");
      case "/ready" -> inTime(readiness(), "it cannot reach the cluster");
      default -> completedFuture(Reply.text(NOT_FOUND, "Ask for /metrics, /health or /ready"));
    };
  }

  @Override
  public void close() {
    loop.close();
  }

  private CompletableFuture<Readings> readings() {
    Monitored running = server;
    return running == null ? completedFuture(new Readings()) : running.readings();
  }

  private CompletableFuture<Reply> health() {
    Monitored running = server;
    return running == null
        ? completedFuture(HEALTHY)
        : running
            .concern()
            .thenApply(
                found -> found.map(why -> Reply.text(OK, "running, with " + why)).orElse(HEALTHY));
  }

  private CompletableFuture<Reply> readiness() {
    Monitored running = server;
    return running == null
        ? completedFuture(unavailable(phase))
        : running.obstacle().thenApply(found -> found.map(MonitorPort::unavailable).orElse(READY));
  }

  private static CompletableFuture<Reply> inTime(CompletableFuture<Reply> reply, String otherwise) {
    return reply.completeOnTimeout(unavailable(otherwise), ANSWER_SECONDS, TimeUnit.SECONDS);
  }

  private static Reply unavailable(String reason) {
    return Reply.text(SERVICE_UNAVAILABLE, reason);
  }
}
