package keystone.node.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import keystone.model.VertexHash;
import keystone.runtime.Disk;
import keystone.runtime.Preallocation;

/**
 * One file of the write-ahead log, named {@code wal-<number>}. Little-endian:
 *
 * <pre>
 * header  int magic "KWAL", int version, long number, long salt, int CRC32C of those, int 0
 * frame   long mark, int length, int checksum of the payload, payload, padding to eight bytes
 * </pre>
 *
 * <p>A frame is one group commit, and is written only after the one before it is durable. Its mark
 * is a hash of the salt and its position, so neither what a recycled file held before nor users'
 * data can pass for a frame. The checksum is a CRC32C, exclusive-ored with the mark's low half.
 * Every payload starts with a long: where the frames of the previous file end.
 *
 * <p>All calls block. One thread at a time may write.
 */
final class WalFile {
  static final String PREFIX = "wal-";
  static final int HEADER_BYTES = 32;

  /** The room to leave before a payload's entries, for the frame's header and the first long. */
  static final int FRAME_PREFIX_BYTES = 24;

  static final int ALIGNMENT_BYTES = 8;
  private static final int FRAME_HEADER_BYTES = 16;
  private static final int MAGIC = 0x4C41574B;
  // Version 1 lacks one kind of entry. Before version 3, a checksum is the plain CRC32C.
  private static final int VERSION = 3;
  private static final int CHECKED_HEADER_BYTES = 24;
  private static final int IO_BYTES = 1 << 20;
  private static final String SPARE = "spare";

  private final Disk.File file;
  private final long number;
  private final long salt;

  private WalFile(Disk.File file, long number, long salt) {
    this.file = file;
    this.number = number;
    this.salt = salt;
  }

  static String name(long number) {
    return PREFIX + "%012d".formatted(number);
  }

  /**
   * Makes a file with every block already written, so that a sync need not change its metadata. It
   * gets its name last, so a named file always has a whole header.
   */
  static WalFile create(Disk disk, long number, long salt, int sizeBytes) throws IOException {
    try (Disk.File spare = disk.open(SPARE)) {
      if (spare.size() > sizeBytes) {
        spare.truncate(sizeBytes);
      }
      Preallocation.extend(spare, sizeBytes);
      byte[] bytes = new byte[HEADER_BYTES];
      ByteBuffer header = littleEndian(bytes);
      header.putInt(MAGIC).putInt(VERSION).putLong(number).putLong(salt);
      header.putInt(checksum(bytes, 0, CHECKED_HEADER_BYTES));
      spare.write(0, header.clear());
      spare.force();
    }
    disk.rename(SPARE, name(number));
    return new WalFile(disk.open(name(number)), number, salt);
  }

  /** Takes a file out of the log, and keeps its blocks for the next {@link #create}. */
  static void recycle(Disk disk, long number) throws IOException {
    disk.rename(name(number), SPARE);
  }

  /** Gives up the recycled blocks, which still hold old frames. */
  static void deleteSpare(Disk disk) throws IOException {
    disk.delete(SPARE);
  }

  /** Reads a whole file. */
  static Contents read(Disk disk, long number) throws IOException, CorruptLogException {
    byte[] bytes;
    try (Disk.File file = disk.open(name(number))) {
      bytes = new byte[Math.toIntExact(file.size())];
      for (int at = 0; at < bytes.length; at += IO_BYTES) {
        file.read(at, ByteBuffer.wrap(bytes, at, Math.min(IO_BYTES, bytes.length - at)));
      }
    }
    ByteBuffer view = littleEndian(bytes);
    if (bytes.length < HEADER_BYTES
        || view.getInt(0) != MAGIC
        || view.getInt(CHECKED_HEADER_BYTES) != checksum(bytes, 0, CHECKED_HEADER_BYTES)
        || view.getLong(8) != number) {
      throw new CorruptLogException(name(number) + " has a damaged header");
    }
    if (view.getInt(4) < 1 || view.getInt(4) > VERSION) {
      throw new IOException(
          "%s has format version %d, but this build reads only up to version %d"
              .formatted(name(number), view.getInt(4), VERSION));
    }
    return new Contents(bytes, view, view.getLong(16), view.getInt(4) >= 3);
  }

  long number() {
    return number;
  }

  /** The bytes that a frame of this size, prefix included, takes in the file. */
  static int padded(int frameBytes) {
    return (frameBytes + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES;
  }

  /** Fills in the frame's prefix, writes it and makes it durable. */
  void commit(long position, long previousEnd, byte[] frame, int frameBytes) throws IOException {
    int length = frameBytes - FRAME_HEADER_BYTES;
    littleEndian(frame)
        .putLong(FRAME_HEADER_BYTES, previousEnd)
        .putLong(mark(salt, position))
        .putInt(length)
        .putInt(checksum(frame, FRAME_HEADER_BYTES, length) ^ (int) mark(salt, position));
    write(file, position, frame, 0, frameBytes);
    file.force();
  }

  void close() throws IOException {
    file.close();
  }

  /** Writes in slices, since the JDK keeps a direct buffer as large as a thread's largest write. */
  static void write(Disk.File file, long position, byte[] bytes, int offset, int length)
      throws IOException {
    for (int done = 0; done < length; done += IO_BYTES) {
      file.write(
          position + done,
          ByteBuffer.wrap(bytes, offset + done, Math.min(IO_BYTES, length - done)));
    }
  }

  private static long mark(long salt, long position) {
    return VertexHash.mix(salt + position) | 1;
  }

  private static int checksum(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  private static ByteBuffer littleEndian(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** A file as recovery finds it. */
  record Contents(byte[] bytes, ByteBuffer view, long salt, boolean saltsChecksums) {
    /** The size of the whole frame at this position, prefix included, or 0 if there is none. */
    int frameBytesAt(int position) {
      return hasMarkAt(position) && hasPayloadAt(position)
          ? FRAME_HEADER_BYTES + view.getInt(position + 8)
          : 0;
    }

    private boolean hasMarkAt(int position) {
      return view.limit() - position >= Long.BYTES
          && view.getLong(position) == mark(salt, position);
    }

    private boolean hasPayloadAt(int position) {
      int room = view.limit() - position;
      int length = room < FRAME_PREFIX_BYTES ? 0 : view.getInt(position + 8);
      int mask = saltsChecksums ? (int) mark(salt, position) : 0;
      return length >= FRAME_PREFIX_BYTES - FRAME_HEADER_BYTES
          && length <= room - FRAME_HEADER_BYTES
          && view.getInt(position + 12)
              == (checksum(bytes, position + FRAME_HEADER_BYTES, length) ^ mask);
    }

    long previousEndAt(int position) {
      return view.getLong(position + FRAME_HEADER_BYTES);
    }

    /** It runs before anything is compiled, so it passes over most words without a call. */
    boolean hasFrameAfter(int position) {
      long[] words = new long[Math.min(IO_BYTES, view.limit()) / Long.BYTES];
      for (int from = position + ALIGNMENT_BYTES; from < view.limit(); from += IO_BYTES) {
        int count = Math.min(IO_BYTES, view.limit() - from) / Long.BYTES;
        view.slice(from, count * Long.BYTES)
            .order(view.order())
            .asLongBuffer()
            .get(words, 0, count);
        for (int i = 0, at = from; i < count; i++, at += Long.BYTES) {
          if ((words[i] & 1) != 0 && words[i] == mark(salt, at) && hasPayloadAt(at)) {
            return true;
          }
        }
      }
      return false;
    }
  }
}
