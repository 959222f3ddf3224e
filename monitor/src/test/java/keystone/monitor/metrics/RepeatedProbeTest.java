package keystone.monitor.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import keystone.monitor.http.Reply;
import keystone.monitor.http.Site;
import keystone.runtime.Monitored;
import keystone.runtime.Readings;
import keystone.wire.Address;
import org.junit.jupiter.api.Test;

/** Supervisors ask the same page again and again. */
final class RepeatedProbeTest {
  @Test
  void everyAnswerHasItsBody() {
    try (MonitorPort port = MonitorPort.open(Address.loopback(0), null)) {
      port.started(new Sound());
      Reply first = ready(port);
      assertThat(first.body().toString(UTF_8)).isEqualTo("ready\n");

      ByteBuf sent = first.body();
      sent.skipBytes(sent.readableBytes()).release();

      assertThat(ready(port).body().toString(UTF_8)).isEqualTo("ready\n");
    }
  }

  private static Reply ready(MonitorPort port) {
    CompletableFuture<?> never = new CompletableFuture<>();
    return port.answer(
            new Site.Request(
                "",
                false,
                HttpMethod.GET,
                "/ready",
                EmptyHttpHeaders.INSTANCE,
                new byte[0],
                null,
                never,
                never))
        .join();
  }

  private static final class Sound implements Monitored {
    @Override
    public CompletableFuture<Optional<String>> obstacle() {
      return CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public CompletableFuture<Readings> readings() {
      return CompletableFuture.completedFuture(new Readings());
    }
  }
}
