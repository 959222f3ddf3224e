package keystone.node.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import keystone.wire.directory.ClusterTime;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryState;
import keystone.wire.settings.ClusterSettings;
import keystone.wire.settings.SettingsChoice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever an operator does, every time that the settings have promised can be restored (K4). */
final class CheckpointScheduleTest {
  private static final int TURN_SECONDS = 5;

  private final List<Checkpoint> checkpoints = new ArrayList<>();
  private ClusterSettings settings = history(1);
  private int ownerEpoch;
  private long nowSeconds;

  /** The earliest time that has been within the span ever since. */
  private long promisedSeconds = TURN_SECONDS;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("schedule.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noSequenceOfSettingsStopsAndRebuildsLosesAPromisedTime(long seed) {
    Random random = new Random(seed);
    run(60);
    for (int step = 0; step < 60; step++) {
      switch (random.nextInt(6)) {
        case 0 -> nowSeconds += random.nextInt(7200);
        case 1 -> take(settings.maxKeep().toSeconds(), true);
        case 2 -> ownerEpoch++;
        default -> settings = history(1 << random.nextInt(8));
      }
      run(TURN_SECONDS + random.nextInt(1 << (4 + random.nextInt(9))));
    }

    run(2 * settings.lifetime().toSeconds());
    assertThat(nowSeconds - checkpoints.getFirst().takenSeconds())
        .isLessThanOrEqualTo(settings.lifetime().toSeconds() + 2 * TURN_SECONDS);
  }

  @Test
  void aHistoryThatKeepsGrowingKeepsItsStartAndFewCheckpoints() {
    for (int minutes = 1; minutes <= 1024; minutes *= 2) {
      settings = history(minutes);
      run(minutes * 30L);
      assertThat(checkpoints).hasSizeLessThan(15);
    }
  }

  private void run(long seconds) {
    for (long end = nowSeconds + seconds; nowSeconds < end; ) {
      nowSeconds += TURN_SECONDS;
      checkpoints.replaceAll(each -> each.in(Checkpoint.Stage.READY));
      ClusterTime time = new ClusterTime(nowSeconds, nowSeconds, nowSeconds);
      new CheckpointSchedule(settings).review(state(), time, ownerEpoch).forEach(this::apply);
      promisedSeconds = Math.max(promisedSeconds, nowSeconds - settings.history().toSeconds());
      assertThat(checkpoints.getFirst().takenSeconds()).isLessThanOrEqualTo(promisedSeconds);
    }
  }

  private void apply(HistoryCommand command) {
    switch (command) {
      case HistoryCommand.Schedule next -> take(next.keepSeconds(), next.prompt());
      case HistoryCommand.Drop drop -> {
        Checkpoint gone = state().named(drop.name()).orElseThrow();
        // No archive leads past one that follows a gap.
        assertThat(gone.prompt() && !gone.equals(checkpoints.getFirst())).isFalse();
        checkpoints.remove(gone);
      }
      default -> assertThat(command).isInstanceOf(HistoryCommand.Limit.class);
    }
  }

  private void take(long keepSeconds, boolean prompt) {
    long version = checkpoints.isEmpty() ? 1 : checkpoints.getLast().version() + 1;
    checkpoints.add(
        new Checkpoint(
            version,
            Checkpoint.SCHEDULED + version,
            Checkpoint.Stage.TAKING,
            prompt,
            ownerEpoch,
            nowSeconds * 1000,
            nowSeconds,
            keepSeconds));
  }

  private HistoryState state() {
    HistoryState none = HistoryState.NONE;
    return new HistoryState(
        checkpoints, 0, none.archive(), none.inheritance(), 0, settings, List.of(), 0);
  }

  private static ClusterSettings history(int minutes) {
    return ClusterSettings.of(new SettingsChoice(null, Duration.ofMinutes(minutes)));
  }
}
