package keystone.model.search;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keystone.model.BloomFilter;
import keystone.model.io.ByteWriter;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;

/** Gathers one field's terms, row by row, and writes them as a {@link TermDictionary}. */
final class DictionaryBuilder {
  private static final int FILTER_BITS_PER_TERM = 12;

  /** The table's first block, and then the sums of its arrays and of those that sort it. */
  private static final int FIXED_BYTES = 33 << 10;

  private static final int BYTES_PER_TERM = 40;
  private static final int BYTES_PER_POSTING = 16;

  private final BytesRefHash terms = new BytesRefHash();
  private final BytesRef scratch = new BytesRef();
  private long termBytes;

  // Each term's postings are a chain, from its newest. Position 0 ends every chain.
  private final IntArrayList newestPosting = new IntArrayList();
  private final IntArrayList olderPosting = IntArrayList.of(0);
  private final IntArrayList rowOfPosting = IntArrayList.of(-1);

  /** Rows come in order. Returns false if the row had the term already. */
  boolean add(byte[] term, int length, int row) {
    scratch.bytes = term;
    scratch.offset = 0;
    scratch.length = length;
    int id = terms.add(scratch);
    if (id >= 0) {
      newestPosting.add(0);
      termBytes += length;
    } else {
      id = -id - 1;
    }
    if (rowOfPosting.getInt(newestPosting.getInt(id)) == row) {
      return false;
    }
    olderPosting.add(newestPosting.set(id, rowOfPosting.size()));
    return rowOfPosting.add(row);
  }

  long memoryBytes() {
    return FIXED_BYTES
        + termBytes
        + (long) BYTES_PER_TERM * terms.size()
        + (long) BYTES_PER_POSTING * rowOfPosting.size();
  }

  /** Call it once. */
  void write(int rows, Postings.PageStore store, int pageBytes, ByteWriter out) {
    List<TermDictionary.PageRef> pages = new ArrayList<>();
    BloomFilter filter = new BloomFilter(terms.size(), FILTER_BITS_PER_TERM);
    int[] order = terms.sort();
    int[] found = new int[rows];
    ByteWriter sharedCounts = new ByteWriter();
    ByteWriter restEnds = new ByteWriter();
    ByteWriter rests = new ByteWriter();
    ByteWriter sizes = new ByteWriter();
    List<ByteWriter> columns = List.of(sharedCounts, restEnds, rests, sizes);
    ByteWriter postings = new ByteWriter();
    BytesRef previous = new BytesRef();
    for (int first = 0, next = 0; next < terms.size(); next++) {
      BytesRef term = terms.get(order[next], scratch);
      int shared =
          next == first
              ? 0
              : Arrays.mismatch(
                  previous.bytes,
                  previous.offset,
                  previous.offset + previous.length,
                  term.bytes,
                  term.offset,
                  term.offset + term.length);
      sharedCounts.writeByte(shared);
      rests.writeRaw(term.bytes, term.offset + shared, term.length - shared);
      restEnds.writeByte(rests.size());
      restEnds.writeByte(rests.size() >> Byte.SIZE);
      sizes.writeVarInt(writePostings(order[next], found, postings));
      filter.add(TermDictionary.hashOf(term.bytes, term.offset, term.length));
      terms.get(order[next], previous);
      if (Integer.BYTES * sharedCounts.size() + rests.size() + postings.size()
              >= Math.min(pageBytes, Short.MAX_VALUE)
          || next == terms.size() - 1) {
        ByteWriter page = new ByteWriter();
        columns.forEach(column -> page.writeBytes(column.toArray()));
        page.writeRaw(postings.array(), 0, postings.size());
        pages.add(
            new TermDictionary.PageRef(
                store.append(page), page.size(), copyOf(order[first]), copyOf(order[next])));
        columns.forEach(column -> column.truncate(0));
        postings.truncate(0);
        first = next + 1;
      }
    }
    out.writeList(pages, TermDictionary.PageRef::write);
    filter.write(out);
  }

  private byte[] copyOf(int id) {
    return BytesRef.deepCopyOf(terms.get(id, scratch)).bytes;
  }

  /** Takes an array with a place for each row, and returns how many bytes it wrote. */
  private int writePostings(int id, int[] rows, ByteWriter out) {
    int first = rows.length;
    for (int at = newestPosting.getInt(id); at != 0; at = olderPosting.getInt(at)) {
      rows[--first] = rowOfPosting.getInt(at);
    }
    int start = out.size();
    for (int i = first; i < rows.length; i++) {
      out.writeVarInt(rows[i] - (i == first ? 0 : rows[i - 1]));
    }
    int bitmapBytes = TermDictionary.bitmapBytes(rows.length);
    if (out.size() - start >= bitmapBytes) {
      out.truncate(start);
      long[] bitmap = new long[bitmapBytes / Long.BYTES];
      for (int i = first; i < rows.length; i++) {
        bitmap[rows[i] / Long.SIZE] |= 1L << rows[i];
      }
      Arrays.stream(bitmap).forEach(out::writeLong);
    }
    return out.size() - start;
  }
}
