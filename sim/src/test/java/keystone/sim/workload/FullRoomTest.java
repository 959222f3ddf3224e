package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import keystone.node.replica.NodeSettings;
import keystone.sim.cluster.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Writers that wait for room must not keep flushes from making any. */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3})
class FullRoomTest {
  private static final String LINK = "CREATE (:Item {n: 1})-[:NEXT]->(:Item {n: 2})";
  private static final int WRITES_PER_SECOND = 200;
  private static final int CONNECTIONS = 800;

  private static final NodeSettings SMALL = NodeSettings.withMemory(256 << 10);

  private final int seed;
  private CalmCluster calm;
  private int waiting;
  private int committed;

  FullRoomTest(int seed) {
    this.seed = seed;
    calm = new CalmCluster(seed, SMALL);
  }

  @Test
  void writesRecoverAsSoonAsTheBlobStoreDoes() {
    assertWritesAreRefusedAfter(3);
  }

  private void assertWritesAreRefusedAfter(int outageSeconds) {
    assertThat(offerFor(3)).isGreaterThan(3 * WRITES_PER_SECOND * 9 / 10);
    calm.cluster.setBlobErrorRate(1);
    offerFor(outageSeconds);
    assertThat(offerFor(1)).isZero();
    assertThat(waiting).as("connections that refused writers hold").isLessThan(20);
    calm.cluster.setBlobErrorRate(0);
    offerFor(3);

    assertThat(waiting).isLessThan(20);
    assertThat(offerFor(3)).isGreaterThan(3 * WRITES_PER_SECOND * 9 / 10);
    assertAllCommittedAreThere();
  }

  @Test
  void nodesThatSwapRideOutAnOutageOfManyTimesTheirMemory() {
    calm = new CalmCluster(seed, SMALL.withSwap(64 << 20));
    offerFor(2);
    calm.cluster.setBlobErrorRate(1);
    assertThat(offerFor(20)).isGreaterThan(20 * WRITES_PER_SECOND - 20);
    assertAllCommittedAreThere();
    assertThat(committed).isEqualTo(22 * WRITES_PER_SECOND);

    calm.cluster.setBlobErrorRate(0);
    offerFor(5);
    assertAllCommittedAreThere();
    assertThat(committed).isEqualTo(27 * WRITES_PER_SECOND);
  }

  /** A flush may end as the outage begins. Reads of it may then fail until the bucket is back. */
  @Test
  void aNodeThatRestartsWithSwappedWritesGetsNoneRefused() {
    assertARestartInAnOutageRefusesNothing(Duration.ZERO);

    calm.cluster.setBlobErrorRate(0);
    assertAllCommittedAreThere();
  }

  @Test
  void andAllIsReadInTheOutageIfEveryCopyHadLoadedTheFlushes() {
    assertARestartInAnOutageRefusesNothing(Duration.ofSeconds(10));

    assertAllCommittedAreThere();
  }

  private void assertARestartInAnOutageRefusesNothing(Duration idleBeforeOutage) {
    calm = new CalmCluster(seed, 64, SMALL.withSwap(64 << 20));
    offerFor(1);
    calm.simulation.runFor(idleBeforeOutage);
    calm.cluster.setBlobErrorRate(1);
    offerFor(20);

    Machine node = calm.cluster.storage().getFirst();
    node.kill();
    offerFor(1);
    node.start();
    offerFor(4);
    calm.simulation.runFor(Duration.ofSeconds(2));

    assertThat(committed).isEqualTo(26 * WRITES_PER_SECOND);
  }

  @Test
  void theFlushesThatAnOutageHeldBackTakeTurns() {
    calm = new CalmCluster(seed, 96, NodeSettings.withMemory(2 << 20).withSwap(64 << 20));
    offerFor(1);
    calm.cluster.setBlobErrorRate(1);
    offerFor(25);
    calm.cluster.setBlobErrorRate(0);
    long before = segments();
    calm.runUntil(() -> segments() > before);

    calm.simulation.runFor(Duration.ofMillis(250));
    assertThat(segments() - before).isLessThan(10);
    offerFor(8);
    assertThat(segments() - before).isGreaterThan(40);
  }

  private long segments() {
    return calm.cluster.bucket().names().stream().filter(name -> name.endsWith(".seg")).count();
  }

  @Test
  void andRefuseAtOnceWhenTheirSwapSpaceIsFull() {
    calm = new CalmCluster(seed, SMALL.withSwap(64 << 10));
    assertWritesAreRefusedAfter(5);
  }

  private void assertAllCommittedAreThere() {
    calm.simulation.runFor(Duration.ofSeconds(2));
    assertThat(calm.run(1, "MATCH ()-[n:NEXT]->() RETURN count(n)"))
        .isEqualTo("[" + committed + "]");
  }

  /** Returns how many writes committed meanwhile. */
  private int offerFor(int seconds) {
    int before = committed;
    for (int write = 0; write < seconds * WRITES_PER_SECOND; write++) {
      if (waiting < CONNECTIONS) {
        waiting++;
        calm.start(write % 2, transaction -> CalmCluster.autoCommit(transaction, LINK, Map.of()))
            .whenComplete((_, failure) -> {
              waiting--;
              committed += failure == null ? 1 : 0;
            });
      }
      calm.simulation.runFor(Duration.ofSeconds(1).dividedBy(WRITES_PER_SECOND));
    }

    return committed - before;
  }
}
