package keystone.monitor.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HttpConnectionTest {
  private final CompletableFuture<Reply> reply = new CompletableFuture<>();

  /** What is written stays in it until {@link #read} takes it. */
  private final EmbeddedChannel channel =
      new EmbeddedChannel() {
        @Override
        protected void doWrite(ChannelOutboundBuffer unsent) {}
      };

  @BeforeEach
  void ask() {
    channel.freezeTime();
    HttpConnection.serve(channel, _ -> reply, _ -> true);
    channel.writeInbound(Unpooled.copiedBuffer("GET / HTTP/1.1\r\n\r\n", US_ASCII));
  }

  @AfterEach
  void close() {
    channel.finishAndReleaseAll();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 89, 179})
  void aReplyIsCutOnlyOnceItsClientHasStoppedReading(int workSeconds) {
    read(workSeconds, 0);
    answer(1_000_000);
    read(400, 1_000);
    assertThat(channel.isOpen()).isTrue();
    read(180, 0);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void anIdleConnectionIsClosed() {
    answer(10);
    read(89, 10_000);
    assertThat(channel.isOpen()).isTrue();
    read(2, 0);
    assertThat(channel.isOpen()).isFalse();
  }

  private void answer(int sizeBytes) {
    reply.complete(new Reply(HttpResponseStatus.OK, "text/plain", new byte[sizeBytes]));
    channel.runPendingTasks();
  }

  private void read(int seconds, int bytesPerSecond) {
    for (int second = 0; second < seconds && channel.isOpen(); second++) {
      ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
      for (int left = bytesPerSecond; left > 0 && !unsent.isEmpty(); left--) {
        unsent.removeBytes(1);
      }
      channel.advanceTimeBy(1, SECONDS);
      channel.runPendingTasks();
    }
  }
}
