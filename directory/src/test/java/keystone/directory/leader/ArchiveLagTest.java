package keystone.directory.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import keystone.simkit.Simulation;
import keystone.wire.directory.FollowerStatus;
import keystone.wire.history.FollowerReport;
import keystone.wire.storage.BucketResidue;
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
  void aCopyIsTimedAcrossItsReportsUntilItIsForgotten() {
    for (int second = 1; second <= 10; second++) {
      lag.followCopies(List.of(reportOf(Math.min(second, 6))), 1, second);
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(followers().getFirst().describe())
        .isEqualTo("The copy in far lacks the writes of the last 4.0 s.");

    lag.followCopies(List.of(reportOf(10)), 8, 10);
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(followers().getFirst().describe())
        .contains("has every write", "due for pruning for 2 min");

    lag.followCopies(List.of(), 8, 10);
    assertThat(followers()).isEmpty();
  }

  @Test
  void aCopyThatCatchesUpFromFarBehindIsNeverSaidToLackLessThanItDoes() {
    int seconds = 6400;
    for (int second = 1; second <= seconds; second++) {
      lag.followCopies(List.of(reportOf(1)), 1, second);
      simulation.runFor(Duration.ofSeconds(1));
    }

    for (int through = 1; through < seconds; through++) {
      lag.followCopies(List.of(reportOf(through)), 1, seconds);
      long lacks = (seconds - through) * 1000L;
      assertThat(followers().getFirst().lagMillis()).isBetween(lacks, lacks + seconds * 1000L / 64);
    }
    lag.followCopies(List.of(reportOf(seconds)), 1, seconds);
    assertThat(followers().getFirst().lagMillis()).isZero();
  }

  private List<FollowerStatus> followers() {
    return lag.followers(_ -> OptionalLong.empty());
  }

  private static FollowerReport reportOf(long through) {
    return new FollowerReport("far", through, 1, BucketResidue.NONE, "");
  }

  @Test
  void aWriteAfterALongQuietIsNotLate() {
    lag.follow(5, 5);
    simulation.runFor(Duration.ofHours(1));

    lag.follow(5, 6);

    assertThat(lag.stalled()).isEmpty();
  }
}
