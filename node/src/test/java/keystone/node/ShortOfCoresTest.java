package keystone.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.random.RandomGenerator;
import keystone.node.SimCluster.Machine;
import keystone.node.replica.NodeSettings;
import keystone.simkit.SimProcess;
import keystone.wire.directory.Placement;
import keystone.wire.directory.Slowness;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every process has to wait for a core about half of the time (P10d). */
final class ShortOfCoresTest {
  private final SimCluster cluster = new SimCluster(3, 5, 10, NodeSettings.withMemory(64 << 20));
  private final Ledger ledger = new Ledger(cluster);
  private final RandomGenerator random = cluster.simulation.random();
  private final Machine busiest = cluster.primaryOf(0);
  private long busiestWaitMillis = 30;
  private boolean starving = true;
  private boolean busiestStarving = true;

  @BeforeEach
  void starveAll() {
    starve(cluster.directoryProcess);
    cluster.machines.forEach(machine -> starve(machine.process));
    ledger.keepWriting(2);
    cluster.runFor(30_000);
  }

  @Test
  void aNodeThatWaitsLongerThanTheRestKeepsItsPlaceInEverySet() {
    List<Placement> before = cluster.image().placements();
    assertThat(before).allMatch(placement -> cluster.image().liveCopies(placement) == 3);

    busiestWaitMillis = 1_000;
    cluster.runFor(60_000);

    assertThat(cluster.image().placements()).isEqualTo(before);
    starving = false;
    ledger.stopWriting();
    ledger.checkAll();
  }

  @Test
  void aDiskThatStaysSlowIsStillBenchedAndReturnsThoughItsNodeIsBusy() {
    busiest.diskDelayNanos = MILLISECONDS.toNanos(300);
    cluster.runFor(4_000);
    assertThat(slowness()).isEqualTo(Slowness.DISK);

    busiest.diskDelayNanos = 0;
    busiestWaitMillis = 300;
    cluster.runFor(10_000);
    assertThat(slowness()).isEqualTo(Slowness.NONE);
    assertThat(cluster.image().placements())
        .allMatch(placement -> cluster.image().liveCopies(placement) == 3);
  }

  @Test
  void oneThatStandsStillForMostOfEverySecondStaysOut() {
    starving = false;
    cluster.runFor(100);
    boolean out = true;
    for (int second = 0; second < 10; second++) {
      standStillForMostOfASecond();
      out &= second < 5 || !cluster.primaryOf(0).equals(busiest);
    }

    ledger.stopWriting();
    ledger.checkAll();
    assertThat(out).as("out from its sixth stall on").isTrue();
  }

  @Test
  void besideOthersThatStayShortOfCoresItIsOutUntilItsStallsEnd() {
    busiestStarving = false;
    cluster.runFor(100);
    for (int second = 0; second < 60; second++) {
      standStillForMostOfASecond();
      if (second >= 35) {
        assertThat(slowness()).isNotEqualTo(Slowness.NONE);
      }
    }

    busiestStarving = true;
    starve(busiest.process);
    cluster.runFor(20_000);
    assertThat(slowness()).isEqualTo(Slowness.NONE);
  }

  @Test
  void aNodeThatStopsIsOutWithinThreeSeconds() {
    starving = false;
    cluster.runFor(100);
    busiest.process.pause();
    cluster.runFor(3_000);

    assertThat(requireNonNull(cluster.image().nodeNamed(busiest.name)).alive()).isFalse();
    assertThat(cluster.primaryOf(0)).isNotSameAs(busiest);
  }

  @Test
  void oneThatDiesIsOutAtOnce() {
    busiest.process.kill();
    cluster.runFor(300);

    assertThat(cluster.primaryOf(0)).isNotSameAs(busiest);
  }

  private void standStillForMostOfASecond() {
    busiest.process.pause();
    cluster.runFor(700);
    busiest.process.resume();
    cluster.runFor(300);
  }

  private Slowness slowness() {
    return requireNonNull(cluster.image().nodeNamed(busiest.name)).slowness();
  }

  private void starve(SimProcess process) {
    if (starving && (busiestStarving || !process.equals(busiest.process))) {
      long mostMillis = process.equals(busiest.process) ? busiestWaitMillis : 30;
      long waitNanos = random.nextLong(MILLISECONDS.toNanos(mostMillis));
      process.pause();
      cluster.simulation.schedule(waitNanos, process::resume);
      cluster.simulation.schedule(
          waitNanos + random.nextLong(MILLISECONDS.toNanos(mostMillis)), () -> starve(process));
    }
  }
}
