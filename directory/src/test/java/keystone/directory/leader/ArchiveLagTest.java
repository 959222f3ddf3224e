package keystone.directory.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;

final class ArchiveLagTest {
  private final Simulation simulation = new Simulation(1);
  private final ArchiveLag lag = new ArchiveLag(simulation.newProcess("member"));

  @Test
  void anArchiveThatMovesTooSlowlyIsReportedUntilItHasCaughtUp() {
    for (int second = 1; second <= 160; second++) {
      lag.follow(second / 2, second);
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(lag.stalled().orElseThrow()).contains("the last 80 s");

    lag.follow(150, 160);
    assertThat(lag.stalled()).isEmpty();
  }

  @Test
  void aWriteAfterALongQuietIsNotLate() {
    lag.follow(5, 5);
    simulation.runFor(Duration.ofHours(1));

    lag.follow(5, 6);

    assertThat(lag.stalled()).isEmpty();
  }
}
