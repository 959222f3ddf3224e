package keystone.sim.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.bulk.BulkException;
import keystone.bulk.Progress;
import keystone.bulk.backup.Follower;
import keystone.bulk.backup.HistoryRestore;
import keystone.bulk.backup.PointChoice;
import keystone.model.io.Level;
import keystone.store.history.RestorePoint;
import keystone.wire.directory.FollowerStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The real follower on a simulated cluster (K17 to K19). */
@Timeout(600)
@Execution(ExecutionMode.CONCURRENT)
final class FollowerTest {
  private static final String NAMES = "MATCH (p:Person) RETURN p.name";
  private static final PointChoice LATEST = new PointChoice(Instant.MAX, null, null);
  private static final Duration ARCHIVING = Duration.ofSeconds(2);

  private final Estate estate = new Estate();
  private final Site site = new Site(estate, 1, newBucket());
  private final MemoryBlobStore copy = newBucket();
  private final List<String> notes = new CopyOnWriteArrayList<>();
  private int restores;
  private final Progress progress =
      new Progress() {
        @Override
        public void update(String step, double fractionDone) {}

        @Override
        public void note(String line) {
          notes.add(line);
        }
      };

  @Test
  void theCopyAloneGivesItsLatestTimeAnEarlierOneAndANamedCheckpoint(@TempDir Path folder) {
    write("ann");
    site.follow(copy);
    RestorePoint early = check(LATEST);
    site.run("CREATE INDEX FOR (p:Person) ON (p.name)");
    write("bob");
    site.run("CALL keystone.checkpoint('two')");
    site.importPeople(folder, List.of("cy"));
    write("di");
    site.follow(copy);
    site.lose();

    Site latest = restored(LATEST);
    assertThat(latest.run(NAMES)).containsExactlyInAnyOrder("ann", "bob", "cy", "di");
    assertThat(latest.run("MATCH (p:Person {name: 'cy'}) RETURN p.name")).containsExactly("cy");
    assertThat(
            restored(new PointChoice(Instant.ofEpochMilli(early.timeMillis()), null, null))
                .run(NAMES))
        .containsExactly("ann");
    assertThat(restored(new PointChoice(Instant.MAX, "two", null)).run(NAMES))
        .containsExactlyInAnyOrder("ann", "bob");
  }

  @Test
  void aKillAfterAnyChangeOfTheBucketLeavesACopyThatCanBeRestored(@TempDir Path folder) {
    write("ann");
    site.renewHistory();
    followInSingleSteps(0);
    write("bob");
    site.importPeople(folder, List.of("cy"));
    site.run("CALL keystone.checkpoint('named')");
    write("di");
    followInSingleSteps(check(LATEST).version());
    site.run("CALL keystone.dropCheckpoint('named')");
    site.run("MATCH (p:Person {name: 'bob'}) DELETE p");
    estate.runFor(ARCHIVING);
    site.erase(() -> followInSingleSteps(check(LATEST).version()));

    assertThat(restored(LATEST).run(NAMES)).containsExactlyInAnyOrder("ann", "cy", "di");
  }

  /** Each run is killed once it has added or removed one object. */
  private void followInSingleSteps(long restorable) {
    for (long least = restorable; ; ) {
      try {
        site.follow(Interruptions.fatalAfterChanges(copy, 1));
        return;
      } catch (IllegalStateException e) {
        assertThat(e).hasMessage("killed");
      }
      if (least > 0 || !copy.list("history/checkpoints/").join().isEmpty()) {
        long version = check(LATEST).version();
        assertThat(version).isGreaterThanOrEqualTo(least);
        least = version;
      }
    }
  }

