package keystone.node.wal;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import keystone.model.io.ByteReader;
import keystone.runtime.Disk;

/**
 * Reads the write-ahead log back at start-up, and tells a torn tail from damage.
 *
 * <p>Only the last frame can be torn, since each is durable before the next is written, and nothing
 * in a torn frame was acknowledged. A bad frame with a good one after it is damage.
 */
public final class WalRecovery {
  private static final String DAMAGED_PREFIX = "damaged-";

  /**
   * Where the log stands.
   *
   * @param firstFile the oldest file, or {@code nextFile} if there is none
   * @param lastEnd where the frames of the last file end
   */
  public record Position(long firstFile, long nextFile, long lastEnd) {
    public static final Position EMPTY = new Position(1, 1, 0);
  }

  /** Takes the entries of one frame. */
  public interface Visitor {
    void frame(long fileNumber, ByteReader entries);
  }

  private WalRecovery() {}

  /** Shows every whole frame to the visitor, in order, and makes sure that they are durable. */
  public static Position replay(Disk disk, Visitor visitor)
      throws IOException, CorruptLogException {
    List<Long> numbers = fileNumbers(disk);
    Position position = Position.EMPTY;
    boolean first = true;
    for (long number : numbers) {
      WalFile.Contents contents = WalFile.read(disk, number);
      if (contents.frameBytesAt(WalFile.HEADER_BYTES) > 0
          && number != numbers.getFirst()
          && (number != position.nextFile()
              || contents.previousEndAt(WalFile.HEADER_BYTES) != position.lastEnd())) {
        throw new CorruptLogException("frames are missing before " + WalFile.name(number));
      }
      int end = replayFile(disk, number, contents, visitor);
      if (end > WalFile.HEADER_BYTES) {
        position = new Position(first ? number : position.firstFile(), number + 1, end);
        first = false;
      }
    }
    for (long number : numbers.reversed()) {
      if (number >= position.nextFile()) {
        WalFile.recycle(disk, number);
      }
    }
    return position;
  }

  /**
   * Renames a damaged log's files, so that the node starts as with an empty disk. Those of earlier
   * damage are deleted. The oldest go first: what a crash leaves is then a suffix of the log, which
   * shows each partition as it last was, or not at all.
   */
  public static void setAside(Disk disk, Consumer<String> onRenamed) throws IOException {
    deleteDamaged(disk);
    for (long number : fileNumbers(disk)) {
      String name = WalFile.name(number);
      disk.rename(name, DAMAGED_PREFIX + name);
      onRenamed.accept(DAMAGED_PREFIX + name);
    }
  }

  static void deleteDamaged(Disk disk) throws IOException {
    for (String name : disk.list()) {
      if (name.startsWith(DAMAGED_PREFIX)) {
        disk.delete(name);
      }
    }
  }

  private static int replayFile(Disk disk, long number, WalFile.Contents contents, Visitor visitor)
      throws IOException, CorruptLogException {
    byte[] bytes = contents.bytes();
    int at = WalFile.HEADER_BYTES;
    int lastStart = at;
    int lastBytes = 0;
    for (int size = contents.frameBytesAt(at); size > 0; size = contents.frameBytesAt(at)) {
      int prefix = WalFile.FRAME_PREFIX_BYTES;
      visitor.frame(number, new ByteReader(bytes, at + prefix, size - prefix));
      lastStart = at;
      lastBytes = size;
      at += WalFile.padded(size);
    }
    if (contents.hasFrameAfter(at)) {
      throw new CorruptLogException(WalFile.name(number) + " is damaged at byte " + at);
    }
    // The last frame may be only in the page cache. After a failed sync its pages even count as
    // clean, so a sync alone would not save them: write them again.
    if (lastBytes > 0) {
      try (Disk.File file = disk.open(WalFile.name(number))) {
        WalFile.write(file, lastStart, bytes, lastStart, lastBytes);
        file.force();
      }
    }
    return at;
  }

  private static List<Long> fileNumbers(Disk disk) throws IOException {
    return disk.list().stream()
        .filter(name -> name.matches(WalFile.PREFIX + "[0-9]{12}"))
        .map(name -> Long.valueOf(name.substring(WalFile.PREFIX.length())))
        .toList();
  }
}
