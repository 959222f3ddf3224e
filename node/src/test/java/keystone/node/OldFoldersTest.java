package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import keystone.node.wal.CorruptLogException;
import keystone.node.wal.WalRecovery;
import keystone.runtime.Disk;
import keystone.simkit.SimDisk;
import keystone.wire.directory.Heartbeat;
import keystone.wire.storage.PrepareReply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition stays down while a better copy may exist, and no longer (P7). */
final class OldFoldersTest {
  private final SimCluster cluster = new SimCluster(3, 3, 2);
  private final Ledger ledger = new Ledger(cluster);
  private final List<SimCluster.Machine> all = cluster.machines;

  @BeforeEach
  void warmUp() {
    ledger.write(5);
    cluster.runFor(1_000);
  }

  @Test
  void twoOldFoldersWaitForTheGoodOneThroughRestarts() {
    List<SimDisk> old = writeAfterCopyingDisks();
    for (int round = 0; round < 2; round++) {
      for (int i = 0; i < 2; i++) {
        all.get(i).disk = old.get(i);
        all.get(i).restart();
      }
      assertStaysDown();
    }

    all.get(2).restart();
    ledger.checkAll();
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "empty", "without logs"})
  void whenAllFoldersAreWrongNothingIsServedUntilTheRightOnesAreBack(String how)
      throws IOException {
    List<SimDisk> old = writeAfterCopyingDisks();
    List<SimDisk> good = all.stream().map(machine -> machine.disk.copy()).toList();
    for (int i = 0; i < 3; i++) {
      SimCluster.Machine machine = all.get(i);
      switch (how) {
        case "old" -> machine.disk = old.get(i);
        case "empty" -> machine.disk = cluster.simulation.newDisk();
        default ->
            machine.disk.list().stream()
                .filter(name -> name.startsWith("wal-"))
                .forEach(machine.disk::delete);
      }
      machine.restart();
    }
    assertStaysDown();

    for (int i = 0; i < 3; i++) {
      all.get(i).disk = good.get(i);
      all.get(i).restart();
    }
    ledger.checkAll();
  }

  @Test
  void twoLogsWhoseLastFramesAreBrokenWaitForTheThird() throws IOException {
    ledger.write(1);
    all.forEach(SimCluster.Machine::losePower);
    for (SimCluster.Machine machine : all.subList(0, 2)) {
      breakLastFrame(machine.disk);
      machine.restart();
    }
    assertStaysDown();

    all.get(2).restart();
    ledger.checkAll();
  }

  @Test
  void twoWholeFoldersNeedNoThird() {
    all.forEach(SimCluster.Machine::losePower);
    all.subList(0, 2).forEach(SimCluster.Machine::restart);

    ledger.write(5);
    assertThat(ledger.check()).isZero();
  }

  @Test
  void norDoTwoWhoseLastFramesWereTornBeforeAnyoneReliedOnThem() throws IOException {
    cluster
        .simulation
        .network()
        .setTap((_, _, sent) -> !(sent instanceof Heartbeat || sent instanceof PrepareReply));
    var _ = ledger.startWrite();
    cluster.runFor(100);
    all.forEach(SimCluster.Machine::losePower);
    cluster.simulation.network().setTap((_, _, _) -> true);
    for (SimCluster.Machine machine : all.subList(0, 2)) {
      breakLastFrame(machine.disk);
      machine.restart();
    }

    ledger.write(5);
    assertThat(ledger.check()).isZero();
  }

  /** Its manifests name objects that have rightly been deleted since. */
  @Test
  void anOldFolderCastsNoDoubtOnTheBucket() {
    ledger.write(50);
    SimCluster.Machine returning = all.getFirst();
    SimDisk old = returning.disk.copy();
    ledger.write(200);
    cluster.runFor(10_000);
    all.forEach(SimCluster.Machine::losePower);
    returning.disk = old;
    cluster.runFor(1_000);
    all.subList(0, 2).forEach(SimCluster.Machine::restart);
    cluster.runFor(5_000);

    for (SimCluster.Machine machine : all.subList(0, 2)) {
      assertThat(cluster.bucketOf(machine.node).trouble()).isEmpty();
    }
  }

  private List<SimDisk> writeAfterCopyingDisks() {
    List<SimDisk> copies = all.stream().map(machine -> machine.disk.copy()).toList();
    ledger.write(5);
    cluster.runFor(500);
    all.forEach(SimCluster.Machine::losePower);
    return copies;
  }

  private void assertStaysDown() {
    cluster.runFor(5_000);
    assertThat(cluster.image().placements()).allMatch(at -> cluster.image().liveCopies(at) == 0);
  }

  private static void breakLastFrame(SimDisk disk) throws IOException {
    long[] last = {0, 0};
    try {
      WalRecovery.replay(
          disk.copy(),
          (file, entries) -> {
            last[0] = file;
            last[1] = entries.position() - 1L;
          });
    } catch (CorruptLogException e) {
      throw new AssertionError(e);
    }
    try (Disk.File file = disk.open("wal-%012d".formatted(last[0]))) {
      file.write(last[1], ByteBuffer.wrap(new byte[] {-1}));
      file.force();
    }
  }
}