  /** After a rebuild no header names the one before, so the gap shows only in a listing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatHasFallenBehindSaysSoAndStartsFromANewCheckpoint(boolean isRebuilt) {
    write("ann");
    site.follow(copy);
    write("bob");
    site.renewHistory();
    if (isRebuilt) {
      site.loseDisks();
      site.rebuild();
    }
    write("cy");

    site.follow(copy, progress, Follower::catchUp);

    assertThat(notes).anyMatch(line -> line.contains("has fallen behind"));
    assertThat(copy.list("history/checkpoints/").join()).hasSize(1);
    assertThat(restored(LATEST).run(NAMES)).containsExactlyInAnyOrder("ann", "bob", "cy");
  }

  @Test
  void aLongAbsenceAndARebuildLeaveNoGap() {
    write("first");
    site.follow(copy);
    List<Object> names = new ArrayList<>(List.of("first"));
    for (int epoch = 0; epoch < 70; epoch++) {
      names.add("p" + epoch);
      site.run("CREATE (:Person {name: 'p" + epoch + "'})");
      estate.runFor(Duration.ofMillis(1100));
    }
    estate.runFor(ARCHIVING);
    Instant beforeLoss = Instant.ofEpochMilli(check(site.bucket, LATEST).timeMillis());
    site.loseDisks();
    site.rebuild();
    write("last");

    site.follow(copy, progress, Follower::catchUp);

    assertThat(notes).noneMatch(line -> line.contains("has fallen behind"));
    assertThat(restored(new PointChoice(beforeLoss, null, null)).run(NAMES))
        .containsExactlyInAnyOrderElementsOf(names);
    assertThat(restored(LATEST).run(NAMES)).hasSize(names.size() + 1).contains("last");
  }

  @Test
  void damageIsNotCopiedAndALaterCheckpointGetsPastIt() {
    write("ann");
    site.follow(copy);
    write("bob");
    site.bucket.list("").join().stream()
        .filter(file -> file.name().contains("/changes/") && !copy.names().contains(file.name()))
        .forEach(file -> {
          byte[] bytes = Stored.contents(site.bucket, file);
          bytes[bytes.length - 1] ^= 1;
          site.bucket.put(file.name(), ByteBuffer.wrap(bytes), Priority.DURABILITY).join();
        });

    assertThatThrownBy(() -> site.follow(copy)).hasMessageContaining("damaged");
    assertThat(restored(LATEST).run(NAMES)).containsExactly("ann");

    site.renewHistory();
    site.follow(copy);
    assertThat(restored(LATEST).run(NAMES)).containsExactlyInAnyOrder("ann", "bob");
  }

  @Test
  void theLagGrowsWithoutAFollowerAndErasureWaitsForIt() {
    write("ann");
    write("<secret>");
    site.follow(copy);
    assertThat(status().lagMillis()).isZero();
    site.run("MATCH (p:Person {name: '<secret>'}) DELETE p");
    estate.runFor(Duration.ofSeconds(10));
    assertThat(status().lagMillis()).isBetween(10_000L, 20_000L);

    site.erase(() -> {
      assertThat(Stored.holdersOf(copy, "<secret>")).isNotEmpty();
      assertThat(status().unprunedMillis()).isPositive();
      site.follow(copy);
    });

    assertThat(Stored.holdersOf(copy, "<secret>")).isEmpty();
    assertThat(status()).isEqualTo(new FollowerStatus(Site.COPY, true, 0, 0, ""));
    assertThat(restored(LATEST).run(NAMES)).containsExactly("ann");
  }

  /** It reads the import and a write after the erasure in one go, just ahead of the sweep. */
  @Test
  void anImportThatIsCopiedLateDoesNotOutliveItsErasure(@TempDir Path folder) {
    write("ann");
    site.follow(copy);
    site.importPeople(folder, List.of("<secret>"));
    site.run("MATCH (p:Person {name: '<secret>'}) DELETE p");
    estate.runFor(ARCHIVING);
    MemoryBlobStore unswept = newBucket();
    Set<BlobInfo> seen = new HashSet<>();
    estate.watch(() -> {
      for (BlobInfo object : site.bucket.list("").join()) {
        if (seen.add(object)) {
          ByteBuffer content = ByteBuffer.wrap(Stored.contents(site.bucket, object));
          unswept.put(object.name(), content, Priority.DURABILITY).join();
        }
      }
    });
    BlobStore source = Interruptions.readingFrom(site.bucket, unswept);

    site.erase(() -> {
      write("bob");
      site.follow(source, copy, progress, Follower::catchUp);
    });

    assertThat(notes).noneMatch(line -> line.contains("has fallen behind"));
    assertThat(Stored.holdersOf(copy, "<secret>")).isEmpty();
    assertThat(restored(LATEST).run(NAMES)).containsExactlyInAnyOrder("ann", "bob");
  }

