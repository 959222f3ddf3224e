package keystone.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import keystone.node.replica.NodeSettings;
import org.junit.jupiter.api.Test;

/**
 * Among many nodes one is always stalled, and that is no sign that all are short of cores (P10c).
 */
final class WideStallsTest {
  private static final int MILLIS_BETWEEN_A_NODES_STALLS = 120_000;
  private static final int STALL_MILLIS = 600;
  private static final int RUN_MILLIS = 20_000;
  private static final int STEP_MILLIS = 10;

  @Test
  void theSameStallsForEachNodeGiveAWideClusterTheSameTail() {
    long narrow = p99Micros(12);
    long wide = p99Micros(96);

    assertThat(wide).isLessThanOrEqualTo(narrow * 3 / 2);
  }

  private static long p99Micros(int nodes) {
    SimCluster cluster = new SimCluster(3, nodes, 2 * nodes, NodeSettings.withMemory(16 << 20));
    Ledger ledger = new Ledger(cluster);
    List<Long> micros = new ArrayList<>();
    int stallGapMillis = MILLIS_BETWEEN_A_NODES_STALLS / nodes;
    cluster.runFor(3_000);
    for (int millis = 0; millis < RUN_MILLIS; millis += STEP_MILLIS) {
      SimCluster.Machine inTurn = cluster.machines.get(millis / stallGapMillis % nodes);
      if (millis % stallGapMillis == 0) {
        inTurn.process.pause();
      } else if (millis % stallGapMillis == STALL_MILLIS) {
        inTurn.process.resume();
      }
      for (int write = 0; write < nodes / 12; write++) {
        long startNanos = cluster.simulation.nowNanos();
        var _ =
            ledger
                .startWrite()
                .thenRun(() ->
                    micros.add(NANOSECONDS.toMicros(cluster.simulation.nowNanos() - startNanos)));
      }
      cluster.runFor(STEP_MILLIS);
    }
    ledger.stopWriting();
    Collections.sort(micros);

    return micros.get(micros.size() * 99 / 100);
  }
}
