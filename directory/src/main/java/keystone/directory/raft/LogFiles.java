package keystone.directory.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.runtime.Checked;
import keystone.runtime.Disk;
import keystone.runtime.FileDisk;
import keystone.runtime.Preallocation;
import org.jspecify.annotations.Nullable;

/**
 * Raft's entries on disk, in files named {@code log-} and the index of their first entry, each a
 * run of {@link Checked} frames. A file is filled with zeros when it is made, so that syncing an
 * append writes no metadata. For one thread at a time.
 */
final class LogFiles implements AutoCloseable {
  private static final String PREFIX = "log-";
  private static final int FILE_BYTES = 512 << 10;

  private final Disk disk;
  private final ByteWriter frames = new ByteWriter();

  /** For each file, by its first index, where each of its entries starts. */
  private final TreeMap<Long, List<Integer>> offsets = new TreeMap<>();

  private Disk.@Nullable File tail;
  private int tailBytes;

  /** Starts on a disk that has no log files. */
  LogFiles(Disk disk) {
    this.disk = disk;
  }

  /** Every intact entry, file by file. The caller checks that their indexes have no gap. */
  static List<byte[]> readAll(Path folder) throws IOException {
    List<byte[]> entries = new ArrayList<>();
    for (String name : new FileDisk(folder).list()) {
      if (name.startsWith(PREFIX)) {
        ByteReader in = new ByteReader(Files.readAllBytes(folder.resolve(name)));
        for (byte[] entry = Checked.read(in); entry != null; entry = Checked.read(in)) {
          entries.add(entry);
        }
      }
    }
    return entries;
  }

  /** Appends entries that follow the last one, and makes them durable. */
  void append(long firstIndex, List<byte[]> entries) throws IOException {
    if (tail == null || tailBytes >= FILE_BYTES) {
      close();
      tail = disk.open(name(firstIndex));
      Preallocation.extend(tail, FILE_BYTES);
      tailBytes = 0;
      offsets.put(firstIndex, new ArrayList<>());
    }
    List<Integer> starts = offsets.lastEntry().getValue();
    frames.truncate(0);
    for (byte[] entry : entries) {
      starts.add(tailBytes + frames.size());
      Checked.write(entry, frames);
    }
    tail.write(tailBytes, frames.buffer());
    tail.force();
    tailBytes += frames.size();
  }

  /** Durably removes the entries after an index, newest first. */
  void dropAfter(long index) throws IOException {
    close();
    while (!offsets.isEmpty() && offsets.lastKey() > index) {
      disk.delete(name(offsets.pollLastEntry().getKey()));
    }
    Map.Entry<Long, List<Integer>> last = offsets.lastEntry();
    if (last != null && last.getKey() + last.getValue().size() - 1 > index) {
      List<Integer> dropped =
          last.getValue().subList((int) (index + 1 - last.getKey()), last.getValue().size());
      try (Disk.File file = disk.open(name(last.getKey()))) {
        file.truncate(dropped.getFirst());
        file.force();
      }
      dropped.clear();
    }
  }

  /**
   * Deletes the files whose entries all come before an index. It also ends the last file, or a slow
   * log would keep its hashes of indexed values past any deadline for erasure.
   */
  void dropBefore(long index) throws IOException {
    close();
    while (!offsets.isEmpty()
        && offsets.firstKey() + offsets.firstEntry().getValue().size() <= index) {
      disk.delete(name(offsets.pollFirstEntry().getKey()));
    }
  }

  /** Closes the last file. A later append starts another. */
  @Override
  public void close() throws IOException {
    if (tail != null) {
      tail.close();
      tail = null;
    }
  }

  private static String name(long firstIndex) {
    return String.format(Locale.ROOT, "%s%019d", PREFIX, firstIndex);
  }
}
