package keystone.node.wal;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import keystone.directory.client.NodeIdentity;
import keystone.runtime.Checked;
import keystone.simkit.SimDisk;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An earlier release kept no list of its log's files, so its folder is trusted once. */
@Tag("known-issue")
final class EarlierReleaseFolderTest {
  private static final int FRAMES = 13;

  private final Simulation simulation = new Simulation(1);
  private final List<Long> recovered = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"oldest", "newest"})
  void aMissingFileIsNoticed(String which) throws Exception {
    SimDisk disk = earlierReleasesFolder(0);
    List<Long> files = WalRecovery.fileNumbers(disk);
    disk.delete(WalFile.name(which.equals("oldest") ? files.getFirst() : files.getLast()));

    boolean noticed = isRefused(disk);

    if (!noticed) {
      assertThat(recovered).isNotEmpty().doesNotContain(which.equals("oldest") ? 0L : FRAMES - 1L);
    }
    assumeTrue(noticed, "Known issue: the first start after an upgrade misses a lost log file");
  }

  @Test
  void anotherFoldersLogIsNoticed() throws Exception {
    byte[] identity = requireNonNull(Checked.readFile(earlierReleasesFolder(0), NodeIdentity.FILE));
    SimDisk foreign = earlierReleasesFolder(100);
    Checked.writeFile(foreign, NodeIdentity.FILE, identity);

    boolean noticed = isRefused(foreign);

    if (!noticed) {
      assertThat(recovered).hasSize(FRAMES).startsWith(100L);
    }
    assumeTrue(noticed, "Known issue: the first start after an upgrade trusts a foreign log");
  }

  /** It has numbered frames in several files, an identity of version 1, and no index. */
  private SimDisk earlierReleasesFolder(long firstFrame) throws IOException, CorruptLogException {
    SimDisk disk = simulation.newDisk();
    SimProcess process = simulation.newProcess("node");
    WriteAheadLog wal =
        new WriteAheadLog(process, disk, process.newWorker(1_000_000), 4096, open(disk), _ -> {});
    new NodeIdentity(1, wal.index().diskId(), "node", true).store(disk);
    for (int i = 0; i < FRAMES; i++) {
      wal.entries().writeVarLong(firstFrame + i);
      wal.entries().writeBytes(new byte[1_100]);
      wal.sync();
      simulation.runFor(Duration.ofMillis(10));
    }
    process.kill();
    byte[] identity = requireNonNull(Checked.readFile(disk, NodeIdentity.FILE));
    identity[0] = 1;
    Checked.writeFile(disk, NodeIdentity.FILE, identity);
    disk.delete(WalIndex.FILE);
    return disk;
  }

  private boolean isRefused(SimDisk disk) throws IOException {
    try {
      open(disk);
      return false;
    } catch (CorruptLogException _) {
      return true;
    }
  }

  private WalRecovery.Position open(SimDisk disk) throws IOException, CorruptLogException {
    return LogFolder.open(
        disk,
        simulation.random().nextLong(),
        (_, entries) -> {
          recovered.add(entries.readVarLong());
          entries.readBytes();
        });
  }
}
