package keystone.monitor.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.wire.Address;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.Sockets;
import org.junit.jupiter.api.Test;

/** A connection is judged by how much of its reply has left, so that must follow the reader. */
final class SlowReaderTest {
  private static final int STEP_BYTES = 64 << 10;

  /** What 8 kB/s reads before a connection counts as idle. */
  private static final long MOST_AHEAD_BYTES = 8_000 * 90;

  @Test
  void theKernelTakesLittleMoreThanTheClientHasRead() throws IOException {
    assumeTrue(Epoll.isAvailable());
    Reply reply = new Reply(HttpResponseStatus.OK, "text/plain", new byte[16 << 20]);
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    try (NettyLoop loop = new NettyLoop("http");
        Socket client = new Socket()) {
      Channel server =
          Sockets.listen(
              new Address("127.0.0.1", 0),
              List.of(loop),
              (channel, _) -> {
                HttpConnection.serve(
                    channel, _ -> CompletableFuture.completedFuture(reply), _ -> true);
                accepted.complete(channel);
              });
      client.setReceiveBufferSize(STEP_BYTES);
      client.connect(server.localAddress());
      client.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(US_ASCII));

      for (long read = STEP_BYTES; read < 8 << 20; read += STEP_BYTES) {
        client.getInputStream().skipNBytes(STEP_BYTES);
        long left =
            CompletableFuture.supplyAsync(
                    () -> accepted.join().unsafe().outboundBuffer().currentProgress(), loop)
                .join();
        assertThat(left - read).isBetween((long) -STEP_BYTES, MOST_AHEAD_BYTES);
      }
    }
  }
}
