package keystone.wire.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class NettyLoopTest {
  @Test
  void timeWithoutACoreIsNotCpuTime() throws Exception {
    Duration pause = Duration.ofMillis(300);
    try (NettyLoop loop = new NettyLoop("test")) {
      long startNanos = System.nanoTime();
      long beforeNanos = loop.cpuNanos();

      loop.eventLoop()
          .submit(() -> {
            Thread.sleep(pause);
            return pause;
          })
          .get();

      assertThat(loop.cpuNanos() - beforeNanos)
          .isPositive()
          .isLessThan(System.nanoTime() - startNanos - pause.toNanos() / 2);
    }
  }
}
