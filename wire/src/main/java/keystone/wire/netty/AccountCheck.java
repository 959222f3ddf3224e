package keystone.wire.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import keystone.runtime.SocketOwners;
import org.jspecify.annotations.Nullable;

/**
 * Closes a connection on loopback, before a byte passes either way, unless its other end belongs to
 * a trusted account. It then leaves the pipeline.
 */
final class AccountCheck extends ChannelDuplexHandler {
  private final SocketOwners owners;
  private final IntPredicate trusted;
  private @Nullable IOException refusal;
  private boolean decided;

  /** The other end is another account's. */
  static final class Stranger extends IOException {
    private static final long serialVersionUID = 1;

    Stranger(int account) {
      super(
          "its process belongs to another account (user id %d). Use one account, or --tls, or --insecure"
              .formatted(account));
    }
  }

  AccountCheck(SocketOwners owners, IntPredicate trusted) {
    this.owners = owners;
    this.trusted = trusted;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    IOException refused = judge(context.channel());
    if (refused == null) {
      context.fireChannelActive();
      context.pipeline().remove(this);
    } else {
      context.fireExceptionCaught(refused);
      context.close();
    }
  }

  /** A dialler may write as soon as it is connected, which is before the channel is active. */
  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    IOException refused = context.channel().isActive() ? judge(context.channel()) : null;
    if (refused == null) {
      context.write(message, promise);
    } else {
      ReferenceCountUtil.release(message);
      promise.tryFailure(refused);
    }
  }

  private @Nullable IOException judge(Channel channel) {
    if (!decided) {
      decided = true;
      refusal = refusalOf(channel);
    }
    return refusal;
  }

  private @Nullable IOException refusalOf(Channel channel) {
    if (!(channel.remoteAddress() instanceof InetSocketAddress far
        && channel.localAddress() instanceof InetSocketAddress own)) {
      return new IOException("the connection has closed");
    }
    if (!far.getAddress().isLoopbackAddress() && !own.getAddress().isLoopbackAddress()) {
      return null;
    }
    OptionalInt account = owners.ofEnd(far, own);
    if (account.isEmpty() && channel.parent() == null) {
      account = owners.ofListener(far);
    }
    if (account.isEmpty()) {
      return new IOException("no process holds the other end of the connection");
    }
    return trusted.test(account.getAsInt()) ? null : new Stranger(account.getAsInt());
  }
}
