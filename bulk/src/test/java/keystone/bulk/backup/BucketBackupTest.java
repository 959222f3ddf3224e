package keystone.bulk.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.s3.S3BlobStore;
import keystone.blob.s3.S3Settings;
import keystone.blob.service.BlobServer;
import keystone.blob.service.BlobSettings;
import keystone.model.io.Level;
import keystone.store.history.HistoryLayout;
import keystone.store.history.Notice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a bucket of backups keeps, reuses and refuses (K10 to K12). */
final class BucketBackupTest {
  private static final int ALL = Integer.MAX_VALUE;
  private static final String DESCRIPTION = "history/checkpoints/";
  private static final String REMOVAL = "history/backups/removal-";

  private final AtomicLong storeMillis = new AtomicLong();
  private final MemoryBlobStore vault = new MemoryBlobStore(Runnable::run, storeMillis::get);
  private final BackedUpCluster first = new BackedUpCluster(0xa);
  private final BackedUpCluster second = new BackedUpCluster(0xb);

  @Test
  void keepRemovesEarlierBackupsWithAllThatOnlyTheyNeed() {
    put("000000000000000a/notes.txt", new byte[1]);
    first.holding(1, 2).backUp(vault, "monday", 1);
    put(first.name(9), new byte[1]);

    BucketBackup.Result made = first.holding(2, 3).backUp(vault, "tuesday", 1);

    assertThat(made.copiedBytes()).isEqualTo(made.sizeBytes() / 2);
    assertThat(first.check(vault, "tuesday")).isEqualTo(made.version());
    assertThat(vault.names())
        .filteredOn(name -> !name.startsWith("history/"))
        .containsOnly(first.name(2), first.name(3), "000000000000000a/notes.txt");
    assertThat(vault.names())
        .filteredOn(name -> name.matches("history/(backups|checkpoints).*"))
        .hasSize(2);
    assertThat(first.checkpoints()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"50, before its backup", "500, another way"})
  void aClusterThatWasPutBackIsRefused(long version, String reason) {
    long made = first.holding(1).backUp(vault, "monday", 1).version();
    first.office = 2;
    first.version = version;

    assertThatThrownBy(() -> first.holding(2).backUp(vault, null, 1)).hasMessageContaining(reason);
    assertThat(first.check(vault, "monday")).isEqualTo(made);
  }

  @Test
  void aCopyNeitherRemovesItsOriginalsBackupNorTakesItForItsOwn() {
    long made = first.holding(1).backUp(vault, "before", 1).version();
    first.ownerEpoch = 1;
    first.office = 2;

    first.holding(2).backUp(vault, "after", 1);

    assertThat(first.check(vault, "before")).isEqualTo(made);
    assertThatThrownBy(() -> first.backUp(vault, "before", 1)).hasMessageContaining("another copy");
  }

  @Test
  void anObjectInAnotherClustersFolderGoesWithTheLastBackupThatNamesIt() {
    long made = second.holding(List.of(first.name(1))).backUp(vault, "seeded", 1).version();

    first.holding(2).backUp(vault, null, 1);
    assertThat(second.check(vault, "seeded")).isEqualTo(made);

    second.holding(3).backUp(vault, null, 1);
    assertThat(vault.names()).doesNotContain(first.name(1)).contains(first.name(2));
  }

  @Test
  void anotherClustersUnfinishedBackupKeepsItsObjects() {
    BlobStore slow = before("put " + DESCRIPTION, () -> first.holding(2).backUp(vault, null, 1));

    long made = second.holding(List.of(first.name(1))).backUp(slow, null, 1).version();

    assertThat(second.check(vault, "")).isEqualTo(made);
  }

  @Test
  void aRunThatALaterOneHasOvertakenFailsAndLeavesThatWhole() {
    BlobStore slow = before("put " + DESCRIPTION, () -> first.holding(2).backUp(vault, null, 1));

    assertThatThrownBy(() -> first.holding(1).backUp(slow, null, 1))
        .hasMessageContaining("none was made");

    assertThat(first.check(vault, "")).isEqualTo(first.version);
    assertThat(vault.names()).filteredOn(HistoryLayout::isDescription).hasSize(1);
  }

  @Test
  void aSlowBackupDoesNotRemoveItself() {
    BlobStore slow = before("put " + DESCRIPTION, () -> first.holding(2).backUp(vault, "quick", 1));

    long made = first.holding(1).backUp(slow, "slow", 1).version();

    assertThat(first.check(vault, "slow")).isEqualTo(made);
    assertThat(first.check(vault, "quick")).isGreaterThan(made);
  }

