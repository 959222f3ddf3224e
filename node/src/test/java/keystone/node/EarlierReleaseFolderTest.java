package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import keystone.directory.client.ReadVersion;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.node.replica.NodeSettings;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.Placement;
import keystone.wire.storage.Outcome;
import keystone.wire.storage.Prepare;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An earlier release kept no list of its log's files, and no positions in the directory (P7). */
final class EarlierReleaseFolderTest {
  private static final NodeSettings NO_FLUSHES = NodeSettings.withMemory(64 << 20);

  private SimCluster cluster = new SimCluster(1, 3, 2, NO_FLUSHES);
  private Ledger ledger = new Ledger(cluster);
  private List<SimCluster.Machine> all = cluster.machines;

  @Test
  void wholeFoldersOpen() throws IOException {
    writeTwoFilesAndStop();
    all.forEach(SimCluster.Machine::restart);

    ledger.checkAll();
  }

  @Test
  void twoThatLackTheirNewestFileWaitForTheThird() throws IOException {
    writeTwoFilesAndStop();
    for (SimCluster.Machine machine : all.subList(0, 2)) {
      deleteNewestFile(machine);
      machine.restart();
    }
    assertStaysDown();

    all.getLast().restart();
    ledger.checkAll();
  }

  @Test
  void logsThatLackTheirOldestFileAreSetAside() throws IOException {
    writeTwoFilesAndStop();
    for (SimCluster.Machine machine : all) {
      machine.disk.delete(EarlierRelease.logFiles(machine.disk).getFirst());
      machine.restart();
      assertThat(machine.disk.list()).contains("damaged-identity");
    }

    assertStaysDown();
  }

  @Test
  void logsThatHaveLostEveryTraceOfAPartitionDoNotMakeItEmpty() throws IOException {
    ledger.write(5);
    all.forEach(SimCluster.Machine::losePower);
    // Each start makes a new file. One that hears of no partition leaves it empty.
    cluster.simulation.network().setTap((_, _, _) -> false);
    all.forEach(SimCluster.Machine::restart);
    EarlierRelease.leave(cluster);
    cluster.simulation.network().setTap((_, _, _) -> true);
    for (SimCluster.Machine machine : all) {
      machine.disk.delete(EarlierRelease.logFiles(machine.disk).getFirst());
      machine.restart();
    }

    assertStaysDown();
  }

  @Test
  void aLogThatNamesAnotherClustersObjectsIsRefused() throws IOException {
    SimCluster other = new SimCluster(2, 3, 2);
    new Ledger(other).write(40);
    other.runFor(1_000);

    assertIsRefused(other);
  }

  @Test
  void soIsOneOfALaterEpoch() throws IOException {
    SimCluster other = new SimCluster(2, 3, 2, NO_FLUSHES);
    for (int i = 0; i < 10; i++) {
      other.machines.get(i % 3).restart();
      other.settle();
    }

    assertIsRefused(other);
  }

  /** Its log is shorter than its peers', or longer. */
  @ParameterizedTest
  @ValueSource(ints = {20, 600})
  void oneWithNeitherKeepsItsPartitionsDownUntilItIsGone(int foreignWrites) throws IOException {
    SimCluster other = new SimCluster(2, 3, 2, NO_FLUSHES);
    new Ledger(other).write(foreignWrites);
    outrun(other);
    startWithALogOf(other);

    assertStaysDownUntilTheFirstIsEmptied();
  }

  @Test
  void soItDoesBesidePeersThatHaveFlushed() throws IOException {
    use(new SimCluster(1, 3, 2));
    SimCluster other = new SimCluster(2, 3, 2, NO_FLUSHES);
    new Ledger(other).write(600);
    abortTransactions(600);
    outrun(other);
    startWithALogOf(other);

    assertStaysDownUntilTheFirstIsEmptied();
  }

  /**
   * The directory has never heard of its writes, or even of their session. It stays down though
   * failed writes then take the same numbers.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andBesidePeersThatHoldNoWrite(boolean ofALaterSession) throws IOException {
    SimCluster other = new SimCluster(2, 3, 2, NO_FLUSHES);
    if (ofALaterSession) {
      other.newClient();
    }
    new Ledger(other).write(20);
    outrun(other);
    cluster.forgetRecentCommits();
    replaceFirstLogAndStart(other);
    abortTransactions(20);

    assertStaysDownUntilTheFirstIsEmptied();
  }

  /** Their ids then prove nothing, but their versions do. */
  @Test
  void alsoIfThisClusterHasAbortedTransactionsOfTheSameNumbers() throws IOException {
    SimCluster other = new SimCluster(2, 3, 2, NO_FLUSHES);
    new Ledger(other).write(20);
    abortTransactions(20);
    outrun(other);
    replaceFirstLogAndStart(other);

    assertThat(all).allMatch(machine -> machine.process.isAlive());
    assertStaysDownUntilTheFirstIsEmptied();
  }

