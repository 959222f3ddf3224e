package keystone.node.upkeep;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class JobSlotsTest {
  private final JobSlots slots = new JobSlots();

  @Test
  void afterAnOutageTheyComeBackOneASecondHoweverQuickTheJobsAre() {
    int usual = slots.count(false);
    for (int job = 0; job < usual; job++) {
      slots.storeFailed(0);
    }
    assertThat(slots.count(false)).isOne();
    assertThat(slots.count(true)).isOne();

    succeedBetween(60_000, 63_000);
    assertThat(slots.count(false)).isEqualTo(4);

    succeedBetween(63_000, 90_000);
    assertThat(slots.count(false)).isEqualTo(usual).isGreaterThan(slots.count(true));
  }

  private void succeedBetween(int fromMillis, int toMillis) {
    for (int millis = fromMillis; millis < toMillis; millis += 10) {
      slots.succeeded(MILLISECONDS.toNanos(millis));
    }
  }
}