  @Test
  void aCopyWhoseHeadersLeadFromNoCheckpointIsMendedAtTheNextStart() {
    write("ann");
    site.follow(copy);
    List<String> earlier = copy.names();
    write("bob");
    site.follow(copy);
    List<String> lost =
        copy.names().stream()
            .filter(name -> name.startsWith("history/epochs/") && !earlier.contains(name))
            .toList();
    write("cy");
    site.follow(copy);
    lost.forEach(name -> copy.delete(name).join());
    assertThatThrownBy(() -> check(LATEST)).hasMessageContaining("lacks the archive");

    site.follow(copy, progress, _ -> {});
    assertThat(status().restorable()).isFalse();
    site.follow(copy);

    assertThat(status()).isEqualTo(new FollowerStatus(Site.COPY, true, 0, 0, ""));
    assertThat(restored(LATEST).run(NAMES)).containsExactlyInAnyOrder("ann", "bob", "cy");
  }

  /** The first has chosen what to delete when the second copies and relies on more. */
  @Test
  void aFollowerThatIsHeldUpWhilePruningDeletesNothingThatAnotherNeeds(@TempDir Path folder) {
    write("ann");
    site.follow(copy);
    site.renewHistory();
    site.importPeople(folder, List.of("bob"));
    estate.runFor(ARCHIVING);
    AtomicBoolean isFirst = new AtomicBoolean(true);
    BlobStore slow =
        Interruptions.beforeDeletes(
            copy,
            () -> {
              if (isFirst.getAndSet(false)) {
                estate.meanwhile(() -> {
                  write("cy");
                  site.follow(copy);
                  assertThat(restored(LATEST).run(NAMES)).hasSize(3);
                  site.renewHistory();
                  write("di");
                  site.follow(copy);
                });
              }
            });

    site.follow(slow);

    assertThat(isFirst).isFalse();
    assertThat(restored(LATEST).run(NAMES)).containsExactlyInAnyOrder("ann", "bob", "cy", "di");
  }

  @Test
  void aRestoreIntoTheFollowedClusterCountsOnlyOnceItHasEnded() {
    write("ann");
    Site next = new Site(estate, 2, newBucket());
    next.follow(copy);
    BlobStore fatal = Interruptions.fatalAt(next.bucket, "history/restores/.*/[1-9][0-9]*");
    assertThatThrownBy(() -> next.restoreByCopy(site.bucket, fatal, LATEST)).hasMessage("killed");
    estate.runFor(ARCHIVING);
    next.follow(copy);
    assertThatThrownBy(() -> check(LATEST)).hasMessageContaining("unfinished");

    next.restoreByCopy(site.bucket, LATEST);
    estate.runFor(ARCHIVING);
    next.follow(copy);

    assertThat(restored(LATEST).run(NAMES)).containsExactly("ann");
  }

  @Test
  void aRestoreInPlaceOrADeletionOfTheCopyEndsItsFollower() {
    write("ann");
    MemoryBlobStore deleted = newBucket();
    assertThatThrownBy(() ->
            followAround(
                deleted, () -> deleted.names().forEach(name -> deleted.delete(name).join())))
        .hasMessageContaining("has been deleted");
    List<Site> heirs = new ArrayList<>();
    assertThatThrownBy(() ->
            followAround(
                copy,
                () -> {
                  heirs.add(new Site(estate, 2, copy));
                  heirs.getFirst().restoreInPlace(copy, LATEST);
                  site.renewHistory();
                }))
        .hasMessageContaining("has taken the copy over");

    assertThat(heirs.getFirst().run(NAMES)).containsExactlyInAnyOrder("ann", "later");
    assertThat(heirs.getFirst().missingObjects()).isEmpty();
  }