  /** Its members' logs then differ in their tails, and in how far they are sealed. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aClusterThatFellApartUnderLoadRaisesNoFalseAlarm(int seed) throws IOException {
    fallApartAndOpen(seed, () -> {});
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void norIfOneOfItsNodesThenStartsEmpty(int seed) throws IOException {
    fallApartAndOpen(seed, () -> all.getLast().disk = cluster.simulation.newDisk());
  }

  private void fallApartAndOpen(int seed, Runnable whileStopped) throws IOException {
    use(new SimCluster(seed, 4, 6, seed % 2 == 0 ? NO_FLUSHES : NodeSettings.tiny()));
    ledger.keepWriting(8);
    cluster.runFor(40L * seed);
    all.get(seed % 4).process.pause();
    cluster.runFor(90L * seed);
    all.get(seed % 4).process.resume();
    for (SimCluster.Machine machine : all) {
      cluster.runFor(5L * seed * seed);
      machine.losePower();
    }
    EarlierRelease.leave(cluster);
    whileStopped.run();
    all.forEach(SimCluster.Machine::restart);
    ledger.stopWriting();

    ledger.checkAll();
  }

  @Test
  void threeThatLackTheirNewestFileStayDown() throws IOException {
    writeTwoFilesAndStop();
    all.forEach(EarlierReleaseFolderTest::deleteNewestFile);
    all.forEach(SimCluster.Machine::restart);
    cluster.runFor(10_000);

    assertStaysDown();
  }

  @Test
  void alsoIfOtherNodesHaveTheLastCommit() throws IOException {
    use(new SimCluster(1, 8, 8, NO_FLUSHES));
    writeTwoFilesAndStop();
    cluster.forgetRecentCommits();
    startWithoutNewestFilesOfPartition0();

    assertThat(isDown()).isTrue();
  }

  @Test
  void alsoIfNoLostWriteHadAnEdgeToTheirPartitions() throws IOException {
    writeLoneVerticesAndStop();
    startWithoutNewestFilesOfPartition0();
    assertThat(isDown()).isTrue();
  }

  @Test
  void alsoIfManyCommitsFollow() throws IOException {
    use(new SimCluster(1, 8, 8, NO_FLUSHES));
    writeOneFileAndRestart();
    Placement lost = cluster.image().placement(0);
    int spared =
        cluster.image().placements().stream()
            .filter(at -> !lost.targets().containsAll(at.targets()))
            .findFirst()
            .orElseThrow()
            .partition();
    List<Long> versions = new ArrayList<>(writeLoneVertices(0, 1));
    versions.addAll(writeLoneVertices(spared, 300));
    cluster.runFor(1_000);
    EarlierRelease.leave(cluster);
    cluster.rememberCommits(versions);
    startWithoutNewestFilesOfPartition0();
    assertThat(isDown()).isTrue();
  }

  @Test
  void alsoIfAnotherNodeStartsEmpty() throws IOException {
    writeTwoFilesAndStop();
    all.forEach(EarlierReleaseFolderTest::deleteNewestFile);
    all.getLast().disk = cluster.simulation.newDisk();
    all.forEach(SimCluster.Machine::restart);
    cluster.runFor(10_000);
    assertStaysDown();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesThatStartLateAreJudgedToo(boolean whole) throws IOException {
    writeLoneVerticesAndStop();
    List<SimCluster.Machine> late =
        cluster.image().placement(0).inSync().stream().map(cluster::machineOf).toList();
    all.stream().filter(machine -> !late.contains(machine)).forEach(SimCluster.Machine::restart);
    cluster.runFor(15_000);
    if (!whole) {
      late.forEach(EarlierReleaseFolderTest::deleteNewestFile);
    }
    late.forEach(SimCluster.Machine::restart);
    cluster.runFor(5_000);
    assertThat(cluster.image().placements())
        .allMatch(at -> cluster.image().liveCopies(at) == (whole ? 3 : 0));
  }

  @Test
  void aPartitionWithNoLogLeftDoesNotHoldBackTheOthers() throws IOException {
    writeLoneVerticesAndStop();
    List<Integer> emptied = cluster.image().placement(0).targets();
    cluster
        .image()
        .placement(0)
        .inSync()
        .forEach(copy -> cluster.machineOf(copy).disk = cluster.simulation.newDisk());
    all.forEach(SimCluster.Machine::restart);
    cluster.runFor(5_000);
    assertThat(cluster.image().placements())
        .allMatch(at -> (cluster.image().liveCopies(at) == 0) == emptied.containsAll(at.targets()));
  }

  /** Other partitions have opened by then, so the first start's wait for every node is over. */
  @Test
  void twoFoldersThatAreFoundLaterStillWaitForTheThird() throws IOException {
    use(new SimCluster(1, 8, 8, NO_FLUSHES));
    writeTwoFilesAndStop();
    List<SimCluster.Machine> mislaid =
        cluster.image().placement(0).inSync().stream().map(cluster::machineOf).toList();
    var folders = mislaid.stream().map(machine -> machine.disk).toList();
    mislaid.subList(0, 2).forEach(EarlierReleaseFolderTest::deleteNewestFile);
    mislaid.forEach(machine -> machine.disk = cluster.simulation.newDisk());
    all.forEach(SimCluster.Machine::restart);
    cluster.runFor(5_000);
    assertThat(isDown()).isFalse();

    mislaid.forEach(SimCluster.Machine::losePower);
    for (int found = 0; found < 3; found++) {
      assertThat(cluster.image().liveCopies(cluster.image().placement(0))).isZero();
      mislaid.get(found).disk = folders.get(found);
      mislaid.get(found).restart();
      cluster.runFor(5_000);
    }
    ledger.checkAll();
  }

