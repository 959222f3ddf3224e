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
 * page       = (size sharedWithPrevious:byte*) (size restEnd:short*) (size rest*)
 *              (size postingsBytes*) postings*
 * postings   = a bit for each row of the run, or if that is shorter the gaps between numbers
 * </pre>
 *
 * A page has a column for each part of its terms, so that passing over one reads a single byte.
 */
final class TermDictionary {
  static final int MAX_TERM_BYTES = 255;

  /** Searching so many bytes of a page costs about as much as testing a packed row. */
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
        || markBetween(0, pages.size(), terms, terms.cursor(), rows, source, work) == 0;
  }

  /** Returns how many pages were not at hand. */
  private int markBetween(
      int from,
      int to,
      TermSet terms,
      TermSet.Cursor cursor,
      long[] rows,
      Postings.PageSource source,
      LongConsumer work) {
    if (from == to || !terms.mayOverlap(pages.get(from).first, pages.get(to - 1).last)) {
      return 0;
    }
    if (to - from > 1) {
      int middle = (from + to) / 2;
      return markBetween(from, middle, terms, cursor, rows, source, work)
          + markBetween(middle, to, terms, cursor, rows, source, work);
    }
    ByteReader page = source.page(pages.get(from).offset, pages.get(from).sizeBytes);
    if (page == null) {
      return 1;
    }
    work.accept(page.remaining() / BYTES_PER_ROW_OF_WORK);
    markIn(page, cursor, rows);
    return 0;
  }

  private void markIn(ByteReader page, TermSet.Cursor terms, long[] rows) {
    byte[] bytes = page.array();
    int count = page.readVarInt();
    int sharedAt = page.skip(count);
    int endsAt = page.skip(page.readVarInt());
    int restsAt = page.skip(page.readVarInt());
    int sizesBytes = page.readVarInt();
    int postingsAt = page.position() + sizesBytes;
    byte[] term = new byte[MAX_TERM_BYTES];
    for (int at = 0, sized = 0; at < count; ) {
      int shared = Byte.toUnsignedInt(bytes[sharedAt + at]);
      int start = at == 0 ? 0 : shortAt(bytes, endsAt + 2 * (at - 1));
      int length = shortAt(bytes, endsAt + 2 * at) - start;
      System.arraycopy(bytes, restsAt + start, term, shared, length);
      int ruledOutAt = terms.match(term, shared, shared + length);
      for (; ruledOutAt == TermSet.MATCH && sized <= at; sized++) {
        int postingsBytes = page.readVarInt();
        if (sized == at) {
          markPostings(new ByteReader(bytes, postingsAt, postingsBytes), rows);
        }
        postingsAt += postingsBytes;
      }
      do {
        at++;
      } while (ruledOutAt != TermSet.MATCH
          && at < count
          && Byte.toUnsignedInt(bytes[sharedAt + at]) >= ruledOutAt);
    }
  }

  private static int shortAt(byte[] bytes, int at) {
    return Byte.toUnsignedInt(bytes[at]) | Byte.toUnsignedInt(bytes[at + 1]) << Byte.SIZE;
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
