package keystone.node.wal;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keystone.model.io.ByteReader;
import keystone.runtime.Disk;

/**
 * Reads the write-ahead log back at start-up, and tells a torn tail from damage.
 *
 * <p>Only the last frame can be torn, since each is durable before the next is written, and nothing
 * in a torn frame was acknowledged. A bad frame with a good one after it is damage. Damage to the
 * last looks like a tear, and the directory knows it by the log's position (P7).
 */
public final class WalRecovery {
  /**
   * Where the log stands.
   *
   * @param index lists the files that hold frames
   * @param lastEnd where the frames of the last file end
   * @param end the same place, as {@link WalIndex#position} gives it
   */
  public record Position(WalIndex index, long lastEnd, long end) {}

  /** Takes the entries of one frame. */
  public interface Visitor {
    void frame(long fileNumber, ByteReader entries);

    /** Is called after the last frame, before the folder is changed. */
    default void ended() throws CorruptLogException {}
  }

  private WalRecovery() {}

  /** Replays a log without asking whose it is, which {@link LogFolder} does. */
  public static Position replay(Disk disk, Visitor visitor)
      throws IOException, CorruptLogException {
    WalIndex index = WalIndex.load(disk);
    return replay(disk, index == null ? indexAsFound(disk, 0) : index, visitor);
  }

  /** Shows every whole frame to the visitor, in order, and makes sure that they are durable. */
  static Position replay(Disk disk, WalIndex index, Visitor visitor)
      throws IOException, CorruptLogException {
    List<Long> numbers = fileNumbers(disk);
    long first = index.firstFile();
    for (long number = first; number < index.nextFile(); number++) {
      if (!numbers.contains(number)) {
        throw new CorruptLogException(WalFile.name(number) + " is missing");
      }
    }
    long next = first;
    long lastEnd = 0;
    for (long number : numbers.stream().filter(each -> each >= first).toList()) {
      WalFile.Contents contents = WalFile.read(disk, number);
      boolean hasFrames = contents.frameBytesAt(WalFile.HEADER_BYTES) > 0;
      if ((hasFrames || number < index.nextFile()) && !index.lists(number, contents.salt())) {
        throw new CorruptLogException(WalFile.name(number) + " is not one of its files");
      }
      if (hasFrames
          && number != first
          && (number != next || contents.previousEndAt(WalFile.HEADER_BYTES) != lastEnd)) {
        throw new CorruptLogException("frames are missing before " + WalFile.name(number));
      }
      int end = replayFile(disk, number, contents, visitor);
      if (hasFrames) {
        next = number + 1;
        lastEnd = end;
      }
    }
    visitor.ended();
    long logEnd = WalIndex.position(lastEnd == 0 ? next : next - 1, lastEnd);
    index.recovered(next, logEnd);
    for (long number : numbers.reversed()) {
      if (number < first || number >= next) {
        WalFile.recycle(disk, number);
      }
    }
    return new Position(index, lastEnd, logEnd);
  }

  /** An index, not yet stored, of a log that has none. Only a gap between files can be noticed. */
  static WalIndex indexAsFound(Disk disk, long diskId) throws IOException, CorruptLogException {
    List<Long> numbers = fileNumbers(disk);
    List<Long> salts = new ArrayList<>();
    for (long number : numbers) {
      salts.add(WalFile.read(disk, number).salt());
    }
    return new WalIndex(disk, diskId, numbers.isEmpty() ? 1 : numbers.getFirst(), salts, List.of());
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

  static List<Long> fileNumbers(Disk disk) throws IOException {
    return disk.list().stream()
        .filter(name -> name.matches(WalFile.PREFIX + "[0-9]{12}"))
        .map(name -> Long.valueOf(name.substring(WalFile.PREFIX.length())))
        .toList();
  }
}
