package keystone.sim.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.lease.Markers;
import keystone.bulk.backup.PointChoice;
import keystone.bulk.cluster.ClusterImportTarget;
import keystone.bulk.cluster.ClusterSession;
import keystone.model.VertexId;
import keystone.model.access.AccessPolicy;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.model.catalog.Unique;
import keystone.model.io.Level;
import keystone.store.history.Description;
import keystone.store.history.HistoryLayout;
import keystone.store.history.StoredHistory;
import keystone.store.manifest.BucketLayout;
import keystone.wire.directory.OwnerRecord;
import keystone.wire.storage.BucketResidue;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores that are interrupted, or that meet damage or a cluster with users (A9, K8). */
@Timeout(900)
final class RestoreTest {
  private static final String NAMES = "MATCH (p:Person) RETURN p.name";

  private final Estate estate = new Estate();
  private final MemoryBlobStore bucket = new MemoryBlobStore(Runnable::run);
  private final Site source = new Site(estate, 1, bucket);
  private final Site target = new Site(estate, 2, bucket);
  private final PointChoice latest = new PointChoice(Instant.MAX, null, source.id());

  @BeforeEach
  void write() {
    source.run("CREATE (:Person {name: 'Ada'})");
    awaitArchive();
  }

  @Test
  void aRunThatDiedAfterItsAttachIsFinishedByTheNext() {
    dieBefore("history/restores/.*/[1-9][0-9]*");

    target.restoreInPlace(bucket, latest);

    assertThat(target.erase()).isEqualTo(BucketResidue.NONE);
    assertThat(target.run(NAMES)).containsExactly("Ada");
  }

  @Test
  void theNodesFinishItIfNobodyRunsItAgain() {
    dieBefore("history/restores/.*/[1-9][0-9]*");

    target.until(() -> target.history().inheritance().clusters().contains(source.id()));

    assertThat(new StoredHistory(bucket).restoredAt(target.id()).orElseThrow()).isPositive();
  }

  @Test
  void theNextRunOpensItThoughItsSourceHasBeenDeleted() {
    dieBefore("history/restores/.*/[1-9][0-9]*");
    source.lose();
    target.until(() -> target.history().inheritance().clusters().contains(source.id()));
    assertThat(target.erase()).isEqualTo(BucketResidue.NONE);

    Throwable failure = catchThrowable(() -> target.restoreInPlace(bucket, latest));

    assertThat(target.run(NAMES)).containsExactly("Ada");
    assertThat(failure).hasMessageContaining("the cluster now serves");
  }

  @Test
  void orThoughItsBackupIsGone(@TempDir Path folder) throws IOException {
    Path backups = folder.resolve("backups");
    source.backUp(backups);
    BlobStore fatal = fatalAt("history/restores/.*/[1-9][0-9]*");
    assertThatThrownBy(() -> target.restoreFrom(backups, fatal)).hasMessage("killed");
    Files.move(backups, folder.resolve("elsewhere"));
    assertThatThrownBy(() -> target.run(NAMES)).hasMessageContaining("restore has not finished");

    Throwable failure = catchThrowable(() -> target.restoreFrom(backups, bucket));

    assertThat(target.run(NAMES)).containsExactly("Ada");
    assertThat(failure).hasMessageContainingAll("no finished backup", "the cluster now serves");
  }

  @Test
  void butNotOneThatNeverGotItsGraph() {
    dieBefore("history/heirs/.*");

    assertThatThrownBy(
            () -> target.restoreInPlace(bucket, new PointChoice(Instant.EPOCH, null, null)))
        .hasMessageContaining("holds no graph");

    assertThatThrownBy(() -> target.run(NAMES)).hasMessageContaining("restore has not finished");
  }

  @Test
  void aFinishedRestoreIsNotReportedTwice() {
    target.restoreInPlace(bucket, latest);

    assertThatThrownBy(() -> target.restoreInPlace(bucket, latest))
        .hasMessageContaining("has been written to");
  }

