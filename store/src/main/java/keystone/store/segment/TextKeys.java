package keystone.store.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.store.page.PageWriter;

/**
 * Writes one label's string keys as {@link KeyPages}. A page has the keys of a range of hashes,
 * which is the order that they come in. Within it they are sorted, so that they share prefixes.
 *
 * <pre>
 * page = (shared length utf8)*        a key starts with so many bytes of the one before
 * </pre>
 */
final class TextKeys {
  private final SegmentLimits limits;
  private final List<byte[]> waiting = new ArrayList<>();
  private final ByteWriter listed = new ByteWriter();
  private long waitingBytes;
  private long firstPlace;
  private int pageCount;
  private long count;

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

  long count() {
    return count;
  }

  void add(VertexKey vertex) {
    firstPlace = waiting.isEmpty() ? placeOf(vertex) : firstPlace;
    waiting.add(Objects.requireNonNull(vertex.utf8()));
    waitingBytes += waiting.getLast().length;
    count++;
  }

  /** No key that is yet to come may have the hash of one that was added. */
  void writePageIfFull(PageWriter pages) {
    if (waiting.size() >= limits.chunkRows() || waitingBytes >= limits.blockBytes()) {
      writePage(pages);
    }
  }

  /** Writes the last page, and lists them all in the footer. */
  void finish(PageWriter pages, ByteWriter footer) {
    if (!waiting.isEmpty()) {
      writePage(pages);
    }
    footer.writeVarInt(pageCount);
    footer.writeRaw(listed.array(), 0, listed.size());
  }

  private void writePage(PageWriter pages) {
    waiting.sort(Arrays::compareUnsigned);
    ByteWriter page = new ByteWriter();
    byte[] before = {};
    for (byte[] key : waiting) {
      int shared = Math.max(0, Arrays.mismatch(before, key));
      page.writeVarInt(shared);
      page.writeVarInt(key.length - shared);
      page.writeRaw(key, shared, key.length - shared);
      before = key;
    }
    listed.writeLong(firstPlace);
    listed.writeVarLong(pages.append(page));
    listed.writeVarInt(page.size());
    pageCount++;
    waiting.clear();
    waitingBytes = 0;
  }
}
