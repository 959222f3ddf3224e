package keystone.node.wal;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import keystone.directory.client.NodeIdentity;
import keystone.runtime.Checked;
import keystone.runtime.Disk;
import keystone.runtime.SwapSpace;
import keystone.simkit.SimDisk;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.directory.LogPosition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder's log is trusted only if it is whole, and its identity's own. */
final class LogFolderTest {
  private final Simulation simulation = new Simulation(1);
  private final List<Long> recovered = new ArrayList<>();
  private SimProcess process = simulation.newProcess("node");
  private int fileBytes = 4096;
  private long next;
  private long acknowledged = -1;

  @ParameterizedTest
  @ValueSource(strings = {"first", "last", "all", "index", "identity"})
  void whatIsMissingIsNoticed(String what) throws Exception {
    SimDisk disk = used();
    List<Long> files = WalRecovery.fileNumbers(disk);
    for (String name :
        switch (what) {
          case "first" -> List.of(WalFile.name(files.getFirst()));
          case "last" -> List.of(WalFile.name(files.getLast()));
          case "all" -> files.stream().map(WalFile::name).toList();
          case "index" -> List.of(WalIndex.FILE);
          default -> List.of(NodeIdentity.FILE);
        }) {
      disk.delete(name);
    }

    assertThatThrownBy(() -> open(disk)).isInstanceOf(CorruptLogException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherFoldersLogIsNoticed(boolean withItsIndex) throws Exception {
    SimDisk own = used();
    SimDisk foreign = used();
    Checked.writeFile(
        foreign, NodeIdentity.FILE, requireNonNull(Checked.readFile(own, NodeIdentity.FILE)));
    if (!withItsIndex) {
      Checked.writeFile(
          foreign, WalIndex.FILE, requireNonNull(Checked.readFile(own, WalIndex.FILE)));
    }

    assertThatThrownBy(() -> open(foreign)).isInstanceOf(CorruptLogException.class);
  }

  @Test
  void anEarlierReleasesFolderIsTrustedOnlyOnce() throws Exception {
    SimDisk disk = used();
    makeEarlierReleases(disk);

    open(disk);
    assertThat(recovered).hasSize(12);
    disk.delete(WalIndex.FILE);
    assertThatThrownBy(() -> open(disk)).isInstanceOf(CorruptLogException.class);
  }

  /** Such a release takes the empty file away at each start and erasure, and may be killed then. */
  @Test
  void oneWhoseWellFilledFileHasNoSuccessorOpens() throws Exception {
    fileBytes = 2_700_000;
    SimDisk disk = simulation.newDisk();
    write(open(disk), 2_300);
    makeEarlierReleases(disk);
    disk.delete(WalFile.name(WalRecovery.fileNumbers(disk).getLast()));

    open(disk);
    assertThat(recovered).hasSize(2_300);
  }

  @Test
  void aCrashAtAnyStepRaisesNoFalseAlarm() throws Exception {
    SimDisk start = used();
    boolean finished = false;
    for (int steps = 0; !finished; steps++) {
      SimDisk disk = start.copy();
      CrashingDisk crashing = new CrashingDisk(disk, steps);
      acknowledged = 11;
      try {
        WriteAheadLog wal = open(crashing);
        write(wal, 6);
        wal.retireBefore(wal.currentFile());
        write(wal, 3);
        wal.prepareCleanFile();
        write(wal, 3);
        wal.retireBefore(wal.currentFile());
        write(wal, 1);
      } catch (IOException crashedWhileStarting) {
        assertThat(crashing.hasCrashed()).isTrue();
      }
      finished = !crashing.hasCrashed();
      disk.losePower();

      open(disk);
      assertThat(recovered).as("after %d steps", steps).contains(acknowledged);
    }
  }

  @Test
  void aCrashWhileSettingAsideLosesNoFile() throws Exception {
    SimDisk start = used();
    long files = WalRecovery.fileNumbers(start).size();
    for (int steps = 0; steps <= files + 1; steps++) {
      SimDisk disk = start.copy();
      CrashingDisk crashing = new CrashingDisk(disk, steps);
      assertThatThrownBy(() -> LogFolder.setAside(crashing)).isInstanceOf(IOException.class);

      LogFolder.setAside(disk);
      write(open(disk), 1);
      LogFolder.setAside(disk);

      assertThat(disk.list())
          .filteredOn(name -> name.startsWith("damaged-wal-"))
          .hasSizeGreaterThan((int) files);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, WalFile.FRAME_PREFIX_BYTES})
  void aDroppedLastFrameIsRememberedThroughRestarts(int damagedByte) throws Exception {
    SimDisk disk = simulation.newDisk();
    WriteAheadLog wal = open(disk);
    wal.index().beginRun(7, _ -> true);
    write(wal, 1);
    long written = wal.runs().getFirst().end();
    try (Disk.File file = disk.open(WalFile.name(1))) {
      file.write(WalFile.HEADER_BYTES + damagedByte, ByteBuffer.wrap(new byte[] {-1, -1}));
    }

    WriteAheadLog second = open(disk);
    second.index().beginRun(8, _ -> true);
    write(second, 12);
    List<LogPosition> runs = open(disk).runs();

    assertThat(runs).extracting(LogPosition::incarnation).containsExactly(7, 8);
    assertThat(runs.getFirst().end()).isLessThan(written);
  }

  private static void makeEarlierReleases(SimDisk disk) throws IOException {
    byte[] identity = requireNonNull(Checked.readFile(disk, NodeIdentity.FILE));
    identity[0] = 1;
    Checked.writeFile(disk, NodeIdentity.FILE, identity);
    disk.delete(WalIndex.FILE);
  }

  /** A folder with an identity, and twelve frames in several files. */
  private SimDisk used() throws IOException, CorruptLogException {
    SimDisk disk = simulation.newDisk();
    write(open(disk), 12);
    return disk;
  }

  private WriteAheadLog open(Disk disk) throws IOException, CorruptLogException {
    process.kill();
    process = simulation.newProcess("node");
    recovered.clear();
    WalRecovery.Position position =
        LogFolder.open(
            disk,
            simulation.random().nextLong(),
            (_, entries) -> {
              recovered.add(entries.readVarLong());
              entries.readBytes();
            });
    next = recovered.isEmpty() ? 0 : recovered.getLast() + 1;
    WriteAheadLog wal =
        new WriteAheadLog(
            process, disk, process.newWorker(1_000_000), fileBytes, position, _ -> {});
    if (NodeIdentity.load(disk) == null) {
      new NodeIdentity(1, wal.index().diskId(), "node", true).store(disk);
    }
    return wal;
  }

  private void write(WriteAheadLog wal, int frames) {
    for (int i = 0; i < frames; i++) {
      long number = next++;
      wal.entries().writeVarLong(number);
      wal.entries().writeBytes(new byte[1_100]);
      wal.whenDurable(() -> acknowledged = number);
      wal.sync();
      simulation.runFor(Duration.ofMillis(10));
    }
  }

  /** Fails every change from a numbered one on. */
  private static final class CrashingDisk implements Disk {
    private final Disk disk;
    private int stepsLeft;

    CrashingDisk(Disk disk, int steps) {
      this.disk = disk;
      this.stepsLeft = steps;
    }

    boolean hasCrashed() {
      return stepsLeft < 0;
    }

    @Override
    public SwapSpace newSwapSpace() {
      return disk.newSwapSpace();
    }

    @Override
    public List<String> list() throws IOException {
      return disk.list();
    }

    @Override
    public File open(String name) throws IOException {
      step();
      return disk.open(name);
    }

    @Override
    public void rename(String from, String to) throws IOException {
      step();
      disk.rename(from, to);
    }

    @Override
    public void delete(String name) throws IOException {
      step();
      disk.delete(name);
    }

    private void step() throws IOException {
      if (--stepsLeft < 0) {
        throw new IOException("crashed");
      }
    }
  }
}
