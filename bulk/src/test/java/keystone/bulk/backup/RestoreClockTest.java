package keystone.bulk.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import keystone.wire.directory.ClusterTime;
import org.junit.jupiter.api.Test;

final class RestoreClockTest {
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");
  private static final Instant TAKEN = NOW.minus(Duration.ofDays(1));

  @Test
  void aStepOfYearsIsRefusedButANightsSleepIsNot() {
    long now = 1_800_000_000;
    RestoreClock.requireNoLongStep(
        new ClusterTime(now, now, now + Duration.ofHours(9).toSeconds()));
    ClusterTime stepped = new ClusterTime(now, now, now + Duration.ofDays(7_000).toSeconds());
    assertThatThrownBy(() -> RestoreClock.requireNoLongStep(stepped))
        .hasMessageContaining("put the clocks right");
  }

  @Test
  void aClockThatTheDirectoryContradictsIsRefused() {
    for (int hours : new int[] {-1, 1}) {
      assertThatThrownBy(() -> RestoreClock.vouch(NOW.plus(Duration.ofHours(hours)), NOW, TAKEN))
          .hasMessageContaining("the directory's");
    }
  }

  @Test
  void clocksThatAreAllBeforeTheBackupAreRefused() {
    Instant early = TAKEN.minus(Duration.ofHours(1));
    assertThatThrownBy(() -> RestoreClock.vouch(early, early, TAKEN))
        .hasMessageContaining("taken later");
  }

  @Test
  void aBackupUnderAFastClockCanBeRestoredAtOnce() {
    Instant taken = RestoreClock.forBackup(NOW.plus(Duration.ofDays(1)), NOW);
    assertThat(RestoreClock.vouch(NOW, NOW, taken)).isEqualTo(NOW);
  }

  @Test
  void ofClocksThatNearlyAgreeTheLatestCounts() {
    assertThat(RestoreClock.vouch(NOW.minusSeconds(60), NOW, TAKEN)).isEqualTo(NOW);
  }
}
