package keystone.directory.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import keystone.runtime.Disk;
import keystone.runtime.FileDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LogFilesTest {
  @TempDir Path folder;

  @Test
  void truncationAtEitherEndKeepsJustTheRightEntries() throws IOException {
    try (LogFiles files = new LogFiles(new FileDisk(folder))) {
      for (int index = 1; index <= 30; index++) {
        files.append(index, List.of(entry(index)));
      }
      files.dropAfter(20);
      files.append(21, List.of(entry(121), entry(122)));
      files.dropBefore(10);
    }
    List<Integer> kept = marks();
    assertThat(kept.getFirst()).isBetween(2, 10);
    assertThat(kept).isSorted().endsWith(19, 20, 121, 122).hasSize(23 - kept.getFirst());
  }

  @Test
  void theEntriesOfASlowLogLeaveTheDiskToo() throws IOException {
    try (LogFiles files = new LogFiles(new FileDisk(folder))) {
      for (byte index = 1; index <= 10; index++) {
        files.append(index, List.of(new byte[] {index}));
        files.dropBefore(index - 1);
      }
    }
    assertThat(marks()).containsExactly(9, 10);
  }

  @Test
  void aTornEntryEndsItsFile() throws IOException {
    FileDisk disk = new FileDisk(folder);
    try (LogFiles files = new LogFiles(disk)) {
      files.append(1, List.of(entry(1), entry(2), entry(3)));
    }
    try (Disk.File file = disk.open(disk.list().getFirst())) {
      file.write(150_000, ByteBuffer.allocate(1));
    }
    assertThat(marks()).containsExactly(1);
  }

  private List<Integer> marks() throws IOException {
    return LogFiles.readAll(folder).stream().map(entry -> (int) entry[0]).toList();
  }

  private static byte[] entry(int mark) {
    byte[] entry = new byte[100_000];
    Arrays.fill(entry, (byte) mark);
    return entry;
  }
}
