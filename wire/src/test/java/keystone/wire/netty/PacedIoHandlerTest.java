package keystone.wire.netty;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import keystone.runtime.Pacer;
import keystone.runtime.Stalls;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The loop is Netty's own, since only that shows a hold which reads the wrong one of its clocks.
 */
@Timeout(60)
final class PacedIoHandlerTest {
  private final CompletableFuture<Long> sleptNanos = new CompletableFuture<>();
  private long holdNanos;

  /** Times are hours, and are noted and not slept. */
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
                    new AtomicLong(),
                    new Stalls("test")));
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

  /**
   * A thread that waits for its sockets counts as runnable, so only a hold parks it. A busy machine
   * only makes this take longer.
   */
  @Test
  void aNettyLoopSleepsAsItsPacerSays() throws InterruptedException {
    try (NettyLoop loop = new NettyLoop("paced")) {
      Thread thread = CompletableFuture.supplyAsync(Thread::currentThread, loop).join();
      loop.execute(() -> keepFollowing(loop));
      while (thread.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }

      assertThat(loop.busyNanos()).isPositive();
    }
  }

  private static void keepFollowing(NettyLoop loop) {
    loop.pacer().follow(Pacer.MAX_PERIOD_NANOS);
    loop.schedule(Pacer.MAX_PERIOD_NANOS / 2, () -> keepFollowing(loop));
  }
}
