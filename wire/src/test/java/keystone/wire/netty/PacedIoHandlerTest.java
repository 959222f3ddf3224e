package keystone.wire.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import keystone.runtime.Pacer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A busy machine only makes this take longer: it waits for what a wrong loop would never do. */
@Timeout(60)
final class PacedIoHandlerTest {
  private static final int TIMERS = 4;

  private final NettyLoop loop = new NettyLoop("paced");
  private final CompletableFuture<Boolean> done = new CompletableFuture<>();

  @Test
  void timersWakeALoopSeveralTimesInOnePeriod() {
    try (loop) {
      loop.execute(() -> ring(0, 0));

      assertThat(done.join()).isTrue();
    }
  }

  private void ring(long lastEndNanos, int inPeriod) {
    Pacer pacer = loop.pacer();
    pacer.follow(Pacer.MAX_PERIOD_NANOS);
    long endNanos = pacer.turnAtOrAfter(loop.nowNanos());
    int count = pacer.periodNanos() > 0 && endNanos == lastEndNanos ? inPeriod + 1 : 0;
    if (count == TIMERS) {
      done.complete(true);
    } else {
      loop.schedule(MILLISECONDS.toNanos(1) / 5, () -> ring(endNanos, count));
    }
  }
}
