package keystone.blob.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;
import keystone.runtime.Disk;
import keystone.runtime.FileDisk;

/**
 * One file of the disk cache: entries, each a block of an object, one after another. It is never
 * synced, since whatever fails its checksum is simply fetched again. Calls block; any thread.
 *
 * <pre>
 * file name  "v3-" and a random 64-bit id, in hexadecimal
 * page       4,092 bytes of an entry, then the CRC32C of (id, page number, those bytes)
 * entry      int64 the object's size, int32 block number, int32 length, int16 name length and
 *            the name in UTF-8, on a page of their own; then the block's bytes, padded to whole
 *            pages. Numbers are big-endian
 * gap        a page with the gap's length in pages (int32) and its CRC inverted, then pages of zeros
 * </pre>
 *
 * <p>Every access is whole, aligned pages, as direct I/O demands, and a small read checks only the
 * pages that it touches. The id in the checksum tells a page from one that an earlier file left.
 * Version 2 had the same layout, but was filled when two objects could have one name.
 */
record RegionFile(long id, Disk.File file) {
  static final int PAGE_BYTES = 4096;
  private static final String PREFIX = "v3-";
  private static final int CONTENT_BYTES = CachingBlobStore.PAGE_BYTES;
  private static final int MAX_GAP_PAGES = 256;
  private static final int FIXED_HEADER_BYTES = 18;
  private static final byte[] ZEROS = new byte[CONTENT_BYTES];

  /** Where a block is, and what it is. */
  record Entry(String name, long objectBytes, int block, int length, int firstPage) {
    int pages() {
      return 1 + Math.ceilDiv(length, CONTENT_BYTES);
    }

    Span span(int from, int count) {
      return new Span(firstPage + 1 + from / CONTENT_BYTES, from % CONTENT_BYTES, count);
    }

    Entry at(int page) {
      return new Entry(name, objectBytes, block, length, page);
    }
  }

  /** Where some bytes of a block are: they start this far into a page's content. */
  record Span(int firstPage, int skipped, int length) {
    int pages() {
      return Math.ceilDiv(skipped + length, CONTENT_BYTES);
    }

    long fileOffset() {
      return (long) firstPage * PAGE_BYTES;
    }

    int fileBytes() {
      return pages() * PAGE_BYTES;
    }
  }

  static String fileName(long id) {
    return PREFIX + Long.toHexString(id);
  }

  /** Whether the name is that of a region in this version's format. */
  static boolean isCurrent(String fileName) {
    return fileName.matches(PREFIX + "[0-9a-f]{1,16}");
  }

  static long idOf(String fileName) {
    return Long.parseUnsignedLong(fileName.substring(PREFIX.length()), 16);
  }

  void write(Entry entry, byte[] block) throws IOException {
    byte[] name = entry.name.getBytes(UTF_8);
    ByteBuffer pages = FileDisk.threadBuffer(entry.pages() * PAGE_BYTES);
    pages.putLong(entry.objectBytes).putInt(entry.block).putInt(entry.length);
    pages.putShort((short) name.length).put(name);
    for (int page = 0; page < entry.pages(); page++) {
      if (page > 0) {
        int from = (page - 1) * CONTENT_BYTES;
        pages.put(block, from, Math.min(CONTENT_BYTES, block.length - from));
      }
      // The buffer has held other objects' bytes, which erasure would never find here.
      pages.put(ZEROS, 0, page * PAGE_BYTES + CONTENT_BYTES - pages.position());
      pages.putInt(checksum(id, entry.firstPage + page, pages, page * PAGE_BYTES));
    }
    file.write((long) entry.firstPage * PAGE_BYTES, pages.flip());
  }

  /** Turns some pages into gaps, durably. A read that races with it finds them damaged. */
  boolean blank(BitSet pages) throws IOException {
    for (int from = pages.nextSetBit(0), to; from >= 0; from = pages.nextSetBit(to)) {
      to = Math.min(pages.nextClearBit(from), from + MAX_GAP_PAGES);
      ByteBuffer gap = ByteBuffer.allocate((to - from) * PAGE_BYTES).putInt(0, to - from);
      gap.putInt(CONTENT_BYTES, ~checksum(id, from, gap, 0));
      file.write((long) from * PAGE_BYTES, gap);
    }
    file.force();
    return true;
  }

  /** Copies part of an entry's block into the target. */
  void read(Span span, byte[] target, int targetOffset) throws IOException {
    extract(id, span, readPages(span.firstPage, span.pages()), target, targetOffset);
  }

  /** Checks a span's pages, which have been read already, and copies its bytes out of them. */
  static void extract(long id, Span span, ByteBuffer pages, byte[] target, int targetOffset)
      throws IOException {
    for (int page = 0, copied = 0, skipped = span.skipped;
        copied < span.length;
        page++, skipped = 0) {
      check(id, span.firstPage + page, pages, page * PAGE_BYTES);
      int bytes = Math.min(CONTENT_BYTES - skipped, span.length - copied);
      pages.get(page * PAGE_BYTES + skipped, target, targetOffset + copied, bytes);
      copied += bytes;
    }
  }

  /** The entries up to the first whose first page is damaged or was never written. */
  List<Entry> scan() throws IOException {
    List<Entry> entries = new ArrayList<>();
    long pageCount = file.size() / PAGE_BYTES;
    try {
      for (int page = 0; page < pageCount; ) {
        ByteBuffer header = readPages(page, 1);
        if (header.getInt(CONTENT_BYTES) == ~checksum(id, page, header, 0)) {
          page += Math.max(1, header.getInt(0));
          continue;
        }
        check(id, page, header, 0);
        long objectBytes = header.getLong();
        int block = header.getInt();
        int length = header.getInt();
        String name = UTF_8.decode(header.slice(FIXED_HEADER_BYTES, header.getShort())).toString();
        entries.add(new Entry(name, objectBytes, block, length, page));
        page += entries.getLast().pages();
      }
      return entries;
    } catch (DamagedPage endOfWhatSurvived) {
      return entries;
    }
  }

  /** Valid until the thread's next read or write. */
  private ByteBuffer readPages(int firstPage, int count) throws IOException {
    ByteBuffer pages = FileDisk.threadBuffer(count * PAGE_BYTES);
    if (file.read((long) firstPage * PAGE_BYTES, pages) < count * PAGE_BYTES) {
      throw new DamagedPage(fileName(id) + " ends before page " + (firstPage + count));
    }
    return pages.flip();
  }

  private static void check(long id, int page, ByteBuffer pages, int at) throws DamagedPage {
    if (pages.getInt(at + CONTENT_BYTES) != checksum(id, page, pages, at)) {
      throw new DamagedPage("page " + page + " of " + fileName(id) + " is damaged");
    }
  }

  private static int checksum(long id, int page, ByteBuffer pages, int offset) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(12).putLong(id).putInt(page).array());
    checksum.update(pages.slice(offset, CONTENT_BYTES));
    return (int) checksum.getValue();
  }

  private static final class DamagedPage extends IOException {
    private static final long serialVersionUID = 1;

    DamagedPage(String message) {
      super(message);
    }
  }
}
