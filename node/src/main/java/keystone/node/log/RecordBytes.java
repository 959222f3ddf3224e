package keystone.node.log;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import keystone.model.io.ByteReader;
import keystone.runtime.SwapOut;
import keystone.runtime.SwapSpace;
import keystone.runtime.SwappedBytes;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one partition's log, and where each numbered record starts in them. The earliest of
 * both may be swapped out (F8), and are then copied to be read.
 */
final class RecordBytes {
  /** Arrays grow by only a quarter, since their spare room counts against unflushed writes. */
  private static final int GROWTH_DIVISOR = 4;

  // The arrays continue what is swapped out. Start number count is the end of the last record.
  private byte[] bytes;
  private int[] starts = new int[GROWTH_DIVISOR];
  private int count;
  private int sizeBytes;
  private @Nullable Swapped swapped;
  private int swappedCount;
  private int swappedBytes;

  private record Swapped(SwappedBytes bytes, SwappedBytes starts) {}

  /** The first bytes are of records that have no numbers. Any others are yet to be counted. */
  RecordBytes(byte[] bytes, int unnumberedBytes) {
    this.bytes = bytes;
    starts[0] = unnumberedBytes;
    sizeBytes = unnumberedBytes;
  }

  int count() {
    return count;
  }

  int countOnHeap() {
    return count - swappedCount;
  }

  int sizeBytes() {
    return sizeBytes;
  }

  int swappedBytes() {
    return swappedBytes;
  }

  /** With its spare room. */
  long memoryBytes() {
    return bytes.length + (long) Integer.BYTES * starts.length;
  }

  int touchTail() {
    int end = sizeBytes - swappedBytes;
    return starts[countOnHeap()] + (end < bytes.length ? bytes[end] : 0);
  }

  int start(int number) {
    if (number >= swappedCount) {
      return number == count ? sizeBytes : starts[number - swappedCount];
    }
    byte[] start = new byte[Integer.BYTES];
    requireNonNull(swapped).starts.read(number * Integer.BYTES, start, 0, start.length);
    return ByteBuffer.wrap(start).getInt();
  }

  /** The highest number whose start is at or before an offset, or -1. */
  int numberAt(int offset) {
    int low = -1;
    for (int high = count; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (start(middle) <= offset) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** The bytes between two offsets. They are valid until the log next changes. */
  ByteReader between(int from, int to) {
    if (from >= swappedBytes) {
      return new ByteReader(bytes, from - swappedBytes, to - from);
    }
    byte[] copy = new byte[to - from];
    int offHeap = Math.min(to, swappedBytes) - from;
    requireNonNull(swapped).bytes.read(from, copy, 0, offHeap);
    System.arraycopy(bytes, 0, copy, offHeap, copy.length - offHeap);
    return new ByteReader(copy);
  }

  /** Puts whole records after the last. Each must then be {@linkplain #countRecord counted}. */
  void put(byte[] source, int offset, int length) {
    int needed = Math.addExact(sizeBytes, length) - swappedBytes;
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(needed, bytes.length + bytes.length / GROWTH_DIVISOR));
    }
    System.arraycopy(source, offset, bytes, sizeBytes - swappedBytes, length);
  }

  void countRecord(int length) {
    if (countOnHeap() + 1 == starts.length) {
      starts = Arrays.copyOf(starts, starts.length + starts.length / GROWTH_DIVISOR);
    }
    count++;
    sizeBytes += length;
    starts[countOnHeap()] = sizeBytes;
  }

  /** Keeps so many records, which include all that are swapped out or about to be. */
  void truncate(int newCount) {
    sizeBytes = starts[newCount - swappedCount];
    count = newCount;
  }

  /** Plans to swap out all that comes before the record of a number. */
  SwapOut swapOut(int number) {
    int end = start(number);
    byte[] heldBytes = bytes;
    int[] heldStarts = starts;
    int firstByte = swappedBytes;
    int firstNumber = swappedCount;
    return new SwapOut() {
      private @Nullable Swapped target = swapped;

      @Override
      public long sizeBytes() {
        return (long) end - firstByte;
      }

      @Override
      public void write(SwapSpace space) throws IOException {
        Swapped to = target == null ? new Swapped(new SwappedBytes(), new SwappedBytes()) : target;
        // An attempt that failed may have written more than was let go.
        int from = to.bytes.sizeBytes();
        to.bytes.append(space, heldBytes, from - firstByte, end - from);
        int fromNumber = to.starts.sizeBytes() / Integer.BYTES;
        byte[] encoded = new byte[(number - fromNumber) * Integer.BYTES];
        ByteBuffer.wrap(encoded)
            .asIntBuffer()
            .put(heldStarts, fromNumber - firstNumber, number - fromNumber);
        to.starts.append(space, encoded, 0, encoded.length);
        target = to;
      }

      @Override
      public void finish() {
        bytes = Arrays.copyOfRange(bytes, end - firstByte, sizeBytes - firstByte);
        starts = Arrays.copyOfRange(starts, number - firstNumber, countOnHeap() + GROWTH_DIVISOR);
        swapped = target;
        swappedBytes = end;
        swappedCount = number;
      }
    };
  }
}
