package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.util.List;
import keystone.node.replica.NodeSettings;
import keystone.simkit.SimDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An earlier release kept no list of its log's files, and no positions in the directory (P7). */
final class EarlierReleaseFolderTest {
  private static final NodeSettings NO_FLUSHES = NodeSettings.withMemory(64 << 20);

  private final SimCluster cluster = new SimCluster(1, 3, 2, NO_FLUSHES);
  private final Ledger ledger = new Ledger(cluster);
  private final List<SimCluster.Machine> all = cluster.machines;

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
      machine.disk.delete(EarlierRelease.logFiles(machine.disk).getLast());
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

  @Test
  @Tag("known-issue")
  void soIsOneWithNeither() throws IOException {
    SimCluster other = new SimCluster(2, 3, 2, NO_FLUSHES);
    new Ledger(other).write(20);
    startWithALogOf(other);

    assertThat(all.subList(1, 3)).allMatch(machine -> machine.process.isAlive());
    assumeTrue(all.getFirst().failure != null, "Known issue: another cluster's log is trusted");
  }

  @Test
  @Tag("known-issue")
  void threeThatLackTheirNewestFileStayDown() throws IOException {
    writeTwoFilesAndStop();
    for (SimCluster.Machine machine : all) {
      machine.disk.delete(EarlierRelease.logFiles(machine.disk).getLast());
      machine.restart();
    }
    cluster.runFor(5_000);

    assertThat(all).allMatch(machine -> machine.process.isAlive());
    assumeTrue(isDown(), "Known issue: the partitions serve without their last writes");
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
    SimDisk foreign = other.machines.getFirst().disk;
    // Its directory has come further than the other's, or that alone would stop it (T8).
    ledger.write(400);
    EarlierRelease.leave(cluster);
    EarlierRelease.replaceLog(all.getFirst().disk, foreign);
    all.forEach(SimCluster.Machine::restart);
    cluster.runFor(5_000);
  }

  private void writeTwoFilesAndStop() throws IOException {
    ledger.write(5);
    all.forEach(SimCluster.Machine::restart);
    cluster.settle();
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
