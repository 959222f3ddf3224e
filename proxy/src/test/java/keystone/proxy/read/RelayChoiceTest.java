package keystone.proxy.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RelayChoiceTest {
  private static final int WIDE = 30;

  private final RelayChoice choice = new RelayChoice(() -> 0, 0);
  private long nowNanos;

  @Test
  void cheapPacketsAStallAndAFewSlowNodesAreNoReasonToTryRelays() {
    assertThat(relayedPeriods(20, 9, 1, WIDE)).isZero();
    assertThat(relayedPeriods(2, 50, 1, WIDE)).isZero();
    assertThat(relayedPeriods(20, 50, 1, 4)).isZero();
  }

  @Test
  void relaysAreKeptWhileTheyAreQuicker() {
    assertThat(relayedPeriods(1000, 18, 12, WIDE)).isGreaterThan(960);
    assertThat(relayedPeriods(1000, 6, 12, WIDE)).isLessThanOrEqualTo(160);
  }

  @Test
  void relaysThatDoNotHelpAreTriedEverMoreSeldom() {
    assertThat(relayedPeriods(1000, 18, 40, WIDE)).isBetween(3, 40);
  }

  @Test
  void relaysAreLeftIfASurgeMerelyEasedAsTheyWereTried() {
    relayedPeriods(3, 200, 200, WIDE);

    assertThat(relayedPeriods(1000, 40, 42, WIDE)).isLessThan(50);
  }

  private int relayedPeriods(int periods, int directMillis, int relayedMillis, int nodesSpared) {
    int count = 0;
    for (int i = 0; i < periods; i++) {
      count += choice.isRelayed() ? 1 : 0;
      nowNanos += RelayChoice.PERIOD_NANOS;
      long delayNanos = MILLISECONDS.toNanos(choice.isRelayed() ? relayedMillis : directMillis);
      choice.report(delayNanos, nodesSpared, nowNanos);
    }
    return count;
  }
}
