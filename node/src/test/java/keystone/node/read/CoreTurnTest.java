package keystone.node.read;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keystone.model.catalog.Team;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;

final class CoreTurnTest {
  private static final int BADGE = Team.withDefaults(1, "alone").badge();

  private final Simulation simulation = new Simulation(1);
  private final CoreTurn turn = new CoreTurn(simulation.newProcess("node"));

  @Test
  void aTeamThatIsAloneGetsTwoMillisecondsOfEachTurn() {
    assertThat(readsThatFit()).isEqualTo(20);
    assertThat(readsThatFit()).isZero();

    simulation.runFor(Duration.ofMillis(10));

    assertThat(readsThatFit()).isEqualTo(20);
  }

  private int readsThatFit() {
    int reads = 0;
    for (; reads < 1_000 && turn.hasTimeFor(BADGE, true); reads++) {
      turn.charge(BADGE, MICROSECONDS.toNanos(100));
    }
    return reads;
  }
}