  /**
   * Why the next cannot be mended. The first folders are whole and must be served, and the second
   * have lost a confirmed write. {@code CoveredCommitsTest} shows the same of the directory.
   */
  @Test
  void foldersThatLostAFileCanEqualWholeOnes() throws IOException {
    int fileBytes = 16 << 10;
    Duration never = Duration.ofHours(1);
    use(
        new SimCluster(
            1,
            3,
            1,
            new NodeSettings(64 << 20, 32 << 20, fileBytes, 1 << 20, never, never, never)));
    ledger.write(5);
    cluster.runFor(1_000);
    TestClient client = ledger.client;
    ReadVersion at = client.await(client.version());
    PropertyMap filling = PropertyMap.EMPTY.with(1, "x".repeat(fileBytes));
    var _ =
        client.prepare(
            new Prepare(
                0,
                client.newId(at),
                at.version(),
                List.of(new Change.PutVertex(VertexId.of(1, -1), filling))));
    Map<String, List<ByteBuffer>> justBeforeTheSecondFile = new TreeMap<>();
    cluster.simulation.runUntil(
        () -> {
          List<SimCluster.Machine> withOne =
              all.stream().filter(each -> EarlierRelease.logFiles(each.disk).size() == 1).toList();
          withOne.forEach(
              each -> justBeforeTheSecondFile.put(each.name, EarlierRelease.logOf(each.disk)));
          return withOne.isEmpty();
        },
        SimCluster.PATIENCE);

    assertThat(writeLoneVertices(0, 1)).allMatch(version -> version > at.version());
    EarlierRelease.leave(cluster);
    for (SimCluster.Machine machine : all) {
      deleteNewestFile(machine);
      assertThat(EarlierRelease.logOf(machine.disk))
          .isEqualTo(justBeforeTheSecondFile.get(machine.name));
    }
  }

  /** Returns the versions of the commits. */
  private List<Long> writeLoneVertices(int partition, int count) {
    return LongStream.iterate(1_000, key -> key + 1)
        .mapToObj(key -> VertexId.of(1, key))
        .filter(vertex -> vertex.partition(cluster.image().partitionCount()) == partition)
        .limit(count)
        .map(vertex -> List.<Change>of(new Change.PutVertex(vertex, PropertyMap.EMPTY)))
        .map(put -> ledger.client.await(ledger.client.write(Map.of(partition, put))))
        .toList();
  }

