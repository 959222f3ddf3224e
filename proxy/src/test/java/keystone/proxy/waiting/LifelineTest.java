package keystone.proxy.waiting;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import keystone.runtime.Fiber;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;

class LifelineTest {
  private final Simulation simulation = new Simulation(1);
  private final SimProcess loop = simulation.newProcess("proxy");
  private final Lifeline lifeline = new Watchdog(loop).watch(0, () -> {});
  private final List<Boolean> results = new ArrayList<>();
  private boolean ready;

  @Test
  void aWakeResumesTheFiberOnlyOnceItsWaitIsOver() {
    Fiber fiber = startWaiting();
    long startNanos = fiber.resumedAtNanos();
    simulation.runFor(Duration.ofSeconds(1));
    lifeline.wake();
    assertThat(fiber.resumedAtNanos()).isEqualTo(startNanos);

    ready = true;
    lifeline.wake();
    assertThat(results).containsExactly(true);
  }

  @Test
  void patienceCountsFromTheLatestProgress() {
    Duration mostOfPatience = Duration.ofNanos(Lifeline.PATIENCE_NANOS).minusSeconds(1);
    startWaiting();
    simulation.runFor(mostOfPatience);
    lifeline.noteProgress();
    simulation.runFor(mostOfPatience);
    assertThat(results).isEmpty();

    simulation.runFor(Duration.ofSeconds(2));
    assertThat(results).containsExactly(false);
  }

  @Test
  void aWaitForTheClusterIsIdleBeyondTheWorkThatItsReadsTook() {
    startWaiting();
    simulation.runFor(Duration.ofMillis(80));
    lifeline.noteAnswer(0, Duration.ofMillis(30).toNanos(), 0);
    ready = true;
    lifeline.wake();
    Fiber.start(loop, () -> lifeline.sleep(Duration.ofMillis(100).toNanos()));
    simulation.runFor(Duration.ofMillis(200));

    assertThat(Duration.ofNanos(lifeline.idleNanos())).isEqualTo(Duration.ofMillis(50));
  }

  private Fiber startWaiting() {
    return Fiber.start(loop, () -> results.add(lifeline.tryAwaitCluster(Stage.OTHER, () -> ready)));
  }
}
