package keystone.directory.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ElectionTimeoutTest {
  private final Simulation simulation = new Simulation(1);
  private long term = 1;
  private int raftMillis;
  private int extraVoteMillis;
  private final ElectionTimeout timeout =
      new ElectionTimeout(
          simulation.newProcess("member"),
          () -> term,
          (millis, extra, _) -> {
            raftMillis = millis;
            extraVoteMillis = extra;
          });

  @BeforeEach
  void loseALeader() {
    timeout.watchElections();
    timeout.leaderFound();
    simulation.runFor(Duration.ofMinutes(1));
    timeout.leaderLost();
  }

  @Test
  void electionsThatKeepFailingGetLongerUntilOneSucceeds() {
    failElections(9);
    assertThat(timeout.millis()).isGreaterThan(1_000);
    assertThat(extraVoteMillis).isGreaterThan(1_000);

    timeout.leaderFound();
    assertThat(extraVoteMillis).isZero();
  }

  @Test
  void aSplitVoteOrALostQuorumChangesNothing() {
    failElections(2);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(timeout.millis()).isEqualTo(ElectionTimeout.SHORTEST_MILLIS);
  }

  @Test
  void aShortageOfCoresKeepsALeaderForLongerButDelaysNoElection() {
    timeout.setShortOfCores(true);
    assertThat(raftMillis).isEqualTo(ElectionTimeout.SHORTEST_MILLIS);

    timeout.leaderFound();
    assertThat(raftMillis).isGreaterThan(2_000);

    timeout.setShortOfCores(false);
    assertThat(raftMillis).isEqualTo(ElectionTimeout.SHORTEST_MILLIS);
  }

  @Test
  void anElectionJustAfterAStartDoesNotKeepTheTimeoutLong() {
    ElectionTimeout started =
        new ElectionTimeout(simulation.newProcess("new member"), () -> 1, (_, _, _) -> {});
    started.leaderFound();
    simulation.runFor(Duration.ofSeconds(8));
    started.leaderLost();
    started.leaderFound();
    assertThat(started.millis()).isGreaterThan(1_000);

    simulation.runFor(Duration.ofSeconds(3));
    assertThat(started.millis()).isEqualTo(ElectionTimeout.SHORTEST_MILLIS);
  }

  @Test
  void itOutlastsRoundTripsOfAnyLengthButOnlyWhileTheyAreSlow() {
    noteRoundTrips(2, 5_000);
    assertThat(raftMillis).isEqualTo(ElectionTimeout.SHORTEST_MILLIS);

    noteRoundTrips(1, 5_000);
    assertThat(raftMillis).isBetween(20_000, 40_000);
    assertThat(extraVoteMillis).isGreaterThanOrEqualTo(10_000);

    noteRoundTrips(1, 1);
    assertThat(raftMillis).isEqualTo(ElectionTimeout.SHORTEST_MILLIS);
    assertThat(extraVoteMillis).isZero();
  }

  private void noteRoundTrips(int count, long millis) {
    for (int i = 0; i < count; i++) {
      timeout.noteRoundTrip(Duration.ofMillis(millis).toNanos());
    }
  }

  private void failElections(int count) {
    for (int i = 0; i < count; i++) {
      term++;
      simulation.runFor(Duration.ofMillis(400));
    }
  }
}