  private void writeLoneVerticesAndStop() throws IOException {
    use(new SimCluster(1, 8, 8, NO_FLUSHES));
    writeOneFileAndRestart();
    for (long key = 1_000; key < 1_040; key++) {
      VertexId vertex = VertexId.of(1, key);
      List<Change> put = List.of(new Change.PutVertex(vertex, PropertyMap.EMPTY));
      ledger.client.await(ledger.client.write(Map.of(vertex.partition(8), put)));
    }
    cluster.runFor(1_000);
    EarlierRelease.leave(cluster);
  }

  @Test
  void aHalfThatIsOnlyPreparedRaisesNoAlarm() throws IOException {
    long number = 0;
    for (; Ledger.changes(number, 2).size() < 2; number++) {
      ledger.write(1);
    }
    TestClient client = ledger.client;
    ReadVersion at = client.await(client.version());
    TransactionId id = client.newId(at);
    Ledger.changes(number, 2)
        .forEach((partition, share) ->
            client.await(client.prepare(new Prepare(partition, id, at.version(), share))));
    long version = client.await(ledger.track(client.commit(id)));
    client.await(client.outcome(new Outcome(0, id, version)));
    EarlierRelease.leave(cluster);
    all.forEach(SimCluster.Machine::restart);

    ledger.checkAll();
  }

  private void startWithoutNewestFilesOfPartition0() {
    cluster.image().placement(0).inSync().stream()
        .map(cluster::machineOf)
        .forEach(EarlierReleaseFolderTest::deleteNewestFile);
    all.forEach(SimCluster.Machine::restart);
    cluster.runFor(15_000);
    assertThat(all).allMatch(machine -> machine.process.isAlive());
  }

  private void use(SimCluster next) {
    cluster = next;
    ledger = new Ledger(next);
    all = next.machines;
  }

  /** Takes the directory past the other's, with entries that write nothing. */
  private void outrun(SimCluster other) {
    while (cluster.directoryVersion() < other.directoryVersion()) {
      cluster.admin(new AdminCommand.Pin(0, false));
    }
  }

  private void abortTransactions(int count) {
    ReadVersion at = ledger.client.await(ledger.client.version());
    for (int i = 0; i < count; i++) {
      ledger.client.finish(ledger.client.newId(at), List.of(), Outcome.ABORTED);
    }
  }

  private static void deleteNewestFile(SimCluster.Machine machine) {
    machine.disk.delete(EarlierRelease.logFiles(machine.disk).getLast());
  }

  private void assertStaysDownUntilTheFirstIsEmptied() {
    assertStaysDown();
    all.getFirst().disk = cluster.simulation.newDisk();
    all.getFirst().restart();
    ledger.checkAll();
  }

  private void assertIsRefused(SimCluster other) throws IOException {
    startWithALogOf(other);
    assertThat(all.getFirst().failure).hasMessageContaining("another cluster's");
    all.getFirst().restart();
    cluster.runFor(1_000);
    assertThat(all.getFirst().failure).hasMessageContaining("another cluster's");

    all.getFirst().disk = cluster.simulation.newDisk();
    all.getFirst().restart();
    ledger.checkAll();
  }

  private void startWithALogOf(SimCluster other) throws IOException {
    // Its directory has come further than the other's, or that alone would stop it (T8).
    ledger.write(400);
    cluster.forgetRecentCommits();
    replaceFirstLogAndStart(other);
  }

  private void replaceFirstLogAndStart(SimCluster other) throws IOException {
    EarlierRelease.leave(cluster);
    EarlierRelease.replaceLog(all.getFirst().disk, other.machines.getFirst().disk);
    all.forEach(SimCluster.Machine::restart);
    cluster.runFor(5_000);
  }

  private void writeOneFileAndRestart() {
    ledger.write(5);
    all.forEach(SimCluster.Machine::restart);
    cluster.settle();
  }

  private void writeTwoFilesAndStop() throws IOException {
    writeOneFileAndRestart();
    ledger.write(5);
    cluster.runFor(1_000);
    EarlierRelease.leave(cluster);
    assertThat(all).allMatch(machine -> EarlierRelease.logFiles(machine.disk).size() == 2);
  }

  private void assertStaysDown() {
    cluster.runFor(5_000);
    assertThat(isDown()).isTrue();
  }

  private boolean isDown() {
    return cluster.image().placements().stream()
        .allMatch(at -> cluster.image().liveCopies(at) == 0);
  }
}
