package keystone.wire.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Objects;
import keystone.runtime.SocketOwners;
import keystone.wire.Address;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A test has only one account, so it varies whether that one is trusted. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
final class AccountCheckTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int END = -1;

  @AutoClose private final NettyLoop loop = new NettyLoop("test");
  private final SocketOwners owners = Objects.requireNonNull(Security.owners());

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aListenerAnswersOnlyATrustedAccount(boolean trusted) throws IOException {
    Channel listener =
        Sockets.listen(
            Address.loopback(0),
            List.of(loop),
            (channel, _) -> channel.pipeline().addLast(check(trusted), new Greeter()));

    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    try (Socket client = new Socket(LOOPBACK, port)) {
      assertThat(client.getInputStream().read()).isEqualTo(trusted ? 7 : END);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDiallerSendsOnlyToATrustedAccountEvenBeforeItHasAccepted(boolean trusted)
      throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
      Channel channel = Sockets.newClient();
      channel.pipeline().addLast(check(trusted));
      loop.eventLoop().register(channel).syncUninterruptibly();
      ChannelPromise connected = channel.newPromise();
      ChannelPromise written = channel.newPromise();
      connected.addListener(
          _ -> channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {7}), written));
      channel.connect(server.getLocalSocketAddress(), connected);
      written.awaitUninterruptibly();

      try (Socket accepted = server.accept()) {
        assertThat(accepted.getInputStream().read()).isEqualTo(trusted ? 7 : END);
      }
    }
  }

  @Test
  void anEndThatHasBeenClosedIsNobodys() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
      InetSocketAddress listening = (InetSocketAddress) server.getLocalSocketAddress();
      InetSocketAddress end;
      try (Socket client = new Socket(LOOPBACK, server.getLocalPort())) {
        end = (InetSocketAddress) client.getLocalSocketAddress();
        assertThat(owners.ofEnd(end, listening)).hasValue(owners.ownAccount());
      }
      assertThat(owners.ofEnd(end, listening)).isEmpty();
    }
  }

  @Test
  void everyConnectionWithoutTlsIsChecked() {
    Channel channel = new EmbeddedChannel();
    Security.protect(channel);
    assertThat(channel.pipeline().get(AccountCheck.class)).isNotNull();
  }

  private AccountCheck check(boolean trusted) {
    return new AccountCheck(owners, account -> trusted && account == owners.ownAccount());
  }

  private static final class Greeter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {7}));
    }
  }
}
