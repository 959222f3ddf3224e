package keystone.blob.service;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.EOFException;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection, on its event loop: takes a request in, and sends the reply out, each at
 * the pace that the injected faults allow. Like S3, it serves one request at a time.
 */
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /** An upload that is this far ahead of the link is read no further, so that others get a turn. */
  private static final long MAX_AHEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Operations operations;
  private final FaultInjector faults;
  private final Consumer<HttpRequest> guard;
  private @Nullable S3Request request;
  private @Nullable IncomingBody body;
  private @Nullable Reply refusal;
  private long linkDelayNanos;
  private boolean busy;

  /** The guard throws an {@link S3Error} to refuse a request. */
  Connection(Operations operations, FaultInjector faults, Consumer<HttpRequest> guard) {
    this.guard = guard;
    this.operations = operations;
    this.faults = faults;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message)
      throws IOException {
    if (message.decoderResult().isFailure() || busy) {
      context.close();
      return;
    }
    try {
      if (message instanceof HttpRequest head) {
        guard.accept(head);
        request = S3Request.parse(head);
        body = operations.admit(request);
      }
      if (message instanceof HttpContent slice && body != null) {
        linkDelayNanos = faults.reserveNanos(slice.content().readableBytes());
        body.append(slice.content());
        if (linkDelayNanos > MAX_AHEAD_NANOS) {
          context.channel().config().setAutoRead(false);
        }
      }
    } catch (IOException | RuntimeException e) {
      // The rest of the body is still read and dropped, so that the client gets to see the reply.
      refusal = Operations.failure(e);
      discardBody();
    }
    if (message instanceof LastHttpContent) {
      answer(context);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (linkDelayNanos > 0 || !context.channel().config().isAutoRead()) {
      context.channel().config().setAutoRead(false);
      after(context, linkDelayNanos, () -> context.channel().config().setAutoRead(true));
      linkDelayNanos = 0;
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws IOException {
    discardBody();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Dropping a connection", cause);
    context.close();
  }

  private void answer(ChannelHandlerContext context) {
    S3Request whole = request;
    IncomingBody received = body;
    Reply refused = refusal;
    boolean control = whole != null && whole.isControl();
    long delayNanos = control ? 0 : linkDelayNanos + faults.drawLatencyNanos();
    request = null;
    body = null;
    refusal = null;
    linkDelayNanos = 0;
    busy = true;
    if (refused != null) {
      after(context, delayNanos, () -> send(context, refused));
    } else if (whole != null && received != null) {
      operations
          .write(whole, received)
          .thenAcceptAsync(
              reply -> after(context, delayNanos, () -> send(context, reply)), context.executor());
    } else if (whole != null) {
      after(context, delayNanos, () -> send(context, operations.read(whole)));
    }
  }

  private void send(ChannelHandlerContext context, Reply reply) {
    Reply.FileRange range = reply.body();
    if (range == null) {
      busy = false;
      context.writeAndFlush(reply.head()).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    } else {
      context.write(reply.head());
      sendFrom(context, range, 0);
    }
  }

  private void sendFrom(ChannelHandlerContext context, Reply.FileRange range, long sentBytes) {
    int bytes = (int) Math.min(faults.sliceBytes(), range.length() - sentBytes);
    after(context, faults.reserveNanos(bytes), () -> sendSlice(context, range, sentBytes, bytes));
  }

  private void sendSlice(
      ChannelHandlerContext context, Reply.FileRange range, long sentBytes, int bytes) {
    ByteBuf slice = context.alloc().ioBuffer(bytes);
    try {
      while (slice.writerIndex() < bytes) {
        long position = range.offset() + sentBytes + slice.writerIndex();
        if (slice.writeBytes(range.file(), position, bytes - slice.writerIndex()) < 0) {
          throw new EOFException("an object shrank while it was being sent");
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot read an object", e);
      slice.release();
      closeFile(range);
      context.close();
      return;
    }
    if (sentBytes + bytes == range.length()) {
      closeFile(range);
      busy = false;
      context.writeAndFlush(new DefaultLastHttpContent(slice));
      return;
    }
    context
        .writeAndFlush(new DefaultHttpContent(slice))
        .addListener(written -> {
          if (written.isSuccess()) {
            context.executor().execute(() -> sendFrom(context, range, sentBytes + bytes));
          } else {
            closeFile(range);
          }
        });
  }

  private void discardBody() throws IOException {
    IncomingBody discarded = body;
    body = null;
    if (discarded != null) {
      discarded.close();
    }
  }

  private static void closeFile(Reply.FileRange range) {
    try {
      range.file().close();
    } catch (IOException e) {
      LOG.warn("Cannot close an object", e);
    }
  }

  private static void after(ChannelHandlerContext context, long delayNanos, Runnable task) {
    if (delayNanos <= 0) {
      task.run();
    } else {
      context.executor().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }
  }
}
