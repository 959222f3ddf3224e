package keystone.proxy.bolt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Agrees on a version of Bolt, then gives its place to the connection's handler. */
final class Handshake extends ByteToMessageDecoder {
  private static final int MAGIC = 0x6060B017;
  private static final int PROPOSALS = 4;
  private static final int TIMEOUT_SECONDS = 30;
  private static final int HTTP_GET = 0x47455420;

  private final Function<BoltVersion, ChannelHandler> handlers;
  private final @Nullable Supplier<WebSocketUpgrade> upgrade;
  private @Nullable Future<?> timeout;

  /** Takes what answers an HTTP request, or null once inside a WebSocket. */
  Handshake(
      Function<BoltVersion, ChannelHandler> handlers,
      @Nullable Supplier<WebSocketUpgrade> upgrade) {
    this.upgrade = upgrade;
    this.handlers = handlers;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    timeout = context.executor().schedule(() -> context.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (in.readableBytes() < Integer.BYTES) {
      return;
    }
    int magic = in.getInt(in.readerIndex());
    if (magic == HTTP_GET && upgrade != null) {
      context
          .pipeline()
          .addLast(
              new HttpServerCodec(),
              new HttpObjectAggregator(0),
              upgrade.get(),
              new Handshake(handlers, null))
          .remove(this);
      return;
    }
    if (magic != MAGIC) {
      refuse(context, in, Unpooled.EMPTY_BUFFER);
      return;
    }
    if (in.readableBytes() < (1 + PROPOSALS) * Integer.BYTES) {
      return;
    }
    BoltVersion version = choose(in.skipBytes(Integer.BYTES).readSlice(PROPOSALS * Integer.BYTES));
    if (version == null) {
      refuse(context, in, Unpooled.copyInt(0));
      return;
    }
    context.writeAndFlush(Unpooled.copyInt(version.minor() << 8 | version.major()));
    context.pipeline().replace(this, "bolt", handlers.apply(version));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private static @Nullable BoltVersion choose(ByteBuf proposals) {
    while (proposals.isReadable()) {
      int range = proposals.skipBytes(1).readUnsignedByte();
      int minor = proposals.readUnsignedByte();
      BoltVersion version = BoltVersion.within(proposals.readUnsignedByte(), minor, range);
      if (version != null) {
        return version;
      }
    }
    return null;
  }

  private static void refuse(ChannelHandlerContext context, ByteBuf in, ByteBuf reply) {
    in.skipBytes(in.readableBytes());
    context.writeAndFlush(reply).addListener(ChannelFutureListener.CLOSE);
  }
}
