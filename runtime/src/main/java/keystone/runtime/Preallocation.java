package keystone.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Writes a log's file ahead of its entries, so that syncing one need not allocate blocks. */
public final class Preallocation {
  /**
   * Linux caches a file in folios as large as the writes that made it, and each later write and
   * sync goes through every block of its folio. See journal/directory-cost.md.
   */
  private static final int WRITE_BYTES = 16 << 10;

  private Preallocation() {}

  /** Extends the file with zeros, if it is shorter than this. It blocks, and does not sync. */
  public static void extend(Disk.File file, long sizeBytes) throws IOException {
    byte[] zeros = new byte[WRITE_BYTES];
    for (long at = file.size(); at < sizeBytes; at += zeros.length) {
      file.write(at, ByteBuffer.wrap(zeros, 0, (int) Math.min(zeros.length, sizeBytes - at)));
    }
  }
}
