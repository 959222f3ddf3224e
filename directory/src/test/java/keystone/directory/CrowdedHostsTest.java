package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

/** The members read counters of their hosts' steal, and a follower needs far less time (T14). */
final class CrowdedHostsTest {
  private static final double LEADERS_CORES = 1.0;
  private static final double FOLLOWERS_CORES = 0.15;
  private static final int SAMPLE_MILLIS = 500;
  private static final int TICKS_A_SAMPLE = 50;

  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
  private final double[] workedTicks = {1, 1, 1};
  private final double[] stolenTicks = new double[3];

  @Test
  void theLeadStaysIfAllHostsAreEquallyCrowded() {
    assertThat(electionsIn(120, _ -> 0.4)).isZero();
  }

  @Test
  void itLeavesAHostThatIsWorseThanTheOthersOnce() {
    int first = cluster.group.leader();

    assertThat(electionsIn(120, position -> position == first ? 0.5 : 0.15)).isOne();
  }

  /** Each host withholds its share of the time that its machine needs. */
  private int electionsIn(int seconds, IntToDoubleFunction shares) {
    int elections = 0;
    for (int sample = 0; sample < seconds * 1_000 / SAMPLE_MILLIS; sample++) {
      int leader = cluster.group.leader();
      for (int position = 0; position < 3; position++) {
        double worked = TICKS_A_SAMPLE * (position == leader ? LEADERS_CORES : FOLLOWERS_CORES);
        double share = shares.applyAsDouble(position);
        workedTicks[position] += worked;
        stolenTicks[position] += worked * share / (1 - share);
        cluster
            .stolenTimes
            .computeIfAbsent(position, _ -> new StolenTime())
            .note(
                "cpu  %d 0 0 0 0 0 0 %d"
                    .formatted((long) workedTicks[position], (long) stolenTicks[position]));
      }
      cluster.runMillis(SAMPLE_MILLIS);
      elections += cluster.group.leader() == leader ? 0 : 1;
    }
    return elections;
  }
}
