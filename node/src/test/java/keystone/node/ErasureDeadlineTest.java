package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keystone.wire.settings.ClusterSettings;
import keystone.wire.settings.SettingsChoice;
import org.jspecify.annotations.Nullable;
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
}