  @Test
  void aRestoreInPlaceThatOvertakesAPruningKeepsItsObjects() {
    write("ann");
    write("bob");
    site.run("CALL keystone.checkpoint('both')");
    site.follow(copy);
    site.run("CALL keystone.dropCheckpoint('both')");
    site.run("MATCH (p:Person {name: 'bob'}) DELETE p");
    List<Site> heirs = new ArrayList<>();
    Runnable restore =
        () -> {
          if (heirs.isEmpty()) {
            heirs.add(new Site(estate, 2, copy));
            heirs.getFirst().restoreInPlace(copy, new PointChoice(Instant.MAX, "both", null));
          }
        };
    BlobStore slow = Interruptions.beforeDeletes(copy, () -> estate.meanwhile(restore));

    assertThatThrownBy(() -> site.erase(() -> site.follow(slow)))
        .hasMessageContaining("has taken the copy over");

    assertThat(heirs.getFirst().missingObjects()).isEmpty();
    assertThat(heirs.getFirst().run(NAMES)).containsExactlyInAnyOrder("ann", "bob");
  }

  private void followAround(BlobStore target, Runnable event) {
    site.follow(
        target,
        progress,
        follower -> {
          follower.catchUp();
          estate.meanwhile(() -> {
            event.run();
            write("later");
          });
          follower.catchUp();
        });
  }

  @Test
  void aBucketWithAnythingElseIsRefusedAndLeftAsItWas() {
    write("ann");
    Site other = new Site(estate, 2, newBucket());
    MemoryBlobStore ofBackups = newBucket();
    site.backUp(ofBackups, "monday", 1, 1);
    MemoryBlobStore ofOther = newBucket();
    other.follow(ofOther);

    assertThatThrownBy(() -> site.follow(site.bucket)).hasMessageContaining("the cluster's own");
    assertThatThrownBy(() -> site.follow(other.bucket)).hasMessageContaining("bucket of its own");
    requireRefusal(ofBackups, () -> site.follow(ofBackups), "this cluster's backups");
    requireRefusal(ofOther, () -> site.follow(ofOther), "%016x".formatted(other.id()));
    requireRefusal(ofOther, () -> site.backUp(ofOther, "tuesday", 1, 1), "follower's copy");
    assertThat(site.followers()).isEmpty();

    other.takeBucket();
    requireRefusal(ofOther, () -> other.follow(ofOther), "take-bucket");
  }

  /** Each has found the bucket empty before the other writes. */
  @Test
  void aBackupThatBeginsWithAFollowerStopsOneOfThem() {
    write("ann");
    BlobStore ofFollower =
        Interruptions.before(
            copy,
            "history/followers/.*",
            () -> estate.meanwhile(() -> site.backUp(copy, "monday", 1, 1)));
    assertThatThrownBy(() -> site.follow(ofFollower)).hasMessageContaining("backups");
    assertThat(copy.list("history/followers/").join()).isEmpty();

    MemoryBlobStore second = newBucket();
    BlobStore ofBackup =
        Interruptions.before(
            second, "history/backups/.*", () -> estate.meanwhile(() -> site.follow(second)));
    assertThatThrownBy(() -> site.backUp(ofBackup, "tuesday", 1, 1))
        .hasMessageContaining("follower's copy");
  }

  /** Release 0.4.0 went on to copy the checkpoints of a cluster that had been put back. */
  @ParameterizedTest
  @EnumSource(names = {"THIRD", "FOURTH"})
  void aCopyThatHasTwoHistoriesGivesOneAndCountsForNothing(Level level) {
    Site mixed = Site.ofLevel(level, estate, 2, newBucket());
    Consumer<Runnable> disks = mixed.snapshot();
    Runnable objects = Stored.snapshot(mixed.bucket);
    List<Object> lost = writeMany(mixed, "lost", 100);
    mixed.follow(copy);
    disks.accept(objects);
    List<Object> kept = writeMany(mixed, "kept", 1);
    mixed.run("CALL keystone.checkpoint('after')");
    Stored.copy(mixed.bucket, copy, name -> !name.contains("epochs") && !name.contains("claim"));

    // Only marks prove that the later checkpoint has replaced those epochs.
    assertThat(restored(LATEST).run(NAMES))
        .containsExactlyInAnyOrderElementsOf(level == Level.THIRD ? lost : kept);
    assertThatThrownBy(() -> mixed.follow(copy)).hasMessageContaining("put back");
  }

