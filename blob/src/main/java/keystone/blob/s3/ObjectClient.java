package keystone.blob.s3;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import keystone.blob.BlobException;
import keystone.blob.BlobException.Kind;
import keystone.blob.Retries;
import keystone.blob.lease.Markers;
import keystone.runtime.Loop;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.Security;
import keystone.wire.netty.Sockets;
import org.jspecify.annotations.Nullable;

/**
 * Requests to one S3 server, over kept-alive connections on one loop. Cold queries and flushes make
 * these by the thousand, and the SDK spends many times more CPU on each. A request is tried once;
 * its caller decides on retries and on how many are in flight.
 *
 * <p>A name may for a while lead to another store, and a connection would stay there. So each reads
 * the endpoint's {@link Landmark} before its first request that is no read, and before it reports
 * an object missing (B10).
 */
final class ObjectClient {
  /** A body leaves in these, and each that has left shows that the upload is moving. */
  private static final int SLICE_BYTES = 64 << 10;

  /** A throttled read of the landmark is repeated, so that it uses up no attempt of its call. */
  private static final int MAX_PROOF_REPEATS = 4;

  private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final NettyLoop loop;
  private final URI endpoint;
  private final int port;
  private final String host;
  private final String bucketPath;
  private final Signer signer;
  private final S3Dialect dialect;
  private final StoreAddresses addresses;
  private final S3Errors errors;
  private final Landmark landmark;
  private final ArrayDeque<Connection> idle = new ArrayDeque<>();
  private @Nullable SslContext tls;

  /** How far the store's clock is ahead of this one, once it has refused a request for that. */
  private long skewMillis;

  /** Makes a client for the URL that objects' names are appended to. */
  ObjectClient(
      URI endpoint,
      S3Settings settings,
      StoreAddresses addresses,
      S3Errors errors,
      Landmark landmark,
      NettyLoop loop) {
    this.landmark = landmark;
    this.dialect = settings.dialect();
    this.addresses = addresses;
    this.errors = errors;
    this.loop = loop;
    this.endpoint = endpoint;
    this.port = Route.portOf(endpoint);
    this.host = endpoint.getHost() + (port == Route.usualPortOf(endpoint) ? "" : ":" + port);
    this.bucketPath = endpoint.getRawPath();
    this.signer = new Signer(settings.region());
  }

  /** On the loop. The time begins afresh whenever some of the request's body has left. */
  void send(Call call, Keys keys, long timeoutMillis) {
    if (!call.result.isDone()) {
      Connection connection = idle.pollLast();
      (connection == null ? new Connection() : connection).send(call, keys, timeoutMillis);
    }
  }

  private HttpRequest request(Exchange exchange, Keys keys) {
    String path = bucketPath + Route.encode(exchange.name);
    HttpRequest request = exchange.request(path, dialect);
    signer.sign(request, host, keys, loop.epochMillis() + skewMillis);
    return request;
  }

  private SslContext tls() throws SSLException {
    if (tls == null) {
      tls = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS").build();
    }
    return tls;
  }

  private final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    private @Nullable Channel channel;
    private @Nullable InetSocketAddress address;
    private @Nullable Call current;

    /** The read of the landmark, while the current call waits for it. */
    private @Nullable Exchange proof;

    private int repeats;
    private boolean proven;
    private boolean doubted;
    private Loop.Timer timeout = () -> {};
    private Keys keys = new Keys("", "");
    private long timeoutMillis;
    private long movedAtNanos;
    private boolean reused;
    private boolean keepAlive;

    private void begin(Call call, Keys signing, long limitMillis) {
      keys = signing;
      current = call;
      repeats = 0;
      if (call instanceof SdkCall) {
        call.result.whenCompleteAsync((_, _) -> giveUp(call), loop);
      }
      timeoutMillis = limitMillis;
      movedAtNanos = loop.nowNanos();
      timeout = loop.schedule(TimeUnit.MILLISECONDS.toNanos(limitMillis), this::checkTime);
    }

