package keystone.proxy.bolt;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.util.ReferenceCountUtil;
import java.util.function.BooleanSupplier;
import keystone.model.KeystoneException;
import keystone.proxy.admission.MemoryBudget;

/** Carries Bolt's stream of bytes in a WebSocket's binary frames, wherever those happen to end. */
final class WebSocketBytes extends ChannelDuplexHandler {
  /** More than one read takes from a socket. */
  private static final int MAX_STRANGERS_BYTES = 8 * Dechunker.MAX_STRANGERS_BYTES;

  /** For the frame that is arriving, which Netty holds until it is whole. */
  private final MemoryBudget.Account memory;

  private final BooleanSupplier isSignedIn;

  WebSocketBytes(MemoryBudget.Account memory, BooleanSupplier isSignedIn) {
    this.memory = memory;
    this.isSignedIn = isSignedIn;
  }

  /** Stands before the decoder of frames. If a frame cannot be held, the connection closes. */
  ChannelHandler meter() {
    return new SimpleChannelInboundHandler<ByteBuf>() {
      @Override
      protected void channelRead0(ChannelHandlerContext context, ByteBuf part) {
        try {
          memory.charge(part.readableBytes());
          if (memory.usedBytes() > MAX_STRANGERS_BYTES && !isSignedIn.getAsBoolean()) {
            throw Request.invalid("Sign in before sending a large message");
          }
        } catch (KeystoneException e) {
          context
              .channel()
              .writeAndFlush(
                  new CloseWebSocketFrame(WebSocketCloseStatus.MESSAGE_TOO_BIG, e.getMessage()));
          context.close();
          return;
        }
        context.fireChannelRead(part.retain());
      }
    };
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    memory.shrinkTo(0);
    switch (message) {
      case BinaryWebSocketFrame frame -> context.fireChannelRead(frame.content());
      case ContinuationWebSocketFrame frame -> context.fireChannelRead(frame.content());
      case PingWebSocketFrame ping when context.channel().isWritable() ->
          context.writeAndFlush(new PongWebSocketFrame(ping.content()));
      case PingWebSocketFrame _, PongWebSocketFrame _ -> ReferenceCountUtil.release(message);
      case CloseWebSocketFrame close -> end(context, close);
      default -> {
        ReferenceCountUtil.release(message);
        end(context, new CloseWebSocketFrame(WebSocketCloseStatus.INVALID_MESSAGE_TYPE));
      }
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    context.write(
        message instanceof ByteBuf bytes && bytes.isReadable()
            ? new BinaryWebSocketFrame(bytes)
            : message,
        promise);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    memory.shrinkTo(0);
  }

  private static void end(ChannelHandlerContext context, CloseWebSocketFrame last) {
    context.writeAndFlush(last);
    context.close();
  }
}
