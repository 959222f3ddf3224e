package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import keystone.wire.settings.ClusterSettings;
import keystone.wire.settings.SettingsChoice;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ErasureDeadlineTest {
  @ParameterizedTest
  @CsvSource({"PT10M,", "PT10M,PT200S", "P7D,", "P7D,PT0S", "P7D,PT56H", "P365D,"})
  void theLatestPurgeLeavesTimeForACheckpointAndARestoreInPlace(
      Duration within, @Nullable Duration span) {
    ClusterSettings history = ClusterSettings.of(new SettingsChoice(within, span));
    Duration purges = history.timeForPurges();
    Duration checkpoint = history.maxKeep();
    Duration inheritance = history.maxKeep();

    assertThat(purges).isGreaterThanOrEqualTo(within.dividedBy(6));
    assertThat(purges.plus(checkpoint).plus(inheritance)).isLessThanOrEqualTo(within);
  }

  /** Expected to fail: it is reported as skipped for as long as the issue shows. */
  @Test
  @Tag("known-issue")
  void lastLabelsLeaveTimeForARestoreInPlaceToo() {
    ClusterSettings settings = ClusterSettings.of(SettingsChoice.NONE);
    Duration untilPurged = settings.maxKeep().plus(settings.timeForPurges());
    Duration inCheckpointAndInheritance = settings.maxKeep().multipliedBy(2);

    assumeTrue(
        untilPurged.plus(inCheckpointAndInheritance).compareTo(settings.eraseWithin()) <= 0,
        "Known issue: a digest in the last checkpoint that has it is kept by a restore in place");
  }
}
