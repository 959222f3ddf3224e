package keystone.wire.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.wire.Address;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AcceptorTest {
  @AutoClose private final NettyLoop loop = new NettyLoop("acceptor");

  @Test
  void itPausesAfterAFailureAndThenAcceptsWithKeepAlive() throws Exception {
    CompletableFuture<Boolean> probed = new CompletableFuture<>();
    Channel server =
        Sockets.listen(
            Address.loopback(0),
            List.of(loop),
            (channel, _) ->
                probed.complete(channel.config().getOption(ChannelOption.SO_KEEPALIVE)));
    CompletableFuture<Boolean> goesOn =
        CompletableFuture.supplyAsync(
            () -> {
              server.pipeline().fireExceptionCaught(new IOException("Too many open files"));
              return server.config().isAutoRead();
            },
            loop);
    assertThat(goesOn.get(60, SECONDS)).isFalse();
    try (Socket client = new Socket()) {
      client.connect((InetSocketAddress) server.localAddress());
      assertThat(probed.get(60, SECONDS)).isTrue();
    }
  }
}