  @Test
  void aBackupThatEndsBeforeARemovalIsAnnouncedIsSpared() {
    first.holding(1).backUp(vault, null, 1);
    second.holding(List.of(first.name(1)));

    first.holding(2).backUp(before("put " + REMOVAL, () -> second.backUp(vault, null, 1)), null, 1);

    assertThat(second.check(vault, "")).isEqualTo(second.version);
  }

  @Test
  void noBackupReliesOnAnObjectThatIsBeingRemovedUntilTheRemovalLapses() {
    first.holding(1).backUp(vault, null, 1);
    second.holding(List.of(first.name(1)));
    BlobStore slow = before("delete " + first.name(1), () -> second.backUp(vault, null, 1));

    // The second's refusal also ends the first, as a kill would.
    assertThatThrownBy(() -> first.holding(2).backUp(slow, null, 1))
        .hasMessageContaining("another run is removing");
    storeMillis.addAndGet(BucketPruning.LAPSE.toMillis());

    assertThat(second.backUp(vault, null, 1).version()).isEqualTo(second.check(vault, ""));
    assertThat(vault.names()).noneMatch(HistoryLayout::isRemoval);
  }

  @ParameterizedTest
  @ValueSource(strings = {"put " + REMOVAL, "delete " + DESCRIPTION})
  void aRestoreInPlaceThatCouldStillReadItsDescriptionKeepsItsObjects(String step) {
    first.holding(1).backUp(vault, null, 1);
    String claim = "000000000000000a/claim-0";

    first.holding(2).backUp(before(step, () -> put(claim, new byte[1])), null, 1);

    assertThat(vault.names()).contains(first.name(1), claim);
  }

  @Test
  void nothingIsRemovedWhereAnEarlierReleaseHasRestoredInPlace() {
    first.holding(1).backUp(vault, null, 1);
    put(HistoryLayout.heir(0xc, 0xb), new byte[1]);

    first.holding(2).backUp(vault, null, 1);

    assertThat(vault.names()).contains(first.name(1));
  }

  @Test
  void noBackupGoesIntoFoldersThatARunningClusterSweeps() {
    put("000000000000000a/claim-0", new byte[1]);

    assertThatThrownBy(() -> second.holding(List.of(first.name(1))).backUp(vault, null, 1))
        .hasMessageContaining("shares objects");
    assertThat(second.checkpoints()).isEmpty();
  }

  @Test
  void damageFailsTheCheckAndIsMendedByTheNextBackup() {
    long made = first.holding(1).backUp(vault, "monday", ALL).version();
    damage(first.name(1));
    assertThatThrownBy(() -> first.check(vault, "monday")).hasMessageContaining("corrupt");

    assertThat(first.backUp(vault, "tuesday", ALL).copiedBytes()).isPositive();

    assertThat(first.check(vault, "monday")).isEqualTo(made);
  }

