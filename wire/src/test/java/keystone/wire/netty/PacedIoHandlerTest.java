package keystone.wire.netty;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The loop is Netty's own, since only that shows a hold which reads the wrong one of its clocks.
 * Times are hours, and are noted and not slept.
 */
@Timeout(60)
final class PacedIoHandlerTest {
  private final CompletableFuture<Long> sleptNanos = new CompletableFuture<>();
  private long holdNanos;

  @ParameterizedTest
  @CsvSource({"8, 4, 4", "4, 8, 4"})
  void aHoldLastsUntilItsEndOrTheNextTimer(int hold, int timer, int slept) throws Exception {
    EventLoopGroup loop =
        new MultiThreadIoEventLoopGroup(
            1,
            executor ->
                new PacedIoHandler(
                    Sockets.ioHandlers().newHandler(executor),
                    (_, _) -> holdNanos,
                    sleptNanos::complete,
                    new AtomicLong()));
    try {
      loop.execute(() -> {
        var _ = loop.schedule(() -> {}, timer, HOURS);
        holdNanos = HOURS.toNanos(hold);
      });

      assertThat(sleptNanos.get()).isBetween(HOURS.toNanos(slept - 1), HOURS.toNanos(slept));
    } finally {
      var _ = loop.shutdownGracefully(0, 0, HOURS);
    }
  }
}
