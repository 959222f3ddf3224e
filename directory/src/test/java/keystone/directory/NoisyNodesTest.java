package keystone.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongUnaryOperator;
import keystone.directory.client.NodeAgent;
import keystone.wire.directory.Slowness;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every node has had lapses of 0.7 s, each a run of short stalls, as on crowded hosts. */
final class NoisyNodesTest {
  private static final int NODES = 24;
  private static final int GAP_MILLIS = 25;
  private static final int LAPSE_MILLIS = 700;

  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(NODES, NODES);

  @BeforeEach
  void learnWhatIsUsual() {
    cluster.runMillis(120_000);
    for (int turn = 0; turn < 2 * NODES; turn++) {
      millisUntilBenched(2 + turn % (NODES - 2), LAPSE_MILLIS, NoisyNodesTest::shortStalls);
      cluster.runMillis(300);
    }
    cluster.runMillis(20_000);
    assertThat(millisUntilBenched(2, LAPSE_MILLIS, NoisyNodesTest::shortStalls)).isNegative();
  }

  @Test
  void oneThatFallsSilentIsBenchedLongBeforeALapseWouldBe() {
    assertThat(millisUntilBenched(3, LAPSE_MILLIS, millis -> 25 + millis)).isBetween(50, 100);
  }

  @Test
  void aFewUsualLapsesAreNoHabitButManyAre() {
    haveUsualLapses(5);
    assertThat(isBenched(3)).isFalse();

    haveUsualLapses(6);
    assertThat(isBenched(3)).isTrue();
  }

  @Test
  void aRunOfTwiceTheUsualLengthIsWaitedOutAndALastingOneIsNot() {
    assertThat(millisUntilBenched(3, 3 * LAPSE_MILLIS, NoisyNodesTest::shortStalls))
        .isBetween(2 * LAPSE_MILLIS, 1_550);

    cluster.runMillis(1_000);
    assertThat(isBenched(3)).isFalse();
  }

  @Test
  void oneThatHasHadOtherLapsesLatelyStaysOutForSeconds() {
    haveUsualLapses(2);
    millisUntilBenched(3, 3 * LAPSE_MILLIS, NoisyNodesTest::shortStalls);

    cluster.runMillis(4_000);
    assertThat(isBenched(3)).isTrue();
    cluster.runMillis(4_000);
    assertThat(isBenched(3)).isFalse();
  }

  private static long shortStalls(long millis) {
    return 25 + millis % 50;
  }

  private void haveUsualLapses(int count) {
    for (int lapse = 0; lapse < count; lapse++) {
      millisUntilBenched(3, LAPSE_MILLIS, NoisyNodesTest::shortStalls);
      cluster.runMillis(300);
    }
  }

  /** Has two nodes complain of it for so long. Returns -1 if it is not benched meanwhile. */
  private int millisUntilBenched(int node, int lapseMillis, LongUnaryOperator silentMillis) {
    int benchedAt = -1;
    for (int millis = 0; millis < lapseMillis; millis += GAP_MILLIS) {
      for (String witness : List.of("n0", "n1")) {
        NodeAgent agent = cluster.node(witness).agent;
        agent.complain(
            cluster.image().node(cluster.id("n" + node)),
            Slowness.LATE,
            MILLISECONDS.toNanos(silentMillis.applyAsLong(millis)));
        agent.beatSoon();
      }
      cluster.runMillis(GAP_MILLIS);
      benchedAt = benchedAt < 0 && isBenched(node) ? millis : benchedAt;
    }
    return benchedAt;
  }

  private boolean isBenched(int node) {
    return cluster.image().node(cluster.id("n" + node)).isBenched();
  }
}