  @Test
  void anUnreadableDescriptionKeepsEveryObjectAndStopsNoBackup() {
    first.holding(1).backUp(vault, "monday", 1);
    damage(DESCRIPTION);

    assertThat(first.holding(2).backUp(vault, "tuesday", 1).version())
        .isEqualTo(first.check(vault, "tuesday"));
    assertThat(vault.names()).contains(first.name(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherListOfEndpointsIsRefused(boolean recorded, @TempDir Path folder) throws IOException {
    try (BlobServer one = BlobServer.start(BlobSettings.loopback(folder.resolve("one")));
        BlobServer two = BlobServer.start(BlobSettings.loopback(folder.resolve("two")));
        BlobStore both = open(one, two);
        BlobStore swapped = open(two, one);
        BlobStore onlyOne = open(one);
        BlobStore onlyTwo = open(two)) {
      long made =
          first.holding(IntStream.range(0, 16).toArray()).backUp(both, "monday", ALL).version();
      for (BlobStore each : recorded ? List.<BlobStore>of() : List.of(onlyOne, onlyTwo)) {
        each.list("history/endpoints/").join().forEach(object -> each.delete(object.name()).join());
      }
      first.holding(20);

      for (BlobStore wrong : List.of(swapped, onlyOne, onlyTwo)) {
        assertThatThrownBy(() -> first.backUp(wrong, null, ALL)).hasMessageContaining("endpoints");
      }

      first.backUp(both, null, ALL);
      assertThat(first.check(both, "monday")).isEqualTo(made);
    }
  }

  @Test
  void objectsThatWentToTheWrongEndpointAreMovedByTheNextBackup(@TempDir Path folder)
      throws IOException {
    try (BlobServer one = BlobServer.start(BlobSettings.loopback(folder.resolve("one")));
        BlobServer two = BlobServer.start(BlobSettings.loopback(folder.resolve("two")));
        BlobStore both = open(one, two);
        BlobStore right = open(one);
        BlobStore wrong = open(two)) {
      long made =
          first.holding(IntStream.range(0, 16).toArray()).backUp(both, "monday", ALL).version();
      List<BlobInfo> misplaced =
          right.list("").join().stream()
              .filter(object -> !object.name().startsWith("history/endpoints/"))
              .toList();
      for (BlobInfo object : misplaced) {
        Copies.transfer(right, object, wrong);
        right.delete(object.name()).join();
      }
      Copies.transfer(wrong, misplaced.getFirst(), right);
      (Endpoint.indexOf(REMOVAL + 1, 2) == 0 ? wrong : right)
          .put(REMOVAL + 1, Notice.removal(Set.of(first.name(99))).encode(), Priority.DURABILITY)
          .join();
      assertThatThrownBy(() -> first.check(both, "monday")).isInstanceOf(RuntimeException.class);

      first.holding(20).backUp(both, null, ALL);

      assertThat(first.check(both, "monday")).isEqualTo(made);
      assertThat(misplaced).allMatch(object -> Copies.find(wrong, object.name()).isEmpty());
    }
  }

  @Test
  void nothingIsMovedBetweenTwoAddressesOfOneStore() {
    String late = nameOnFirstOfTwo();
    put("history/endpoints/a-0-of-2", new byte[1]);
    put("history/endpoints/a-1-of-2", new byte[1]);
    BlobStore later =
        new ForwardingBlobStore(vault) {
          @Override
          public CompletableFuture<List<BlobInfo>> list(String prefix) {
            BucketBackupTest.this.put(late, new byte[1]);
            return super.list(prefix);
          }

          @Override
          public List<Endpoint> endpoints() {
            return List.of(new Endpoint("vault", "one", vault), new Endpoint("vault", "two", this));
          }
        };

    try (EndpointList endpoints = new EndpointList(later)) {
      endpoints.moveMisplaced(late::equals);
    }

    assertThat(vault.names()).contains(late);
  }

  @Test
  void aListThatIsRecordedBetweenTwoListingsIsNotTakenForAnother() {
    MemoryBlobStore other = new MemoryBlobStore(Runnable::run);
    BlobStore slow =
        new ForwardingBlobStore(other) {
          @Override
          public CompletableFuture<List<BlobInfo>> list(String prefix) {
            BucketBackupTest.this.put("history/endpoints/a-0-of-2", new byte[1]);
            Stream.of("history/endpoints/a-1-of-2", "history/endpoints/a")
                .forEach(name -> put(name, ByteBuffer.allocate(1), Priority.DURABILITY).join());
            return super.list(prefix);
          }
        };
    BlobStore both =
        new ForwardingBlobStore(vault) {
          @Override
          public List<Endpoint> endpoints() {
            return List.of(new Endpoint("vault", "one", vault), new Endpoint("vault", "two", slow));
          }
        };

    try (EndpointList endpoints = new EndpointList(both)) {
      assertThat(endpoints.check()).isTrue();
    }
  }

  @Test
  void aDamagedDescriptionBlocksOnlyTheNamesThatItMayHave() {
    long monday = first.holding(1).backUp(vault, "monday", ALL).version();
    first.holding(2).backUp(vault, null, ALL);
    List<String> earlier = List.copyOf(vault.names());
    first.holding(3).backUp(vault, "tuesday", ALL);
    List.copyOf(vault.names()).stream()
        .filter(name -> name.startsWith(DESCRIPTION) && !earlier.contains(name))
        .forEach(name -> put(name, new byte[] {1, 2, 3, 4, 5, 6, 7, 8, 9}));

    assertThat(first.check(vault, "monday")).isEqualTo(monday);
    assertThatThrownBy(() -> first.check(vault, "tuesday")).hasMessageContaining("damaged");
    assertThatThrownBy(() -> first.check(vault, "")).hasMessageContaining("damaged");
  }

  @Test
  void aBackupThatEndsDuringAnothersPruningKeepsItsPlan() {
    first.holding(1, 2, 3).backUp(vault, "slow", new BucketBackup.Share(0, 1000), ALL);
    first.beforeDrop = () -> first.backUp(vault, "slow", ALL);

    first.holding(4).backUp(vault, "quick", ALL);

    assertThat(vault.list("history/backups/").join()).hasSize(2);
  }

  @Test
  void aNameThatHasACompleteBackupIsRefused() {
    long made = first.holding(1).backUp(vault, "nightly", 1).version();

    assertThatThrownBy(() -> first.holding(2).backUp(vault, "nightly", 1))
        .hasMessageContaining("already has")
        .hasMessageContaining(Instant.ofEpochMilli(made).toString());

    assertThat(first.check(vault, "nightly")).isEqualTo(made);
    assertThat(first.checkpoints()).isEmpty();
  }

  @Test
  void aWorkerMayComeLateButNotTwice() {
    first.holding(1).backUp(vault, "monday", ALL);
    // No object is new, so the first worker completes the backup.
    long made = first.backUp(vault, "nightly", new BucketBackup.Share(0, 2), ALL).version();
    assertThat(first.backUp(vault, "nightly", new BucketBackup.Share(1, 2), ALL).version())
        .isEqualTo(made);

    first.holding(2);
    for (int[] share : new int[][] {{0, 2}, {1, 2}, {2, 3}}) {
      assertThatThrownBy(
              () -> first.backUp(vault, "nightly", new BucketBackup.Share(share[0], share[1]), ALL))
          .hasMessageContaining("already has");
    }

    first.backUp(vault, "tuesday", 1);
    assertThat(vault.list("history/shares/").join()).isEmpty();
  }

  @Test
  void beforeTheThirdLevelWorkersLeaveNoReceipts() {
    first.level = Level.SECOND.number();
    long made =
        first.holding().backUp(vault, "nightly", new BucketBackup.Share(0, 2), ALL).version();

    assertThat(first.backUp(vault, "nightly", new BucketBackup.Share(1, 2), ALL).version())
        .isEqualTo(made);
    assertThatThrownBy(() -> first.backUp(vault, "nightly", ALL))
        .hasMessageContaining("already has");
    assertThat(vault.list("history/shares/").join()).isEmpty();
  }

  @Test
  void aRunThatDiedBeforeItDroppedItsCheckpointIsFinishedByTheNext() {
    first.beforeDrop =
        () -> {
          throw new IllegalStateException("killed");
        };
    assertThatThrownBy(() -> first.holding(1).backUp(vault, "monday", 1)).hasMessage("killed");

    assertThat(first.backUp(vault, "monday", 1).version()).isEqualTo(first.check(vault, "monday"));
    assertThat(first.checkpoints()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMoveKeepsItsSourceUnlessTheCopyEqualsIt(boolean isMisread) {
    MemoryBlobStore other = new MemoryBlobStore(Runnable::run);
    String name = nameOnFirstOfTwo();
    byte[] sound = {1, 2, 3};
    other.put(name, ByteBuffer.wrap(sound), Priority.DURABILITY).join();
    if (!isMisread) {
      put(name, new byte[3]);
    }
    AtomicBoolean misreads = new AtomicBoolean(isMisread);
    BlobStore flaky =
        new ForwardingBlobStore(other) {
          @Override
          public CompletableFuture<byte[]> get(
              String object, long at, int length, Urgency urgency) {
            return misreads.getAndSet(false)
                ? CompletableFuture.completedFuture(new byte[length])
                : super.get(object, at, length, urgency);
          }

          @Override
          public List<Endpoint> endpoints() {
            return List.of(new Endpoint("vault", "one", vault), new Endpoint("vault", "two", this));
          }
        };

    try (EndpointList endpoints = new EndpointList(flaky)) {
      var _ = catchThrowable(() -> endpoints.moveMisplaced(name::equals));
    }

    assertThat(other.names()).contains(name);
    assertThat(vault.names().contains(name)).isEqualTo(!isMisread);
  }

  private String nameOnFirstOfTwo() {
    return IntStream.range(0, 100)
        .mapToObj(first::name)
        .filter(name -> Endpoint.indexOf(name, 2) == 0)
        .findFirst()
        .orElseThrow();
  }

  private static BlobStore open(BlobServer... servers) {
    return S3BlobStore.open(
        S3Settings.local(Stream.of(servers).map(BlobServer::endpoint).toList()));
  }

  /** The bucket, where something else happens just before the first request that starts so. */
  private BlobStore before(String request, Runnable meanwhile) {
    AtomicBoolean happened = new AtomicBoolean();
    return new ForwardingBlobStore(vault) {
      @Override
      public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
        sending("put " + name);
        return super.put(name, content, priority);
      }

      @Override
      public CompletableFuture<Void> delete(String name) {
        sending("delete " + name);
        return super.delete(name);
      }

      private void sending(String sent) {
        if (sent.startsWith(request) && !happened.getAndSet(true)) {
          meanwhile.run();
        }
      }
    };
  }

  private void damage(String prefix) {
    BlobInfo object = vault.list(prefix).join().getFirst();
    byte[] bytes = Copies.unlessGone(vault, object).orElseThrow();
    bytes[12] ^= 1;
    put(object.name(), bytes);
  }

  private void put(String name, byte[] bytes) {
    vault.put(name, ByteBuffer.wrap(bytes), Priority.DURABILITY).join();
  }
}