    void send(Call call, Keys signing, long limitMillis) {
      begin(call, signing, limitMillis);
      proof = call.isRead() ? null : newProof();
      reused = channel != null;
      if (channel != null) {
        write(channel, call);
        return;
      }
      lookUp();
    }

    /** For a command, a store that is restarting is one that has yet to answer. */
    private void unreachable(Throwable cause) {
      if (current != null && addresses.isAwaited(endpoint) && !loop.eventLoop().isShuttingDown()) {
        loop.schedule(REDIAL_NANOS, this::lookUp);
      } else {
        fail(cause);
      }
    }

    private void lookUp() {
      // Looking a name up blocks.
      Thread.startVirtualThread(() -> {
        try {
          List<InetSocketAddress> found = addresses.lookUp(endpoint.getHost(), port);
          loop.execute(() -> connect(found.iterator()));
        } catch (UnknownHostException e) {
          loop.execute(() -> unreachable(e));
        }
      });
    }

    private void checkTime() {
      long leftNanos =
          movedAtNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis) - loop.nowNanos();
      if (leftNanos > 0) {
        timeout = loop.schedule(leftNanos, this::checkTime);
      } else {
        giveUp(current);
      }
    }

    private void giveUp(@Nullable Call call) {
      if (current != null && current.equals(call)) {
        fail(new BlobException(Kind.TIMED_OUT, endpoint + " did not answer in time"));
      }
    }

    private @Nullable Exchange newProof() {
      String name = landmark.name();
      return proven || name == null ? null : Exchange.get(name, 0, 1);
    }

    /** Writes the read of the landmark instead, if that is due. */
    private void write(Channel to, Call call) {
      Call next = proof == null ? call : proof;
      to.write(
          switch (next) {
            case Exchange exchange -> request(exchange, keys);
            case SdkCall signed -> signed.request();
          },
          to.voidPromise());
      ByteBuf body = Unpooled.wrappedBuffer(next.content());
      while (body.readableBytes() > SLICE_BYTES) {
        to.write(new DefaultHttpContent(body.readRetainedSlice(SLICE_BYTES)))
            .addListener(_ -> movedAtNanos = loop.nowNanos());
      }
      to.writeAndFlush(new DefaultLastHttpContent(body), to.voidPromise());
    }

    private void connect(Iterator<InetSocketAddress> untried) {
      if (current == null) {
        return;
      }
      try {
        dial(untried.next(), untried);
      } catch (SSLException | RuntimeException e) {
        fail(e);
      }
    }

    private void dial(InetSocketAddress to, Iterator<InetSocketAddress> others)
        throws SSLException {
      Channel opened = Sockets.newClient();
      channel = opened;
      address = to;
      Sockets.showProgress(opened);
      if (others.hasNext()) {
        // A silent address must leave the request time for another.
        opened.config().setConnectTimeoutMillis((int) Math.ceilDiv(timeoutMillis, 3));
      }
      if (endpoint.getScheme().equals(S3Settings.OWN_SCHEME)) {
        Security.protect(opened);
      } else if (endpoint.getScheme().equals("https")) {
        opened.pipeline().addLast(tls().newHandler(opened.alloc(), endpoint.getHost(), port));
      }
      HttpDecoderConfig decoding = new HttpDecoderConfig().setMaxChunkSize(1 << 20);
      opened.pipeline().addLast(new HttpClientCodec(decoding, false, false));
      loop.eventLoop().register(opened);
      opened
          .connect(to)
          .addListener(connected -> {
            if (!connected.isSuccess() && others.hasNext() && current != null) {
              addresses.failed(to);
              opened.close();
              connect(others);
            } else if (!connected.isSuccess()) {
              opened.close();
              unreachable(connected.cause());
            } else if (current != null) {
              opened.pipeline().addLast(this);
              write(opened, current);
            }
          });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      Call call = current;
      if (call == null || message.decoderResult().isFailure()) {
        fail(new IOException("its answer was cut short or malformed"));
        return;
      }
      Exchange asked = proof;
      Call answered = asked == null ? call : asked;
      if (message instanceof HttpResponse head) {
        if (!reused) {
          addresses.reached(endpoint);
        }
        answered.onHead(head);
        // A server that refuses a PUT may not have read its body.
        keepAlive =
            HttpUtil.isKeepAlive(head)
                && (answered.isSuccess() || !answered.content().hasRemaining());
      }
      if (message instanceof HttpContent bytes) {
        answered.onBytes(bytes.content());
      }
      if (message instanceof LastHttpContent) {
        movedAtNanos = loop.nowNanos();
        noteLandmark(answered);
        proof = asked == null && keepAlive && call.isRead() && call.isDenied() ? newProof() : null;
        if (asked != null) {
          weigh(asked, call, context.channel());
        } else if (proof != null) {
          write(context.channel(), call);
        } else {
          release(context.channel());
          end(call);
        }
      }
    }

    /** Goes on with a call, unless a landmark that is known to exist has not been given. */
    private void weigh(Exchange asked, Call call, Channel open) {
      end(asked);
      doubted = asked.isDenied();
      // The lease must learn of a marker that is really gone.
      boolean readsClaim =
          call instanceof Exchange read && read.isRead() && Markers.isMarkerOrVote(read.name);
      if (!proven && landmark.wasFound() && !readsClaim) {
        holdBack(asked, call, open);
      } else if (call.isRead()) {
        release(open);
        end(call);
      } else if (keepAlive) {
        write(open, call);
      } else {
        release(open);
        continueAtSameAddress(call);
      }
    }

    private void holdBack(Exchange asked, Call call, Channel open) {
      BlobException refusal = BlobException.of(asked.result.exceptionNow());
      if (asked.status == 404) {
        fail(
            new BlobException(
                Kind.UNAVAILABLE,
                "the server that answers for %s lacks %s, so it may be another store"
                    .formatted(endpoint, asked.name)));
      } else if (refusal.kind() == Kind.THROTTLED
          && keepAlive
          && !call.isRead()
          && repeats < MAX_PROOF_REPEATS) {
        proof = asked.again();
        loop.schedule(
            TimeUnit.MILLISECONDS.toNanos(Retries.pauseMillis(++repeats)),
            () -> {
              if (call.equals(current)) {
                write(open, call);
              }
            });
      } else {
        release(open);
        call.result.completeExceptionally(refusal);
      }
    }

    /** For a server that takes one request on each connection. */
    private void continueAtSameAddress(Call call) {
      Connection next = new Connection();
      next.begin(call, keys, timeoutMillis);
      InetSocketAddress same = Objects.requireNonNull(address);
      next.connect(List.of(same).iterator());
    }

    private void release(Channel open) {
      current = null;
      timeout.cancel();
      if (keepAlive && !doubted) {
        idle.addLast(this);
      } else {
        open.close();
      }
    }

    private void end(Call call) {
      call.onEnd(errors, storeMillis -> skewMillis = storeMillis - loop.epochMillis());
    }

    /** Any read of the landmark will do, and one that has been cut to nothing is there too. */
    private void noteLandmark(Call answered) {
      if (answered instanceof Exchange read
          && read.isRead()
          && (read.isSuccess() || read.status == 416)
          && (read.equals(proof) || read.name.equals(landmark.name()))) {
        proven = true;
        landmark.found(read.name);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fail(new IOException("it closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(cause);
    }

    private void fail(Throwable cause) {
      Call call = current;
      current = null;
      timeout.cancel();
      idle.remove(this);
      if (channel != null) {
        channel.close();
      }
      if (call == null) {
        return;
      }
      // A kept connection that has merely been closed says nothing of its address.
      if (address != null && call.isUnanswered() && (!reused || cause instanceof BlobException)) {
        addresses.failed(address);
      }
      if (cause instanceof BlobException) {
        call.result.completeExceptionally(cause);
      } else if (reused && call.isUnanswered() && !loop.eventLoop().isShuttingDown()) {
        // Servers close idle connections, and ours may not have heard yet.
        new Connection().send(call, keys, timeoutMillis);
      } else {
        call.result.completeExceptionally(
            new BlobException(Kind.UNAVAILABLE, "cannot reach " + endpoint + ": " + cause, cause));
      }
    }
  }
}
