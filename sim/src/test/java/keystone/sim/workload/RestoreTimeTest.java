package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import keystone.runtime.Fiber;
import keystone.sim.cluster.Machine;
import keystone.store.history.StoredHistory;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.ShardOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which point a time chooses, if clocks disagreed (A14) or the archive was held up (A16). */
final class RestoreTimeTest extends RebuildFixture {
  private static final Duration STEP = Duration.ofHours(1);

  /** Nothing tells whether those that stepped went wrong, or the others slept. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimeBetweenTheClocksIsRefusedWithTheTwoPointsThatItMayMean(boolean nodesStep) {
    long before = writeAndArchive("Before");
    Instant stepped = now();
    step(nodesStep ? cluster.storage() : cluster.membersFromLeader());
    simulation.runFor(Duration.ofSeconds(3));
    long between = writeAndArchive("Between");
    Instant asked = now();
    simulation.runFor(Duration.ofSeconds(3));
    long after = writeAndArchive("After");

    Throwable refusal = catchThrowable(() -> versionAt(asked));

    assertThat(refusal).hasMessageContaining("clocks disagreed");
    List<Long> offered =
        Pattern.compile("(?<=dated )\\S+Z")
            .matcher(String.valueOf(refusal.getMessage()))
            .results()
            .map(MatchResult::group)
            .map(time -> versionAt(Instant.parse(time)))
            .toList();
    assertThat(offered.getFirst()).isBetween(before, between - 1);
    assertThat(offered.getLast()).isBetween(between, after - 1);
    assertThat(versionAt(stepped)).isBetween(before, between - 1);
    assertThat(versionAt(Instant.MAX)).isGreaterThanOrEqualTo(after);
  }

  /** So it looks to a leader that wakes with its clock behind, and has heard no other node yet. */
  @Test
  void aLeapOfTheCoordinatorAloneCountsForOneEpoch() {
    long before = writeAndArchive("Before");
    String coordinator =
        observer.image().node(observer.image().placement(0).primary().node()).name();
    step(holdersOf(0).stream().filter(node -> node.name().equals(coordinator)).toList());
    long leapt = writeAndArchive("Leapt");
    assertThat(leapt).isGreaterThan(before);
    assertThatThrownBy(() -> versionAt(now())).hasMessageContaining("clocks disagreed");

    long later = writeAndArchive("Later");
    Instant asked = now();
    long last = writeAndArchive("Last");
    assertThat(versionAt(asked)).isBetween(later, last - 1);
  }

  @Test
  void aTimeWithinAStopOfTheArchiveIsRefusedAndAnIdleOneIsNot() {
    long before = writeAndArchive("Before");
    simulation.runFor(Duration.ofSeconds(20));
    Instant idle = now();
    simulation.runFor(Duration.ofSeconds(1));
    isLost = (_, sent) -> sent instanceof ShardOrder;
    run("CREATE (:Held)");
    long held = look().changedAt();
    simulation.runFor(Duration.ofSeconds(2));
    run("CREATE (:Later)");
    simulation.runFor(Duration.ofSeconds(10));
    Instant asked = now();
    run("CREATE (:After)");
    simulation.runFor(Duration.ofSeconds(20));
    isLost = (_, _) -> false;
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(look().archiveLacks(Long.MAX_VALUE)).isFalse();
    assertThatThrownBy(() -> versionAt(asked)).hasMessageContaining("held up");
    assertThat(versionAt(idle)).isBetween(before, held - 1);
  }

  /** No member has timed the write. */
  @Test
  void aTimeAtWhichTheClusterWasDownWithAnUnarchivedWriteIsRefused() {
    var _ = writeAndArchive("Before");
    isLost = (_, sent) -> sent instanceof ShardOrder;
    run("CREATE (:Held)");
    cluster.machines().forEach(Machine::kill);
    isLost = (_, _) -> false;
    simulation.runFor(Duration.ofSeconds(30));
    Instant asked = now();
    cluster.machines().forEach(Machine::start);
    simulation.runFor(Duration.ofSeconds(30));

    assertThatThrownBy(() -> versionAt(asked)).hasMessageContaining("held up");
  }

  /** Returns a version that has the write, and none that follows. */
  private long writeAndArchive(String label) {
    run("CREATE (:%s)".formatted(label));
    long version = look().changedAt();
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(look().state().archive().frontier()).isGreaterThanOrEqualTo(version);
    return version;
  }

  private HistoryReply look() {
    return await(() -> Fiber.await(directory().look()));
  }

  private static void step(List<Machine> machines) {
    machines.forEach(machine -> machine.setClockError(STEP.toMillis()));
  }

  private Instant now() {
    return Instant.ofEpochMilli(operator.epochMillis());
  }

  private long versionAt(Instant time) {
    return await(() -> new StoredHistory(blobs()).at(observer.image().clusterId(), time))
        .orElseThrow()
        .version();
  }
}