  /** The bucket does not go back with the disks, and is too little ahead to show it. */
  @Test
  void headersOfAHistoryThatWasGivenUpAreNeitherRestoredNorRebuiltNorCopied() {
    write("ann");
    Consumer<Runnable> disks = site.snapshot();
    Runnable objects = Stored.snapshot(site.bucket);
    for (int round = 0; round < 3; round++) {
      var _ = writeMany(site, "lost" + round + "-", 40);
    }
    MemoryBlobStore ahead = Stored.copyOf(site.bucket);
    disks.accept(() -> {
      objects.run();
      Stored.copy(ahead, site.bucket, name -> name.matches(".*/(epochs|changes)/.*"));
    });
    List<Object> names = new ArrayList<>(List.of("ann"));
    for (int round = 0; round < 4; round++) {
      names.addAll(writeMany(site, "kept" + round + "-", round == 0 ? 1 : 50));
      Site next = new Site(estate, 100 + restores++, newBucket());
      next.restoreByCopy(site.bucket, LATEST);
      assertThat(next.run(NAMES)).containsExactlyInAnyOrderElementsOf(names);
      next.lose();
      if (round == 0) {
        site.loseDisks();
        site.rebuild();
        assertThat(site.run(NAMES)).containsExactlyInAnyOrderElementsOf(names);
      }
    }
    site.follow(copy);
    assertThat(restored(LATEST).run(NAMES)).containsExactlyInAnyOrderElementsOf(names);
  }

  private List<Object> writeMany(Site into, String prefix, int count) {
    List<Object> names = new ArrayList<>();
    for (int each = 0; each < count; each++) {
      names.addAll(into.run("CREATE (p:Person {name: '" + prefix + each + "'}) RETURN p.name"));
    }
    estate.runFor(ARCHIVING);
    return names;
  }

  @Test
  void erasureWaitsForTheCopyOfAHistoryThatWasGivenUp() {
    write("ann");
    site.follow(copy);
    Consumer<Runnable> disks = site.snapshot();
    Runnable objects = Stored.snapshot(site.bucket);
    write("<secret>");

    assertThatThrownBy(() -> followAround(copy, () -> disks.accept(objects)))
        .hasMessageContaining("put back");

    assertThat(status().restorable()).isFalse();
    assertThatThrownBy(site::erase).hasMessageContaining("has not been pruned");
  }

  /** Two simulations with one seed are one cluster, until they are told different things. */
  @Test
  void aTwinThatHasGoneAnotherWayIsRefused() {
    Site twin = new Site(new Estate(), 1, newBucket());
    assertThat(twin.id()).isEqualTo(site.id());
    write("ann");
    site.follow(copy);
    requireRefusal(copy, () -> twin.follow(copy), "gone another way");

    // Now the mark of the copy's checkpoint is no evidence against it.
    write("bob");
    site.follow(copy);
    for (long version = check(LATEST).version(); version > 0; version--) {
      twin.run("CREATE (:Person {name: 'cy'})");
    }
    requireRefusal(copy, () -> twin.follow(copy), "put back");
  }

  @Test
  void aClusterAtAnEarlierLevelIsRefused() {
    Site old = Site.ofLevel(Level.SECOND, estate, 2, newBucket());

    requireRefusal(copy, () -> old.follow(copy), "admin finalize");
  }

  private static void requireRefusal(MemoryBlobStore bucket, Runnable command, String reason) {
    List<String> before = bucket.names();
    assertThatThrownBy(command::run).isInstanceOf(BulkException.class).hasMessageContaining(reason);
    assertThat(bucket.names()).isEqualTo(before);
  }

  private void write(String name) {
    site.run("CREATE (:Person {name: '" + name + "'})");
    estate.runFor(ARCHIVING);
  }

  private FollowerStatus status() {
    return site.followers().getFirst();
  }

  private RestorePoint check(PointChoice choice) {
    return check(copy, choice);
  }

  private static RestorePoint check(BlobStore bucket, PointChoice choice) {
    try (HistoryRestore restore = new HistoryRestore(bucket, choice, Progress.SILENT)) {
      return restore.check();
    }
  }

  private Site restored(PointChoice choice) {
    Site next = new Site(estate, 100 + restores++, newBucket());
    next.restoreByCopy(copy, choice);
    return next;
  }

  private static MemoryBlobStore newBucket() {
    return new MemoryBlobStore(Runnable::run);
  }
}
