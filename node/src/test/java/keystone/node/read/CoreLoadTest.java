package keystone.node.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keystone.runtime.Stalls;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;

class CoreLoadTest {
  private final Simulation simulation = new Simulation(1);
  private long coreNanos;
  private long readNanos;
  private int stretchPercent = 100;
  private final Stalls stalls = new Stalls("core");
  private final CoreLoad load =
      new CoreLoad(
          simulation.newProcess("node"),
          new CoreLoad.Meter(() -> coreNanos, () -> readNanos),
          stalls);

  @Test
  void longReadsOnTheReadLoopsLeaveShortOnesWhereTheyAre() {
    work(20, 70, 400);
    assertThat(load.isBusy()).isFalse();
  }

  @Test
  void readsLeaveAFullCoreLoopAndComeBackOnlyOnceTheyWouldFit() {
    work(3, 100, 0);
    assertThat(load.isBusy()).isTrue();
    work(50, 20, 600);
    work(9, 20, 30);
    assertThat(load.isBusy()).isTrue();
    work(1, 20, 30);
    assertThat(load.isBusy()).isFalse();
  }

  @Test
  void oneFullTickDoesNotSendReadsAway() {
    work(10, 50, 0);
    work(1, 100, 0);
    assertThat(load.isBusy()).isFalse();
    work(1, 100, 0);
    assertThat(load.isBusy()).isTrue();
  }

  @Test
  void readsComeBackThoughBeingApartHasMadeBothLoopsDearer() {
    work(3, 100, 0);
    work(10, 35, 45);
    assertThat(load.isBusy()).isFalse();
  }

  @Test
  void aLoopThatIsKeptFromItsCoreIsFullAtLessCpuTimeAndTakesNoReadsBackUntilThatEnds() {
    stretchPercent = 200;
    work(3, 50, 0);
    assertThat(load.isBusy()).isTrue();
    work(30, 30, 40);
    assertThat(load.isBusy()).isTrue();
    stretchPercent = 100;
    work(10, 30, 40);
    assertThat(load.isBusy()).isFalse();
  }

  @Test
  void oneBadTickInASecondDoesNotKeepReadsAway() {
    work(3, 100, 0);
    work(5, 30, 30);
    stretchPercent = 200;
    work(1, 30, 30);
    stretchPercent = 100;
    work(4, 30, 30);
    assertThat(load.isBusy()).isFalse();
  }

  /** Passes tenths of a second, with these percentages of a loop. */
  private void work(int tenths, int corePercent, int readPercent) {
    for (int tenth = 0; tenth < tenths; tenth++) {
      simulation.runFor(Duration.ofMillis(100));
      coreNanos += MILLISECONDS.toNanos(corePercent);
      readNanos += MILLISECONDS.toNanos(readPercent);
      for (int turn = 0; turn < corePercent; turn++) {
        stalls.noteTurn(10_000L * stretchPercent, 0);
      }
      load.tick();
    }
  }
}
