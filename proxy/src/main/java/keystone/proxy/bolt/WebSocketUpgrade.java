package keystone.proxy.bolt;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import keystone.proxy.access.Origins;

/** Answers an HTTP request on the Bolt port, and gives its place to a {@link WebSocketBytes}. */
final class WebSocketUpgrade extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final WebSocketDecoderConfig FRAMES =
      WebSocketDecoderConfig.newBuilder()
          .maxFramePayloadLength(2 * Dechunker.MAX_MESSAGE_BYTES)
          .build();

  private final Origins origins;
  private final WebSocketBytes bytes;

  WebSocketUpgrade(Origins origins, WebSocketBytes bytes) {
    this.origins = origins;
    this.bytes = bytes;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (request.decoderResult().isFailure()
        || !request
            .headers()
            .containsValue(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)) {
      refuse(
          context,
          HttpResponseStatus.BAD_REQUEST,
          "This is Keystone's Bolt port. Use a Neo4j driver or `keystone shell`.");
    } else if (!origins.admit(request.headers())) {
      refuse(
          context,
          HttpResponseStatus.FORBIDDEN,
          "A page may connect only if the proxy's --allow-origin names its site.");
    } else {
      context
          .pipeline()
          .addBefore(context.pipeline().context(HttpServerCodec.class).name(), null, bytes.meter());
      new WebSocketServerHandshaker13("", null, FRAMES).handshake(context.channel(), request);
      context.pipeline().replace(this, null, bytes);
    }
  }

  private static void refuse(ChannelHandlerContext context, HttpResponseStatus status, String why) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, status, Unpooled.copiedBuffer(why + "\n", US_ASCII));
    HttpUtil.setKeepAlive(response, false);
    context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }
}
