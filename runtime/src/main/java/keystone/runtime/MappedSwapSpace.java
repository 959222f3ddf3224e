package keystone.runtime;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A {@link SwapSpace} of mapped files that have no names, so that a crash leaves none behind. */
final class MappedSwapSpace implements SwapSpace {
  private static final int LEAST_FILE_BYTES = 32 << 10;

  /** A node stops if its log finds the disk full, and that log grows beside what is swapped. */
  private static final long KEPT_FREE_BYTES = 1L << 30;

  private final Path folder;
  private final Arena arena = Arena.ofShared();
  private MemorySegment unused = MemorySegment.NULL;
  private long mappedBytes;

  MappedSwapSpace(Path folder) {
    this.folder = folder;
  }

  @Override
  public MemorySegment allocate(int sizeBytes) throws IOException {
    long alignedBytes = Math.ceilDiv(sizeBytes, Long.BYTES) * (long) Long.BYTES;
    if (unused.byteSize() < alignedBytes) {
      unused = mapFile(alignedBytes + Math.max(LEAST_FILE_BYTES, mappedBytes / 4));
    }
    MemorySegment taken = unused.asSlice(0, sizeBytes);
    unused = unused.asSlice(alignedBytes);
    return taken;
  }

  @Override
  public void close() {
    arena.close();
  }

  private MemorySegment mapFile(long sizeBytes) throws IOException {
    if (folder.toFile().getUsableSpace() - sizeBytes < KEPT_FREE_BYTES) {
      throw new IOException("less than 1 GiB would be free in " + folder);
    }
    Path path = Files.createTempFile(folder, "swap-", "");
    try (FileChannel file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE)) {
      // A full disk then fails this call, and not some later store to the memory.
      ByteBuffer zeros = ByteBuffer.allocate(LEAST_FILE_BYTES);
      for (long left = sizeBytes; left > 0; ) {
        left -= file.write(zeros.clear().limit((int) Math.min(left, zeros.capacity())));
      }
      mappedBytes += sizeBytes;
      return file.map(FileChannel.MapMode.READ_WRITE, 0, sizeBytes, arena);
    }
  }
}
