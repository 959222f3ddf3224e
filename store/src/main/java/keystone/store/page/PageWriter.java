package keystone.store.page;

import java.util.Arrays;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;

/**
 * Lays pages into an object: a magic number (int) and format version (int), pages, then a footer
 * page that starts with the same two ints. Zeros fill the end of a slab where the next page would
 * not fit.
 */
public final class PageWriter {
  /** A longer run of zeros is taken for damage, by {@link ObjectCheck}. */
  public static final int MAX_PAD_BYTES = 128;

  private final PageSink sink;
  private final int magic;
  private final int formatVersion;
  private final ByteWriter slab = new ByteWriter(4096);
  private long slabOffset;
  private int footerBytes;
  private int largestPageBytes;

  public PageWriter(PageSink sink, int magic, int formatVersion) {
    this.sink = sink;
    this.magic = magic;
    this.formatVersion = formatVersion;
    slab.writeInt(magic);
    slab.writeInt(formatVersion);
  }

  /**
   * Checks the two ints with which a footer starts, and returns its version, which may be lower.
   */
  public static int checkFormat(ByteReader footer, int magic, int formatVersion, String what) {
    if (footer.readInt() != magic) {
      throw new FormatException("the object is not a Keystone " + what);
    }
    int found = footer.readInt();
    if (found < 1 || found > formatVersion) {
      throw new FormatException(
          "the %s has format version %d, and this program reads only up to %d"
              .formatted(what, found, formatVersion));
    }
    return found;
  }

  /** Seals a payload and appends it. Returns the page's offset; the buffer then has its size. */
  public long append(ByteWriter payload) {
    Page.seal(payload);
    largestPageBytes = Math.max(largestPageBytes, payload.size());
    if (payload.size() <= Page.SLAB_BYTES && !Page.withinOneSlab(sizeBytes(), payload.size())) {
      emit(Page.SLAB_BYTES);
    }
    long offset = sizeBytes();
    copy(payload);
    return offset;
  }

  /** Leaves a gap of up to {@link #MAX_PAD_BYTES} before the next page. */
  public void pad(int bytes) {
    ByteWriter zeros = new ByteWriter(bytes);
    zeros.writeRaw(new byte[bytes], 0, bytes);
    copy(zeros);
  }

  /** A buffer for the caller to complete and pass to {@link #finish}. */
  public ByteWriter startFooter() {
    ByteWriter footer = new ByteWriter();
    footer.writeInt(magic);
    footer.writeInt(formatVersion);
    return footer;
  }

  /** Appends the footer, and returns once the object is durable. */
  public void finish(ByteWriter footer) {
    Page.seal(footer);
    footerBytes = footer.size();
    copy(footer);
    if (slab.size() > 0) {
      emit(slab.size());
    }
    sink.finish();
  }

  public String objectName() {
    return sink.objectName();
  }

  public long sizeBytes() {
    return slabOffset + slab.size();
  }

  public int footerBytes() {
    return footerBytes;
  }

  /** The footer aside. */
  public int largestPageBytes() {
    return largestPageBytes;
  }

  private void copy(ByteWriter page) {
    for (int done = 0; done < page.size(); ) {
      int length = Math.min(page.size() - done, Page.SLAB_BYTES - slab.size());
      slab.writeRaw(page.array(), done, length);
      done += length;
      if (slab.size() == Page.SLAB_BYTES) {
        emit(Page.SLAB_BYTES);
      }
    }
  }

  private void emit(int slabBytes) {
    byte[] full = Arrays.copyOf(slab.array(), slabBytes);
    Arrays.fill(full, slab.size(), slabBytes, (byte) 0);
    slab.truncate(0);
    slabOffset += slabBytes;
    sink.write(full);
  }
}
