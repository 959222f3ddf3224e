package keystone.proxy.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RelayChoiceTest {
  private static final int READS = 1000;
  private static final int WIDE = 30;

  private final RelayChoice choice = new RelayChoice(() -> 0, 0);
  private long nowNanos;

  @Test
  void cheapPacketsAStallAndAFewSlowNodesAreNoReasonForRelays() {
    report(20, READS, 4, WIDE);
    report(2, READS, 50, WIDE);
    report(20, READS, 50, 4);

    assertThat(choice.isRelayed()).isFalse();
  }

  @Test
  void relaysAreKeptWhileTheyAreQuickerAndTheLoadLasts() {
    report(3, READS, 9, WIDE);
    report(100, READS, 6, WIDE);
    assertThat(choice.isRelayed()).isTrue();

    report(3, READS / 2, 6, WIDE);
    assertThat(choice.isRelayed()).isFalse();
  }

  @Test
  void relaysThatDoNotHelpAreTriedEverMoreSeldom() {
    int relayedPeriods = 0;
    for (int period = 0; period < 1000; period++) {
      relayedPeriods += choice.isRelayed() ? 1 : 0;
      report(1, READS, choice.isRelayed() ? 20 : 9, WIDE);
    }

    assertThat(relayedPeriods).isBetween(3, 40);
  }

  private void report(int periods, int reads, int delayMillis, int nodesARelay) {
    for (int i = 0; i < periods; i++) {
      nowNanos += RelayChoice.PERIOD_NANOS;
      choice.report(reads, MILLISECONDS.toNanos(delayMillis), nodesARelay, nowNanos);
    }
  }
}
