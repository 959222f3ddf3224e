package keystone.store.tier;

import java.util.Arrays;

/** A run of bytes that grows and shrinks by whole pages, without copying them. Not thread-safe. */
final class PagedBytes {
  static final int PAGE_BYTES = 2048;

  private byte[][] pages = {};
  private int size;

  int size() {
    return size;
  }

  int memoryBytes() {
    return Math.ceilDiv(size, PAGE_BYTES) * PAGE_BYTES;
  }

  void append(byte[] bytes, int from, int length) {
    for (int done = 0, count; done < length; done += count, size += count) {
      if (size % PAGE_BYTES == 0) {
        if (size / PAGE_BYTES == pages.length) {
          pages = Arrays.copyOf(pages, 2 * pages.length + 1);
        }
        pages[size / PAGE_BYTES] = new byte[PAGE_BYTES];
      }
      count = Math.min(length - done, leftInPage(size));
      System.arraycopy(bytes, from + done, pages[size / PAGE_BYTES], size % PAGE_BYTES, count);
    }
  }

  /** Copies to the start of an array. */
  void read(int from, byte[] target, int length) {
    for (int done = 0, count; done < length; done += count) {
      int at = from + done;
      count = Math.min(length - done, leftInPage(at));
      System.arraycopy(pages[at / PAGE_BYTES], at % PAGE_BYTES, target, done, count);
    }
  }

  /** As {@code ByteWriter} writes one that is not negative. */
  int readVarInt(int from) {
    int value = 0;
    for (int at = from; ; at++) {
      int next = pages[at / PAGE_BYTES][at % PAGE_BYTES];
      value |= (next & 0x7F) << 7 * (at - from);
      if (next >= 0) {
        return value;
      }
    }
  }

  /** Copies to a place that is no further on. */
  void moveDown(int from, int to, int length) {
    for (int done = 0, count; done < length && from != to; done += count) {
      int source = from + done;
      int target = to + done;
      count = Math.min(length - done, Math.min(leftInPage(source), leftInPage(target)));
      System.arraycopy(
          pages[source / PAGE_BYTES],
          source % PAGE_BYTES,
          pages[target / PAGE_BYTES],
          target % PAGE_BYTES,
          count);
    }
  }

  void truncate(int newSize) {
    size = newSize;
    pages = Arrays.copyOf(pages, Math.ceilDiv(size, PAGE_BYTES));
  }

  private static int leftInPage(int at) {
    return PAGE_BYTES - at % PAGE_BYTES;
  }
}
