package keystone.store.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import keystone.model.VertexId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.store.page.PageWriter;

/**
 * Writes one list of string keys as {@link KeyPages}. Strings are too long to hold until the
 * segment ends, so they are sorted in <em>runs</em>. A run has the keys of a range of hashes, which
 * is the order that they come in.
 *
 * <pre>
 * page = (shared length utf8)*        a key starts with so many bytes of the one before
 * </pre>
 */
final class TextKeys {
  /** The footer holds the start of each page's first key, so long ones make for longer pages. */
  private static final int PAGE_BYTES_PER_SEPARATOR_BYTE = 32;

  private final SegmentLimits limits;
  private final List<byte[]> waiting = new ArrayList<>();
  private final ByteWriter listed = new ByteWriter();
  private long firstPlace;
  private int pageCount;

  TextKeys(SegmentLimits limits) {
    this.limits = limits;
  }

  /** The vertex's hash, as a signed number that sorts as records do. */
  static long placeOf(VertexKey vertex) {
    return vertex.hash() ^ Long.MIN_VALUE;
  }

  static boolean has(ByteReader page, byte[] sought) {
    // How many bytes the key in hand has in common with the one sought.
    int matched = 0;
    while (page.remaining() > 0) {
      int shared = page.readVarInt();
      int length = page.readCount();
      int start = page.skip(length);
      if (shared <= matched) {
        int same =
            Arrays.mismatch(page.array(), start, start + length, sought, shared, sought.length);
        if (same < 0) {
          return true;
        }
        matched = shared + same;
      }
    }
    return false;
  }

  /** Adds those of a page's keys that are in a range. */
  static void collect(ByteReader page, int label, KeyRange range, List<VertexId> found) {
    ByteWriter key = new ByteWriter(64);
    // A key that keeps so many bytes of one below the range is below it too.
    int decidingBytes = Integer.MAX_VALUE;
    while (page.remaining() > 0) {
      int shared = page.readVarInt();
      int length = page.readCount();
      int start = page.skip(length);
      if (shared >= decidingBytes) {
        continue;
      }
      key.truncate(shared);
      key.writeRaw(page.array(), start, length);
      int place = range.place(key.array(), 0, key.size());
      if (place > 0) {
        return;
      }
      if (place < 0) {
        decidingBytes =
            1 + Arrays.mismatch(key.array(), 0, key.size(), range.lowText, 0, range.lowText.length);
      } else {
        decidingBytes = Integer.MAX_VALUE;
        found.add(VertexId.of(label, new String(key.array(), 0, key.size(), UTF_8)));
      }
    }
  }

  void add(VertexKey vertex) {
    firstPlace = waiting.isEmpty() ? placeOf(vertex) : firstPlace;
    waiting.add(Objects.requireNonNull(vertex.utf8()));
  }

  /** No key that is yet to come may have the hash of one that was added. */
  void endRun(PageWriter pages) {
    waiting.sort(Arrays::compareUnsigned);
    for (int from = 0; from < waiting.size(); ) {
      from = writePage(pages, from);
    }
    waiting.clear();
  }

  /** Writes the last run, and lists all pages in the footer. */
  void finish(PageWriter pages, ByteWriter footer) {
    endRun(pages);
    footer.writeVarInt(pageCount);
    footer.writeRaw(listed.array(), 0, listed.size());
  }

  /** Returns the first key of the next page. */
  private int writePage(PageWriter pages, int from) {
    int separatorBytes = from == 0 ? 0 : sharedBytes(from) + 1;
    ByteWriter page = new ByteWriter();
    int to = from;
    for (boolean full = false; to < waiting.size() && !full; to++) {
      byte[] key = waiting.get(to);
      int shared = to == from ? 0 : sharedBytes(to);
      page.writeVarInt(shared);
      page.writeVarInt(key.length - shared);
      page.writeRaw(key, shared, key.length - shared);
      full =
          (to + 1 - from >= limits.chunkRows() || page.size() >= limits.blockBytes())
              && page.size() >= PAGE_BYTES_PER_SEPARATOR_BYTE * separatorBytes;
    }
    listed.writeLong(firstPlace);
    listed.writeVarLong(pages.append(page));
    listed.writeVarInt(page.size());
    listed.writeBytes(Arrays.copyOf(waiting.get(from), separatorBytes));
    pageCount++;
    return to;
  }

  private int sharedBytes(int key) {
    return Arrays.mismatch(waiting.get(key - 1), waiting.get(key));
  }
}
