package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A cutoff for datetimes may divide a second, though columns of datetimes are judged by their
 * seconds.
 */
final class FractionalCutoffTest {
  private final CalmCluster cluster = new CalmCluster(4);

  @BeforeEach
  void load() {
    cluster.run(
        0,
        "UNWIND ['00.9', '01.1', '01.5'] AS second"
            + " CREATE ()-[:T {name: second, ts: datetime('2000-01-01T12:00:' + second + 'Z')}]->()");
  }

  @Test
  void anEdgeEarlierInTheCutoffsSecondExpires() {
    assertThat(leftAfterExpiringBefore("01.5")).isEqualTo("[01.5]");
  }

  @Test
  void aFractionExpiresNoLaterEdge() {
    assertThat(leftAfterExpiringBefore("01.05")).isEqualTo("[01.1][01.5]");
  }

  private String leftAfterExpiringBefore(String second) {
    cluster.run(
        0, "CALL keystone.expireBefore('T', 'ts', datetime('2000-01-01T12:00:" + second + "Z'))");
    return cluster.run(1, "MATCH ()-[e:T]->() RETURN e.name ORDER BY e.name");
  }
}
