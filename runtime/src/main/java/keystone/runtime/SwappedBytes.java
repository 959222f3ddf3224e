package keystone.runtime;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.CRC32C;

/**
 * A sequence of bytes in a {@link SwapSpace}, for one appender at a time and any number of readers.
 * It is stored in small blocks, each behind its checksum, since most reads are of one short record.
 */
public final class SwappedBytes {
  private static final int STORED_BLOCK_BYTES = 256;
  private static final int BLOCK_BYTES = STORED_BLOCK_BYTES - Integer.BYTES;

  /** Each append's blocks, by the offset of its first byte. */
  private final ConcurrentSkipListMap<Integer, MemorySegment> extents =
      new ConcurrentSkipListMap<>();

  private volatile int sizeBytes;

  /** What to throw when swap space does not hold what was put there. */
  public static IllegalStateException damaged() {
    return new IllegalStateException(
        "swapped data is damaged; check the disk and restart the node");
  }

  public int sizeBytes() {
    return sizeBytes;
  }

  /** Adds all of the bytes or, if it throws, none. */
  public void append(SwapSpace space, byte[] source, int offset, int length) throws IOException {
    if (length == 0) {
      return;
    }
    MemorySegment extent =
        space.allocate(length + Integer.BYTES * Math.ceilDiv(length, BLOCK_BYTES));
    for (int done = 0, at = 0; done < length; done += BLOCK_BYTES, at += STORED_BLOCK_BYTES) {
      int count = Math.min(BLOCK_BYTES, length - done);
      extent.set(JAVA_INT, at, checksum(source, offset + done, count));
      MemorySegment.copy(source, offset + done, extent, JAVA_BYTE, at + Integer.BYTES, count);
    }
    int start = sizeBytes;
    extents.put(start, extent);
    sizeBytes = start + length;
  }

  public void read(int from, byte[] target, int offset, int length) {
    Objects.checkFromIndexSize(from, length, sizeBytes);
    byte[] block = new byte[BLOCK_BYTES];
    for (int done = 0; done < length; ) {
      Map.Entry<Integer, MemorySegment> found = requireNonNull(extents.floorEntry(from + done));
      MemorySegment extent = found.getValue();
      int within = from + done - found.getKey();
      int skipped = within % BLOCK_BYTES;
      long at = within / BLOCK_BYTES * (long) STORED_BLOCK_BYTES;
      for (; done < length && at < extent.byteSize(); at += STORED_BLOCK_BYTES, skipped = 0) {
        int count = (int) Math.min(BLOCK_BYTES, extent.byteSize() - at - Integer.BYTES);
        MemorySegment.copy(extent, JAVA_BYTE, at + Integer.BYTES, block, 0, count);
        if (checksum(block, 0, count) != extent.get(JAVA_INT, at)) {
          throw damaged();
        }
        int taken = Math.min(count - skipped, length - done);
        System.arraycopy(block, skipped, target, offset + done, taken);
        done += taken;
      }
    }
  }

  private static int checksum(byte[] bytes, int offset, int length) {
    CRC32C sum = new CRC32C();
    sum.update(bytes, offset, length);
    return (int) sum.getValue();
  }
}
