package keystone.proxy.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class OverloadWaitsTest {
  private final OverloadWaits waits = new OverloadWaits();
  private long nowNanos;

  @Test
  void aFewMayAllWait() {
    assertThat(waitersAmong(200, 50)).isEqualTo(200);
  }

  @Test
  void inAnOverloadNoneWaitsUntilItIsOver() {
    waitersAmong(100, 10);

    assertThat(waitersAmong(1000, 10)).isZero();
    assertThat(waitersAmong(5, 700)).isEqualTo(5);
  }

  private int waitersAmong(int reads, int gapMillis) {
    int waiters = 0;
    for (int read = 0; read < reads; read++) {
      nowNanos += MILLISECONDS.toNanos(gapMillis);
      waiters += waits.admit(nowNanos) ? 1 : 0;
    }
    return waiters;
  }
}
