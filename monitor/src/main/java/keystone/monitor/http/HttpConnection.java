package keystone.monitor.http;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.INTERNAL_SERVER_ERROR;
import static io.netty.handler.codec.http.HttpResponseStatus.MISDIRECTED_REQUEST;
import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import javax.net.ssl.SSLPeerUnverifiedException;
import keystone.wire.netty.Sockets;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a {@link Site} on one connection, a request at a time. */
public final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final int IDLE_SECONDS = 90;

  /** Nothing from elsewhere, no frame around it, and no way to turn a string into markup. */
  private static final String CONTENT_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private static final Site MISDIRECTED =
      _ ->
          CompletableFuture.completedFuture(
              Reply.text(MISDIRECTED_REQUEST, "Reach this port by its IP address or its own name"));

  private final Site site;
  private final Predicate<String> hosts;
  private Site.@Nullable Request unanswered;
  private @Nullable IncomingBody body;
  private boolean keepAlive;
  private boolean working;
  private boolean sending;

  private HttpConnection(Site site, Predicate<String> hosts) {
    this.site = site;
    this.hosts = hosts;
  }

  /** Speaks HTTP on a new channel, to clients whose {@code Host} header passes the test. */
  public static void serve(Channel channel, Site site, Predicate<String> hosts) {
    Sockets.showProgress(channel);
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(),
            new HttpServerExpectContinueHandler(),
            new IdleStateHandler(true, 0, 0, IDLE_SECONDS, TimeUnit.SECONDS),
            new HttpConnection(site, hosts));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (unanswered != null
        && (message instanceof HttpRequest || message.decoderResult().isFailure())) {
      // Pipelined requests would pile up replies for a client that need not read them.
      context.close();
    } else if (message.decoderResult().isFailure()) {
      if (message instanceof HttpRequest head) {
        site.refused(requestOf(context, head), false);
      }
      String why =
          message.decoderResult().cause() instanceof TooLongHttpHeaderException
              ? "A request's headers may take at most 8 KiB"
              : "That is not an HTTP request";
      send(context, Reply.text(BAD_REQUEST, why), false);
    } else if (message instanceof HttpRequest head) {
      begin(context, head);
    } else if (message instanceof HttpContent part && body != null) {
      body.add(part);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (unanswered != null) {
      unanswered.abandoned().complete(null);
      requireNonNull(body).giveUp();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    // Netty fires the first event whether or not a reply is leaving, and the rest only if none is.
    if (event instanceof IdleStateEvent idle && !working && !(sending && idle.isFirst())) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
    context.close();
  }

  private static Site.Request requestOf(ChannelHandlerContext context, HttpRequest message) {
    return new Site.Request(
        context.channel().remoteAddress() instanceof InetSocketAddress far
            ? far.getHostString()
            : "",
        isAnonymous(context.pipeline().get(SslHandler.class)),
        message.method(),
        new QueryStringDecoder(message.uri()).rawPath(),
        message.headers(),
        new byte[0],
        null,
        new CompletableFuture<>(),
        new CompletableFuture<>());
  }

  private void begin(ChannelHandlerContext context, HttpRequest message) {
    Site asked = hosts.test(message.headers().get(HttpHeaderNames.HOST, "")) ? site : MISDIRECTED;
    Site.Request request = requestOf(context, message);
    keepAlive = false;
    unanswered = request;
    body =
        new IncomingBody(
            context,
            () -> asked.allowanceFor(request),
            (whole, allowance) -> {
              keepAlive = HttpUtil.isKeepAlive(message);
              working = true;
              return asked.answer(request.with(whole, allowance));
            });
    body.expect(HttpUtil.getContentLength(message, 0L))
        .exceptionally(HttpConnection::internalError)
        .thenAcceptAsync(
            reply -> {
              if (reply.status().codeClass() != HttpStatusClass.SUCCESS) {
                site.refused(request, true);
              }
              send(context, reply, keepAlive).addListener(_ -> request.ended().complete(null));
            },
            context.executor());
  }

  private void forget() {
    unanswered = null;
    body = null;
  }

  private static boolean isAnonymous(@Nullable SslHandler tls) {
    try {
      return tls != null && tls.engine().getSession().getPeerCertificates().length == 0;
    } catch (SSLPeerUnverifiedException _) {
      return true;
    }
  }

  private static Reply internalError(Throwable failure) {
    LOG.error("An HTTP request failed", failure);
    return Reply.text(INTERNAL_SERVER_ERROR, "Internal error; see the log");
  }

  private ChannelFuture send(ChannelHandlerContext context, Reply reply, boolean keepAlive) {
    working = false;
    sending = true;
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, reply.status(), reply.body());
    HttpUtil.setContentLength(response, reply.body().readableBytes());
    HttpUtil.setKeepAlive(response, keepAlive);
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, reply.contentType())
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_POLICY)
        .set("x-content-type-options", "nosniff")
        .set("cross-origin-resource-policy", "same-origin")
        .set("cross-origin-opener-policy", "same-origin");
    reply.headers().forEach(response.headers()::set);
    return context
        .writeAndFlush(response)
        .addListener(_ -> sending = false)
        .addListener(keepAlive ? _ -> forget() : ChannelFutureListener.CLOSE);
  }
}