  @Test
  void soIsOneThatDiedBetweenTheSchemaAndTheAttach() {
    source.run("CREATE CONSTRAINT FOR (p:Person) REQUIRE p.name IS UNIQUE");
    source.run("CREATE INDEX FOR (p:Person) ON (p.age)");
    awaitArchive();
    dieBefore("history/heirs/.*");

    target.restoreInPlace(bucket, latest);

    assertThat(target.erase()).isEqualTo(BucketResidue.NONE);
    assertThat(target.run(NAMES)).containsExactly("Ada");
    assertThatThrownBy(() -> target.run("CREATE (:Person {name: 'Ada'})"))
        .hasMessageContaining("already exists");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"CREATE (:Person {name: 'Stray'})", "CREATE INDEX FOR (p:Person) ON (p.name)"})
  void butNotOnceAClusterOfTheSecondLevelHasBeenChanged(String change) {
    MemoryBlobStore older = new MemoryBlobStore(Runnable::run);
    Site first = Site.ofLevel(Level.SECOND, estate, 3, older);
    first.run("CREATE (:Person {name: 'Ada'})");
    Site next = Site.ofLevel(Level.SECOND, estate, 4, older);
    awaitArchive();
    PointChoice point = new PointChoice(Instant.MAX, null, first.id());
    assertThatThrownBy(
            () -> next.restoreInPlace(Interruptions.fatalAt(older, "history/heirs/.*"), point))
        .hasMessage("killed");
    next.until(() -> next.catalog().fences().isEmpty());
    next.run(change);

    assertThatThrownBy(() -> next.restoreInPlace(older, point))
        .hasMessageContaining("Restore into a new one");
    assertThat(next.history().inheritance().clusters()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"history/heirs/.*", "history/restores/.*/[1-9][0-9]*"})
  void aClusterIsUsedForNothingUntilItsRestoreHasEnded(String death, @TempDir Path folder) {
    dieBefore(death);
    target.until(() -> !target.catalog().isClosed(Catalog.UNLABELLED));

    List<ThrowingCallable> uses =
        List.of(
            () -> target.run(NAMES),
            () -> target.run("CREATE (:Person {name: 'Stray'})"),
            () -> target.run("CREATE INDEX FOR (p:Person) ON (p.name)"),
            () -> target.backUp(new MemoryBlobStore(Runnable::run), "monday", 1, 1),
            () -> target.backUp(folder.resolve("backups")),
            () -> target.export(folder.resolve("export")),
            () -> target.command(ClusterImportTarget::new));
    uses.forEach(use -> assertThatThrownBy(use).hasMessageContaining("restore has not finished"));

    target.restoreInPlace(bucket, latest);
    assertThat(target.run(NAMES)).containsExactly("Ada");
  }

  @Test
  void aRunThatDiedAfterItsAttachIsFinishedThoughItsSegmentsHaveBeenRewritten() {
    BlobStore fatal = fatalAt("history/restores/.*/[1-9][0-9]*");
    loseSourceDuringABuild();
    assertThatThrownBy(() -> target.restoreByCopy(bucket, fatal, latest)).hasMessage("killed");
    // The build adds segments, and the erasure merges the restored ones with them.
    target.until(() -> target.catalog().uniques().stream().allMatch(Unique::isReady));
    assertThat(target.erase()).isEqualTo(BucketResidue.NONE);
    assertThat(target.objectsInUse())
        .isNotEmpty()
        .noneMatch(name -> BucketLayout.isImported(name) || BucketLayout.isStaged(name));

    target.restoreByCopy(bucket, latest);

    assertThat(target.run(NAMES)).hasSize(201);
  }

  @Test
  void theHistoryOfAClusterThatNeverGotItsGraphIsNotRestored() {
    dieBefore("history/heirs/.*");
    awaitArchive();
    target.lose();
    Site next = new Site(estate, 3, bucket);

    assertThatThrownBy(
            () -> next.restoreByCopy(bucket, new PointChoice(Instant.MAX, null, target.id())))
        .hasMessageContaining("holds no graph");
    next.restoreInPlace(bucket, new PointChoice(Instant.MAX, null, null));
    assertThat(next.run(NAMES)).containsExactly("Ada");
  }

  @Test
  void alsoIfAConstraintWasBeingBuilt() {
    loseSourceDuringABuild();
    dieBefore("history/heirs/.*");
    target.until(() -> target.catalog().uniques().stream().allMatch(Unique::isReady));

    target.restoreInPlace(bucket, latest);

    assertThat(target.run(NAMES)).hasSize(201);
    target.until(() -> target.catalog().uniques().stream().allMatch(Unique::isReady));
    assertThatThrownBy(() -> target.run("CREATE (:Person {name: 'Ada'})"))
        .hasMessageContaining("already exists");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoIfAVertexWasLockedForItsDelete(boolean aProxyOpensIt) {
    source.killProxy();
    int person = source.catalog().labels().token("Person");
    long digest = CatalogLock.digestsOf(List.of(VertexId.of(person, 1))).getFirst();
    source.lockVertex(digest);
    awaitArchive();
    if (!aProxyOpensIt) {
      target.killProxy();
    }
    dieBefore("history/heirs/.*");
    if (aProxyOpensIt) {
      target.until(() -> target.catalog().locks().isEmpty());
      target.killProxy();
    }

    target.restoreInPlace(bucket, latest);

    assertThat(target.objectsInUse()).isNotEmpty();
    assertThat(target.catalog().locks()).flatMap(CatalogLock::digests).containsExactly(digest);
  }

  @Test
  void aCopyOfWhatWasThenTheLatestIsFinished() {
    BlobStore fatal = fatalAt("history/restores/.*/[1-9][0-9]*");
    assertThatThrownBy(() -> target.restoreByCopy(bucket, fatal, latest)).hasMessage("killed");
    source.run("CREATE (:Person {name: 'Bo'})");
    awaitArchive();

    assertThatThrownBy(() -> target.restoreInPlace(bucket, latest))
        .hasMessageContaining("of another time");
    target.restoreByCopy(bucket, latest);

    assertThat(target.run(NAMES)).containsExactly("Ada");
  }

  @Test
  void butAnEarlierPointDoesNotPassForTheLatest() {
    source.run("CALL keystone.checkpoint('old')");
    source.run("CREATE (:Person {name: 'Bo'})");
    awaitArchive();
    BlobStore fatal = fatalAt("history/restores/.*/[1-9][0-9]*");
    PointChoice old = new PointChoice(Instant.MAX, "old", source.id());
    assertThatThrownBy(() -> target.restoreByCopy(bucket, fatal, old)).hasMessage("killed");

    assertThatThrownBy(() -> target.restoreByCopy(bucket, latest))
        .hasMessageContaining("of another time");
  }

  @Test
  void anUnfinishedBackupIsCalledSo() {
    MemoryBlobStore backups = new MemoryBlobStore(Runnable::run);
    source.backUp(backups, "monday", 1_000, 1);

    assertThatThrownBy(() -> target.restoreByCopy(backups, latest))
        .hasMessageContaining("only an unfinished backup");
  }

  @Test
  void alsoIfTheLatestTimeHasMovedOn() {
    source.run("CREATE INDEX gone FOR (p:Person) ON (p.name)");
    source.run("CALL keystone.checkpoint('once the latest')");
    source.run("DROP INDEX gone");
    source.run("CREATE (:Person {name: 'Bo', age: 7})");
    awaitArchive();
    dieBefore("history/heirs/.*", new PointChoice(Instant.MAX, "once the latest", source.id()));

    target.restoreInPlace(bucket, latest);

    assertThat(target.run(NAMES)).containsExactlyInAnyOrder("Ada", "Bo");
    assertThat(target.run("MATCH (p {age: 7}) RETURN p.name")).containsExactly("Bo");
    assertThat(target.catalog().indexes()).isEmpty();
  }

  @Test
  void aClusterThatCanStillTakeAnotherGraphIsNoHeir() {
    dieBefore("history/restores/.*/from-.*");
    target.restoreByCopy(bucket, latest);
    Site heir = new Site(estate, 3, bucket);

    heir.restoreInPlace(bucket, latest);

    assertThat(heir.history().inheritance().clusters()).containsExactly(source.id());
  }

  @Test
  void aRebuildStartsOnlyFromACheckpointThatTheDirectoryLists() {
    source.loseDisks();
    long version = source.history().archive().frontier();
    bucket
        .put(
            new HistoryLayout(source.id(), 0).description(version, 0, 7),
            ByteBuffer.allocate(1),
            Priority.BACKGROUND)
        .join();

    source.rebuild();

    assertThat(source.run(NAMES)).containsExactly("Ada");
  }

  @Test
  void aCheckpointThatLacksAnObjectIsPassedOver() {
    source.run("CALL keystone.checkpoint('stale')");
    source.run("CREATE (:Person {name: 'Grace'})");
    awaitArchive();
    source.lose();
    Description stale =
        new StoredHistory(bucket).named(source.id(), "stale").orElseThrow().checkpoint();
    bucket.delete(stale.objectSizes().firstKey()).join();

    target.restoreByCopy(bucket, latest);

    assertThat(target.run(NAMES)).containsExactlyInAnyOrder("Ada", "Grace");
  }

  @Test
  void aDamagedBackupIsNeitherCopiedNorUsedInPlace() {
    Site away = new Site(estate, 3, new MemoryBlobStore(Runnable::run));
    source.backUp(away.bucket, "monday", 1, 1);
    BlobInfo object =
        away.bucket.list("").join().stream()
            .filter(each -> BucketLayout.isOfGraph(each.name()))
            .findFirst()
            .orElseThrow();
    byte[] bytes =
        away.bucket.get(object.name(), 0, (int) object.sizeBytes(), Urgency.BACKGROUND).join();
    bytes[12] ^= 1;
    away.bucket.put(object.name(), ByteBuffer.wrap(bytes), Priority.BACKGROUND).join();

    assertThatThrownBy(() -> target.restoreByCopy(away.bucket, latest))
        .hasMessageContaining("corrupt");
    assertThatThrownBy(() -> away.restoreInPlace(away.bucket, latest))
        .hasMessageContaining("corrupt");
  }

  @Test
  void theRolesAndAuditRulesOfAGraphWithoutUsersJoinTheClustersOwn() {
    source.run("CREATE ROLE support");
    source.run("DENY READ {name} ON GRAPH * NODES Person TO support");
    source.run("CALL keystone.setAudit({label: 'Person', property: 'name'})");
    awaitArchive();
    target.run("CREATE ROLE operators");
    target.run("CALL keystone.setUser('root', {password: 'long enough', role: 'admin'})");

    target.restoreByCopy(bucket, latest);

    AccessPolicy restored = target.catalog().access();
    assertThat(restored.role("operators")).isNotNull();
    assertThat(restored.withRole("operators", null)).isEqualTo(source.catalog().access());
    assertThat(target.catalog().user("root")).isNotNull();
  }

  @Test
  void anHeirErasesWhatADiscardedClustersRestoreHadReplayed() {
    dieBefore("history/heirs/.*");
    target.lose();
    assertThat(uploadsOfTarget()).isNotEmpty();
    Site heir = new Site(estate, 3, bucket);
    heir.restoreInPlace(bucket, latest);

    assertThat(heir.erase()).isEqualTo(BucketResidue.NONE);

    assertThat(uploadsOfTarget()).isEmpty();
    assertThat(heir.missingObjects()).isEmpty();
  }

  @Test
  void anErasureReportsAnUnfinishedCopyAndLeavesItToGoOn() {
    BlobStore fatal = fatalAt("history/restores/.*/from-.*");
    assertThatThrownBy(() -> target.restoreByCopy(bucket, fatal, latest)).hasMessage("killed");
    target.lose();

    assertThat(source.erase().kept())
        .singleElement()
        .asString()
        .contains("%016x".formatted(target.id()));
    assertThat(uploadsOfTarget()).isNotEmpty();
  }

  @Test
  void ofTwoOverlappingRestoresInPlaceOnlyOneGetsTheObjects() {
    Site rival = new Site(estate, 3, bucket);
    AtomicBoolean overtaken = new AtomicBoolean();
    BlobStore slow =
        before(
            "history/restores/.*/from-.*",
            () -> {
              if (!overtaken.getAndSet(true)) {
                estate.meanwhile(() -> rival.restoreInPlace(bucket, latest));
              }
            });

    assertThatThrownBy(() -> target.restoreInPlace(slow, latest))
        .hasMessageContaining("another restore in place");

    assertThat(target.history().inheritance().clusters()).isEmpty();
    assertThat(rival.erase()).isEqualTo(BucketResidue.NONE);
    assertThat(rival.run(NAMES)).containsExactly("Ada");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDescriptionThatIsDroppedOrDamagedAfterTheListingIsPassedOver(boolean dropped) {
    source.run("CALL keystone.checkpoint('brief')");
    source.run("CREATE (:Person {name: 'Grace'})");
    awaitArchive();
    source.lose();
    String last =
        HistoryLayout.parse(
                bucket.list(new HistoryLayout(source.id(), 0).descriptionFolder()).join())
            .stream()
            .max(StoredHistory.IN_ORDER)
            .orElseThrow()
            .object()
            .name();
    BlobStore view =
        new ForwardingBlobStore(bucket) {
          @Override
          public CompletableFuture<byte[]> get(
              String name, long offset, int length, Urgency urgency) {
            if (name.equals(last)) {
              (dropped ? delete(name) : put(name, ByteBuffer.allocate(length), Priority.BACKGROUND))
                  .join();
            }
            return super.get(name, offset, length, urgency);
          }
        };

    target.restoreByCopy(view, latest);

    assertThat(target.run(NAMES)).containsExactlyInAnyOrder("Ada", "Grace");
  }

  @Test
  void noClusterOfAChainTakesTheBucketBack() {
    target.restoreInPlace(bucket, latest);
    awaitArchive();
    Site last = new Site(estate, 3, bucket);
    last.restoreInPlace(bucket, new PointChoice(Instant.MAX, null, target.id()));

    for (Site retired : List.of(source, target)) {
      assertThatThrownBy(retired::takeBucket).hasMessageContaining("%016x".formatted(last.id()));
    }
    last.takeBucket();
    assertThat(last.missingObjects()).isEmpty();
  }

  @Test
  void aRestoreInPlaceFailsIfItsSourceHasTakenTheBucketBackMeanwhile() {
    BlobStore slow =
        before("history/restores/.*/from-.*", () -> estate.meanwhile(source::markBucket));

    assertThatThrownBy(() -> target.restoreInPlace(slow, latest))
        .hasMessageContaining("has taken the bucket back");

    assertThat(target.objectsInUse()).isEmpty();
    assertThat(new StoredHistory(bucket).family(source.id())).containsOnly(source.id());
  }

  /** The source looks only for the owner epoch that follows its own. */
  @Test
  void aLateMarkerDoesNotGiveTheBucketBackWhateverTheHeirsOwnerEpoch() {
    OwnerRecord ofSource = source.command(ClusterSession::ownerRecord);
    target.takeBucket();
    target.restoreInPlace(bucket, latest);

    Markers markers = new Markers(bucket, source.id());
    markers.write(ofSource).join();

    assertThat(markers.judge(ofSource).join().permitsWrites()).isFalse();
  }

  private void loseSourceDuringABuild() {
    source.run("UNWIND range(1, 200) AS n CREATE (:Person {name: 'p' + n})");
    source.start("CREATE CONSTRAINT FOR (p:Person) REQUIRE p.name IS UNIQUE");
    source.until(() -> !source.catalog().uniques().isEmpty());
    source.killProxy();
    awaitArchive();
    source.lose();
  }

  private List<String> uploadsOfTarget() {
    return bucket.names().stream()
        .filter(name -> BucketLayout.isOfGraph(name) && BucketLayout.isOfCluster(name, target.id()))
        .toList();
  }

  private void dieBefore(String upload) {
    dieBefore(upload, latest);
  }

  private void dieBefore(String upload, PointChoice choice) {
    assertThatThrownBy(() -> target.restoreInPlace(fatalAt(upload), choice)).hasMessage("killed");
  }

  private BlobStore fatalAt(String upload) {
    return Interruptions.fatalAt(bucket, upload);
  }

  private BlobStore before(String upload, Runnable event) {
    return Interruptions.before(bucket, upload, event);
  }

  private void awaitArchive() {
    estate.runFor(Duration.ofSeconds(5));
  }
}
