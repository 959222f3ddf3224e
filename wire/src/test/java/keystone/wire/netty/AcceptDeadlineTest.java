package keystone.wire.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.wire.Address;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AcceptDeadlineTest {
  private static final int LIMIT_SECONDS = 3;

  /** More than the socket's buffers hold, so that it needs the client's acknowledgements. */
  private static final int REPLY_BYTES = 32 << 20;

  @AutoClose private final NettyLoop loop = new NettyLoop("acceptor");
  private final Channel server =
      Sockets.listen(
          Address.loopback(0),
          false,
          Duration.ofSeconds(LIMIT_SECONDS),
          List.of(loop),
          (channel, _) -> channel.pipeline().addLast(new Replier()));

  @BeforeEach
  void requireThePermission() {
    Channel probe = Sockets.newClient();
    boolean allowed = AcceptDeadline.impose(probe, Duration.ofSeconds(1));
    probe.unsafe().closeForcibly();
    assumeTrue(allowed, "This system does not let this account attach a socket filter");
  }

  @Test
  void aConnectionIsResetWhileTheLoopStandsStillAndLaterOnesAreServed() throws IOException {
    CompletableFuture<Boolean> still = new CompletableFuture<>();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    loop.execute(() -> {
      still.complete(true);
      resumed.join();
    });
    still.join();
    long startNanos = System.nanoTime();
    try (Socket client = connect()) {
      client.getOutputStream().write(1);
      assertThatThrownBy(() -> client.getInputStream().read()).isInstanceOf(SocketException.class);
      assertThat(System.nanoTime() - startNanos).isGreaterThan(SECONDS.toNanos(LIMIT_SECONDS));
    } finally {
      resumed.complete(true);
    }
    try (Socket client = connect()) {
      exchange(client);
    }
  }

  @Test
  void aClientMayWaitBeforeItSpeaksAndBetweenRequests() throws IOException, InterruptedException {
    try (Socket client = connect()) {
      for (int i = 0; i < 2; i++) {
        SECONDS.sleep(LIMIT_SECONDS + 2);
        exchange(client);
      }
    }
  }

  private Socket connect() throws IOException {
    Socket client = new Socket();
    client.setSoTimeout(60_000);
    client.connect((InetSocketAddress) server.localAddress());
    return client;
  }

  private static void exchange(Socket client) throws IOException {
    client.getOutputStream().write(1);
    assertThat(client.getInputStream().readNBytes(REPLY_BYTES).length).isEqualTo(REPLY_BYTES);
  }

  private static final class Replier extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object request) {
      ReferenceCountUtil.release(request);
      context.writeAndFlush(context.alloc().buffer(REPLY_BYTES).writeZero(REPLY_BYTES));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
