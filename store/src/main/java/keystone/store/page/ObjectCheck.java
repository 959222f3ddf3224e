package keystone.store.page;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Checks every byte of a segment or index file, of any version, in a fixed amount of memory. A
 * {@link Page}'s trailer says where it starts, so the check walks back from the footer to the
 * header, and accepts nothing between pages but the zeros that {@link PageWriter} leaves.
 */
public final class ObjectCheck {
  private static final int HEADER_BYTES = 8;
  private static final int WINDOW_BYTES = 1 << 20;

  private final FileChannel file;
  private final ByteBuffer window;
  private long windowStart;

  private ObjectCheck(FileChannel file, long sizeBytes) {
    this.file = file;
    window = ByteBuffer.allocate((int) Math.min(WINDOW_BYTES, sizeBytes));
    window.order(ByteOrder.LITTLE_ENDIAN).limit(0);
  }

  public static boolean isSound(Path object) throws IOException {
    long sizeBytes = Files.size(object);
    try (FileChannel file = FileChannel.open(object)) {
      return new ObjectCheck(file, sizeBytes).walkBackFrom(sizeBytes);
    }
  }

  private boolean walkBackFrom(long end) throws IOException {
    long footer = startOfPageBefore(end);
    long next = footer;
    for (long nextBytes = 0; next > HEADER_BYTES; ) {
      // A page that did not fit in what was left of a slab starts the next.
      long gapBytes = PageWriter.MAX_PAD_BYTES + (next % Page.SLAB_BYTES == 0 ? nextBytes : 0);
      long earliest = Math.max(HEADER_BYTES, next - gapBytes);
      long pageEnd = next;
      while (pageEnd > earliest && read(pageEnd - 1, 1).get() == 0) {
        pageEnd--;
      }
      if (pageEnd == HEADER_BYTES) {
        break;
      }
      // The page's own trailer may end in zeros.
      long latest = Math.min(next, pageEnd + Page.TRAILER_BYTES - 1);
      while ((next = startOfPageBefore(pageEnd)) < 0 && pageEnd < latest) {
        pageEnd++;
      }
      nextBytes = pageEnd - next;
    }
    // The footer repeats the header, which has no checksum.
    return next > 0 && read(0, HEADER_BYTES).getLong() == read(footer, HEADER_BYTES).getLong();
  }

  /** Returns -1 unless a sound page ends here. No page is empty, so zeros are not one. */
  private long startOfPageBefore(long end) throws IOException {
    long payloadEnd = end - Page.TRAILER_BYTES;
    if (payloadEnd <= HEADER_BYTES) {
      return -1;
    }
    ByteBuffer trailer = read(payloadEnd, Page.TRAILER_BYTES);
    int length = trailer.getInt();
    int checksum = trailer.getInt();
    if (length <= 0 || length > payloadEnd - HEADER_BYTES) {
      return -1;
    }
    CRC32C crc = new CRC32C();
    for (long at = payloadEnd - length; at < payloadEnd; at += WINDOW_BYTES) {
      crc.update(read(at, (int) Math.min(WINDOW_BYTES, payloadEnd - at)));
    }
    return (int) crc.getValue() == checksum ? payloadEnd - length : -1;
  }

  /** Valid until the next call. */
  private ByteBuffer read(long offset, int length) throws IOException {
    if (offset < windowStart || offset + length > windowStart + window.limit()) {
      windowStart = Math.max(0, offset + length - window.capacity());
      window.clear();
      while (window.hasRemaining()) {
        if (file.read(window, windowStart + window.position()) < 0) {
          throw new EOFException("an object was cut short while it was checked");
        }
      }
    }
    return window.slice((int) (offset - windowStart), length).order(ByteOrder.LITTLE_ENDIAN);
  }
}
