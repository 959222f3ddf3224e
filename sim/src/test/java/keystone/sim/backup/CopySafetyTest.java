package keystone.sim.backup;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import keystone.blob.BlobInfo;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.bulk.BulkException;
import keystone.bulk.Progress;
import keystone.bulk.backup.Follower;
import keystone.bulk.backup.HistoryRestore;
import keystone.bulk.backup.PointChoice;
import keystone.model.io.Level;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A copy looks no safer than it is (K19, K21). */
@Timeout(600)
@Execution(ExecutionMode.CONCURRENT)
final class CopySafetyTest {
  private final Estate estate = new Estate();
  private final MemoryBlobStore copy = new MemoryBlobStore(Runnable::run);

  @ParameterizedTest
  @CsvSource({
    ".seg,true",
    ".seg,false",
    "/changes/,true",
    "/changes/,false",
    "/epochs/,false",
    "/epochs/,true",
    "/checkpoints/,true"
  })
  void whatIsDamagedOrDeletedFailsTheCheckUntilTheFollowerHasMendedIt(String kind, boolean damage) {
    Site site = newSite(Level.FOURTH);
    write(site, 1);
    site.renewHistory();
    Follower follower = site.newFollower(site.bucket, copy, Progress.SILENT);
    run(follower::start);
    write(site, 1);
    run(follower::catchUp);
    List<BlobInfo> victims =
        copy.list("").join().stream().filter(object -> object.name().contains(kind)).toList();
    write(site, 1);
    run(follower::catchUp);
    long latest = check();

    victims.forEach(damage ? this::damage : object -> copy.delete(object.name()).join());
    assertThatThrownBy(this::check).isInstanceOf(BulkException.class);
    // The first may already have read the copy back, which it does once a day.
    Follower mender = damage ? site.newFollower(site.bucket, copy, Progress.SILENT) : follower;
    if (damage) {
      run(mender::start);
    }
    // A round's pause goes by how long the last one took, and so by the test's threads.
    do {
      estate.runFor(Duration.ofSeconds(30));
      run(mender::catchUp);
    } while (catchThrowable(this::check) instanceof BulkException);

    assertThat(check()).isEqualTo(latest);
    assertThat(site.followers().getFirst().restorable()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    ".seg,true",
    ".seg,false",
    "/changes/,true",
    "/epochs/,true",
    "/epochs/,false",
    "/checkpoints/,true",
    "/checkpoints/,false"
  })
  void whatOnlyEarlierTimesNeedIsMendedToo(String kind, boolean damage) {
    Site site = newSite(Level.FOURTH);
    write(site, 1);
    site.renewHistory();
    site.follow(copy);
    write(site, 1);
    site.follow(copy);
    Map<BlobInfo, byte[]> victims =
        copy.list("").join().stream()
            .filter(object -> object.name().contains(kind))
            .collect(toMap(object -> object, object -> Stored.contents(copy, object)));
    site.run("MATCH (p:Person) SET p.seen = true");
    site.run("CALL keystone.checkpoint('later')");
    write(site, 1);
    site.follow(copy);

    assertThat(victims).isNotEmpty();
    victims.keySet().forEach(damage ? this::damage : object -> copy.delete(object.name()).join());
    Follower follower = site.newFollower(site.bucket, copy, Progress.SILENT);
    run(follower::start);
    site.until(() -> {
      estate.runFor(Duration.ofSeconds(30));
      run(follower::catchUp);
      return victims.entrySet().stream()
          .allMatch(victim -> has(victim.getKey(), victim.getValue()));
    });

    assertThat(site.followers().getFirst().restorable()).isTrue();
  }

  private boolean has(BlobInfo object, byte[] contents) {
    return copy.names().contains(object.name())
        && Arrays.equals(Stored.contents(copy, object), contents);
  }

  /** It does not wait for an audit. */
  @Test
  void aCopyThatIsPutBackIsMadeWholeAtTheNextStep() {
    Site site = newSite(Level.FOURTH);
    write(site, 1);
    Follower follower = site.newFollower(site.bucket, copy, Progress.SILENT);
    run(follower::start);
    run(follower::catchUp);
    Runnable putBack = Stored.snapshot(copy);
    write(site, 1);
    run(follower::catchUp);
    long latest = check();

    putBack.run();
    run(follower::catchUp);

    assertThat(check()).isEqualTo(latest);
  }

  /** With many writes, the members start from a snapshot. Level 3 then has only checkpoints. */
  @ParameterizedTest
  @EnumSource(names = {"THIRD", "FOURTH"})
  void aRestartOfTheMembersDoesNotResetADeadFollowersLag(Level level) {
    Site site = newSite(level);
    estate.runFor(Duration.ofSeconds(20));
    write(site, 1);
    site.follow(copy);
    Instant first = site.now();
    write(site, 250);
    estate.runFor(Duration.ofSeconds(20));

    site.restartMembers();

    long oldestMillis =
        level == Level.THIRD
            ? site.history().listed().getLast().timeMillis()
            : first.toEpochMilli();
    // Simulated time passes while a command's thread runs, so the lag is from between two times.
    long leastMillis = Duration.between(first, site.now()).toMillis();
    long lagMillis = site.followers().getFirst().lagMillis();
    long mostMillis = site.now().toEpochMilli() - oldestMillis;
    assertThat(lagMillis).isBetween(leastMillis - 2_000, mostMillis + 2_000);
  }

  @Test
  void aNewCopyLacksAllThatFollowsItsCheckpoint() {
    Site site = newSite(Level.FOURTH);
    write(site, 1);
    estate.runFor(Duration.ofSeconds(30));

    assertThatThrownBy(() -> site.follow(Interruptions.fatalAt(copy, "history/epochs/.*")))
        .hasMessage("killed");

    assertThat(site.followers().getFirst().lagMillis()).isGreaterThan(30_000);
  }

  @Test
  void theIdleTimeAfterACheckpointIsNoLag() {
    Site site = newSite(Level.FOURTH);
    write(site, 1);
    site.renewHistory();
    site.follow(copy);
    estate.runFor(Duration.ofSeconds(30));

    write(site, 1);

    assertThat(site.followers().getFirst().lagMillis()).isBetween(2_000L, 4_000L);
  }

  private Site newSite(Level level) {
    return Site.ofLevel(level, estate, 1, new MemoryBlobStore(Runnable::run));
  }

  private void write(Site site, int count) {
    for (int each = 0; each < count; each++) {
      site.run("CREATE (:Person)");
    }
    estate.runFor(Duration.ofSeconds(2));
  }

  private void damage(BlobInfo object) {
    byte[] bytes = Stored.contents(copy, object);
    bytes[bytes.length / 2] ^= 1;
    copy.put(object.name(), ByteBuffer.wrap(bytes), Priority.DURABILITY).join();
  }

  private void run(Runnable command) {
    estate.command(() -> {
      command.run();
      return true;
    });
  }

  private long check() {
    try (HistoryRestore restore =
        new HistoryRestore(copy, new PointChoice(Instant.MAX, null, null), Progress.SILENT)) {
      return restore.check().version();
    }
  }
}
