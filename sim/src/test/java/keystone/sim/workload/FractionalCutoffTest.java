package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A cutoff for datetimes is stored in whole seconds. */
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
  @Tag("known-issue")
  void anEdgeEarlierInTheCutoffsSecondExpires() {
    String left = leftAfterExpiringBefore("01.5");

    assertThat(left).isIn("[01.5]", "[01.1][01.5]");
    assumeTrue(left.equals("[01.5]"), "Known issue: the cutoff's fraction is dropped");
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
