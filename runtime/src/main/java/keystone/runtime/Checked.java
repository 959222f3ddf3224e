package keystone.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Frames bytes on disk: a little-endian length, a CRC32C of the payload, and the payload. */
public final class Checked {
  /** Ends the name of a file that {@link #writeFile} has not finished. */
  public static final String UNFINISHED = ".new";

  private static final int HEADER_BYTES = 8;

  /** Java copies all that one call reads or writes to a buffer outside the heap, and keeps that. */
  private static final int PIECE_BYTES = 1 << 20;

  private Checked() {}

  public static void write(byte[] payload, ByteWriter out) {
    out.writeInt(payload.length);
    out.writeInt(checksum(payload));
    out.writeRaw(payload, 0, payload.length);
  }

  /** The next payload, or null at the end, at unwritten zeros or at damage. */
  public static byte @Nullable [] read(ByteReader in) {
    if (in.remaining() < HEADER_BYTES) {
      return null;
    }
    int length = in.readInt();
    int checksum = in.readInt();
    if (length <= 0 || length > in.remaining()) {
      return null;
    }
    byte[] payload = in.readRaw(length);
    return checksum(payload) == checksum ? payload : null;
  }

  /** Puts one frame at the start of a file, without a sync. */
  public static void overwrite(Disk.File file, byte[] payload) throws IOException {
    ByteWriter out = new ByteWriter(HEADER_BYTES + payload.length);
    write(payload, out);
    file.write(0, out.buffer());
  }

  /** Replaces a file with one frame of these parts, atomically and durably. It copies none. */
  public static void writeFile(Disk disk, String name, byte[]... parts) throws IOException {
    CRC32C crc = new CRC32C();
    Arrays.stream(parts).forEach(crc::update);
    ByteWriter header = new ByteWriter(HEADER_BYTES);
    header.writeInt(Arrays.stream(parts).mapToInt(part -> part.length).reduce(0, Math::addExact));
    header.writeInt((int) crc.getValue());
    try (Disk.File file = disk.open(name + UNFINISHED)) {
      file.truncate(0);
      file.write(0, header.buffer());
      long position = HEADER_BYTES;
      for (byte[] part : parts) {
        for (int at = 0; at < part.length; at += PIECE_BYTES) {
          file.write(
              position + at,
              ByteBuffer.wrap(part, at, Math.min(PIECE_BYTES, part.length - at)).slice());
        }
        position += part.length;
      }
      file.force();
    }
    disk.rename(name + UNFINISHED, name);
  }

  /** What {@link #writeFile} wrote, or null if the file is missing or damaged. */
  public static byte @Nullable [] readFile(Path file) throws IOException {
    if (!Files.exists(file)) {
      return null;
    }
    try (InputStream in = Files.newInputStream(file)) {
      ByteReader header = new ByteReader(in.readNBytes(HEADER_BYTES));
      int length = header.remaining() < HEADER_BYTES ? 0 : header.readInt();
      if (length <= 0 || length > Files.size(file) - HEADER_BYTES) {
        return null;
      }
      byte[] payload = new byte[length];
      for (int at = 0; at < length; at += PIECE_BYTES) {
        in.readNBytes(payload, at, Math.min(PIECE_BYTES, length - at));
      }
      return checksum(payload) == header.readInt() ? payload : null;
    }
  }

  /** Whether a file is as long as its first frame says. Only the length is read. */
  public static boolean looksLikeOneFrame(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] header = in.readNBytes(HEADER_BYTES);
      return header.length == HEADER_BYTES
          && new ByteReader(header).readInt() == Files.size(file) - HEADER_BYTES;
    }
  }

  /** The first frame of a file that exists, or null if it is damaged. */
  public static byte @Nullable [] readFile(Disk disk, String name) throws IOException {
    try (Disk.File file = disk.open(name)) {
      byte[] bytes = new byte[Math.toIntExact(file.size())];
      file.read(0, ByteBuffer.wrap(bytes));
      return read(new ByteReader(bytes));
    }
  }

  private static int checksum(byte[] payload) {
    CRC32C crc = new CRC32C();
    crc.update(payload);
    return (int) crc.getValue();
  }
}
