package keystone.model.search;

import java.util.List;
import java.util.function.LongConsumer;
import keystone.model.BloomFilter;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What is kept in memory of one field's sorted terms, for one run of rows. Each term has
 * <em>postings</em>, the numbers of the rows that have it. Immutable.
 *
 * <pre>
 * dictionary = pageCount (offset size firstTerm lastTerm)* filter
 * page       = termsBytes term* postings*
 * term       = sharedWithPrevious:byte restLength:byte rest postingsBytes
 * postings   = a bit for each row of the run, or if that is shorter the gaps between numbers
 * </pre>
 */
final class TermDictionary {
  static final int MAX_TERM_BYTES = 255;

  /** Testing so many terms costs about as much as testing a packed row. */
  private static final int BYTES_PER_ROW_OF_WORK = 4;

  private final List<PageRef> pages;
  private final BloomFilter filter;
  private final int bitmapBytes;

  record PageRef(long offset, int sizeBytes, byte[] first, byte[] last) {
    static PageRef read(ByteReader in) {
      return new PageRef(in.readVarLong(), in.readVarInt(), in.readBytes(), in.readBytes());
    }

    void write(ByteWriter out) {
      out.writeVarLong(offset);
      out.writeVarInt(sizeBytes);
      out.writeBytes(first);
      out.writeBytes(last);
    }
  }

  TermDictionary(ByteReader in, int rows) {
    pages = List.copyOf(in.readList(PageRef::read));
    filter = BloomFilter.read(in);
    bitmapBytes = bitmapBytes(rows);
  }

  static int bitmapBytes(int rows) {
    return Math.ceilDiv(rows, Long.SIZE) * Long.BYTES;
  }

  /** Under which a term is in the filter. */
  static long hashOf(byte[] bytes, int from, int length) {
    long hash = length;
    for (int at = from; at < from + length; at++) {
      hash = hash * 0x100000001B3L + bytes[at];
    }
    return hash;
  }

  int pageCount() {
    return pages.size();
  }

  /** Sets the bits of the rows that have one of some terms. False if a page was not at hand. */
  boolean mark(TermSet terms, long[] rows, Postings.PageSource source, LongConsumer work) {
    return (terms instanceof TermSet.Exact(byte[] term)
            && !filter.mayContain(hashOf(term, 0, term.length)))
        || markBetween(0, pages.size(), terms, rows, source, work) == 0;
  }

  /** Returns how many pages were not at hand. */
  private int markBetween(
      int from, int to, TermSet terms, long[] rows, Postings.PageSource source, LongConsumer work) {
    if (from == to || !terms.mayOverlap(pages.get(from).first, pages.get(to - 1).last)) {
      return 0;
    }
    if (to - from > 1) {
      int middle = (from + to) / 2;
      return markBetween(from, middle, terms, rows, source, work)
          + markBetween(middle, to, terms, rows, source, work);
    }
    ByteReader page = source.page(pages.get(from).offset, pages.get(from).sizeBytes);
    if (page == null) {
      return 1;
    }
    work.accept(page.remaining() / BYTES_PER_ROW_OF_WORK);
    markIn(page, terms, rows);
    return 0;
  }

  private void markIn(ByteReader page, TermSet terms, long[] rows) {
    byte[] term = new byte[MAX_TERM_BYTES];
    int termsBytes = page.readVarInt();
    int termsEnd = page.position() + termsBytes;
    int postingsAt = termsEnd;
    int ruledOutAt = TermSet.MATCH;
    TermSet.Cursor cursor = terms.cursor();
    while (page.position() < termsEnd) {
      int shared = page.readByte();
      int restLength = page.readByte();
      int restAt = page.skip(restLength);
      int postingsBytes = page.readVarInt();
      if (ruledOutAt == TermSet.MATCH || shared < ruledOutAt) {
        System.arraycopy(page.array(), restAt, term, shared, restLength);
        ruledOutAt = cursor.match(term, shared, shared + restLength);
        if (ruledOutAt == TermSet.MATCH) {
          markPostings(new ByteReader(page.array(), postingsAt, postingsBytes), rows);
          if (terms instanceof TermSet.Exact) {
            return;
          }
        }
      }
      postingsAt += postingsBytes;
    }
  }

  private void markPostings(ByteReader postings, long[] rows) {
    if (postings.remaining() == bitmapBytes) {
      for (int word = 0; word < rows.length; word++) {
        rows[word] |= postings.readLong();
      }
    }
    for (int row = 0; postings.remaining() > 0; ) {
      row += postings.readVarInt();
      rows[row / Long.SIZE] |= 1L << row;
    }
  }
}
