package keystone.node.upkeep;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import keystone.blob.MemoryBlobStore;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One object a tick becomes garbage, for the 30 s of the grace time. */
final class GarbageTest {
  private final Simulation simulation = new Simulation(1);
  private final SimProcess loop = simulation.newProcess("node");
  private boolean permitted = true;
  private final Garbage garbage =
      new Garbage(
          loop,
          new MemoryBlobStore(Runnable::run),
          () -> permitted,
          _ -> true,
          SECONDS.toNanos(30));

  GarbageTest() {
    for (int object = 0; object < 300; object++) {
      garbage.add(List.of("object" + object));
      tick(1);
    }
  }

  @Test
  void eachIsDeletedWhenItsGraceEnds() {
    assertThat(garbage.size()).isEqualTo(300);
    tick(100);
    assertThat(garbage.size()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 3_600})
  void whatAnOutageHeldBackGoesAtTwiceTheUsualRate(int seconds) {
    permitted = false;
    tick(10 * seconds);
    permitted = true;

    tick(10);
    assertThat(garbage.size()).isBetween(278, 282);
    tick(141);
    assertThat(garbage.size()).isZero();
  }

  @Test
  void laterGarbageIsNotLate() {
    permitted = false;
    tick(36_000);
    permitted = true;
    garbage.add(List.of("later"));

    tick(300);
    assertThat(garbage.size()).isOne();
    tick(1);
    assertThat(garbage.size()).isZero();
  }

  private void tick(int count) {
    for (int tick = 0; tick < count; tick++) {
      garbage.tick();
      simulation.runFor(Duration.ofMillis(100));
    }
  }
}
