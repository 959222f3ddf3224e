package keystone.node.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import keystone.runtime.Disk;
import keystone.simkit.SimDisk;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;

final class WriteAheadLogTest {
  private static final int FILE_BYTES = 4096;

  private final Simulation simulation = new Simulation(1);
  private final SimDisk disk = simulation.newDisk();
  private final List<Exception> failures = new ArrayList<>();
  private final List<Long> recovered = new ArrayList<>();
  private SimProcess process = simulation.newProcess("node");
  private long next;
  private long acknowledged = -1;

  @Test
  void tornTailsNeverLoseWhatWasAcknowledged() throws Exception {
    for (int life = 0; life < 200; life++) {
      WriteAheadLog wal = open();
      assertThat(recovered).isEqualTo(LongStream.range(0, next).boxed().toList());
      assertThat(next).isGreaterThan(acknowledged);
      write(wal, simulation.random().nextInt(6));
      // A failed sync keeps a random part of the frame, as a power loss would.
      disk.setFailingSyncs(true);
      long before = acknowledged;
      write(wal, 2);
      assertThat(acknowledged).isEqualTo(before);
      assertThat(failures).hasSize(life + 1);
      disk.setFailingSyncs(false);
    }
  }

  @Test
  void entriesThatGatherDuringASyncShareTheNext() throws Exception {
    WriteAheadLog wal = open();
    for (int i = 0; i < 100; i++) {
      add(wal);
      wal.sync();
    }
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(acknowledged).isEqualTo(99);
    assertThat(wal.syncCount()).isEqualTo(2);
  }

  @Test
  void aRecycledFileShowsNothingOfItsFormerContents() throws Exception {
    WriteAheadLog wal = open();
    for (int i = 0; i < 100; i++) {
      write(wal, 1);
      wal.retireBefore(wal.currentFile());
      simulation.runFor(Duration.ofSeconds(1));
    }
    long written = next;
    open();
    assertThat(recovered.getFirst()).isPositive();
    assertThat(recovered)
        .isEqualTo(LongStream.range(recovered.getFirst(), written).boxed().toList());
  }

  @Test
  void damageBeforeTheLastFrameIsNotTakenForATornTail() throws Exception {
    write(open(), 3);
    overwrite(WalFile.name(1), WalFile.HEADER_BYTES + WalFile.FRAME_PREFIX_BYTES, new byte[] {9});
    assertThatThrownBy(this::open)
        .isInstanceOf(CorruptLogException.class)
        .hasMessageContaining("byte 32");
  }

  @Test
  void damageToAnEarlierFilesLastFrameIsNoticed() throws Exception {
    write(open(), 1);
    write(open(), 1);
    overwrite(WalFile.name(1), WalFile.HEADER_BYTES + WalFile.FRAME_PREFIX_BYTES, new byte[] {9});
    assertThatThrownBy(this::open).isInstanceOf(CorruptLogException.class);
  }

  @Test
  void aMissingFileIsNoticed() throws Exception {
    write(open(), 60);
    disk.delete(WalFile.name(2));
    assertThatThrownBy(this::open)
        .isInstanceOf(CorruptLogException.class)
        .hasMessageContaining("missing");
  }

  @Test
  void anUnknownVersionIsRefusedAndNotSetAside() throws Exception {
    write(open(), 1);
    byte[] header = WalFile.read(disk, 1).bytes();
    header[4] = 4;
    CRC32C crc = new CRC32C();
    crc.update(header, 0, 24);
    ByteBuffer.wrap(header).order(ByteOrder.LITTLE_ENDIAN).putInt(24, (int) crc.getValue());
    overwrite(WalFile.name(1), 0, header);
    assertThatThrownBy(this::open)
        .isInstanceOf(IOException.class)
        .hasMessageContaining("version 4");
  }

  private WriteAheadLog open() throws IOException, CorruptLogException {
    process.kill();
    process = simulation.newProcess("node");
    recovered.clear();
    WalRecovery.Position position =
        WalRecovery.replay(
            disk,
            (_, entries) -> {
              while (entries.remaining() > 0) {
                recovered.add(entries.readVarLong());
                entries.readBytes();
              }
            });
    next = recovered.isEmpty() ? 0 : recovered.getLast() + 1;
    return new WriteAheadLog(
        process, disk, process.newWorker(1_000_000), FILE_BYTES, position, failures::add);
  }

  private void write(WriteAheadLog wal, int frames) {
    for (int i = 0; i < frames; i++) {
      add(wal);
      wal.sync();
      simulation.runFor(Duration.ofMillis(10));
    }
  }

  private void add(WriteAheadLog wal) {
    long number = next++;
    byte[] filler = new byte[simulation.random().nextInt(1_500)];
    simulation.random().nextBytes(filler);
    wal.entries().writeVarLong(number);
    wal.entries().writeBytes(filler);
    wal.whenDurable(() -> acknowledged = number);
  }

  private void overwrite(String name, long position, byte[] bytes) throws IOException {
    try (Disk.File file = disk.open(name)) {
      file.write(position, ByteBuffer.wrap(bytes));
    }
  }
}
