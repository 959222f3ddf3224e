package keystone.model.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import keystone.model.catalog.IndexType;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.read.Filter;
import org.jspecify.annotations.Nullable;

/**
 * The inverted index of a run of rows, which are numbered from 0. Immutable.
 *
 * <p>A row with a term that is too long to list, or with too many, has the empty term instead, and
 * is found by every search. So does one with a long text, if the builder cannot pause.
 *
 * <pre>
 * postings = rowCount fieldCount (present:byte dictionary?)*
 * </pre>
 */
public final class Postings {
  private static final int MAX_TERMS_PER_ROW = 1 << 16;
  private static final TermSet.Exact UNLISTED = new TermSet.Exact(new byte[0]);
  private static final int BYTES_PER_PAGE = 80;
  private static final int MOST_CHARS_WITHOUT_PAUSE = 1 << 19;

  private final int rows;
  private final @Nullable TermDictionary[] fields;
  private final long memoryBytes;

  /** Keeps pages. */
  public interface PageStore {
    /** Returns the page's offset. The buffer then has its size. */
    long append(ByteWriter page);
  }

  /** Gives pages back. */
  public interface PageSource {
    /** Null if it is not at hand. */
    @Nullable ByteReader page(long offset, int sizeBytes);
  }

  public Postings(ByteReader in) {
    int start = in.position();
    rows = in.readVarInt();
    fields = new TermDictionary[in.readCount()];
    long pages = fields.length;
    for (int field = 0; field < fields.length; field++) {
      TermDictionary dictionary = in.readOptional(from -> new TermDictionary(from, rows));
      fields[field] = dictionary;
      pages += dictionary == null ? 0 : dictionary.pageCount();
    }
    memoryBytes = in.position() - start + pages * BYTES_PER_PAGE;
  }

  public long memoryBytes() {
    return memoryBytes;
  }

  /**
   * At least the rows that have what a query asks for, or null if a page was not at hand.
   *
   * @param work is told what this costs, in tests of packed rows
   */
  public @Nullable BitSet find(TermQuery query, PageSource pages, LongConsumer work) {
    Finder finder = new Finder(pages, work);
    long[] found = finder.noRows();
    finder.mark(query, found);
    for (int field = 0; field < fields.length; field++) {
      finder.mark(new TermQuery.Has(field, UNLISTED), found);
    }
    return finder.isComplete ? BitSet.valueOf(found).get(0, rows) : null;
  }

  private final class Finder {
    private final PageSource pages;
    private final LongConsumer work;
    boolean isComplete = true;

    Finder(PageSource pages, LongConsumer work) {
      this.pages = pages;
      this.work = work;
    }

    long[] noRows() {
      work.accept(1 + rows / Long.SIZE / Long.BYTES);
      return new long[TermDictionary.bitmapBytes(rows) / Long.BYTES];
    }

    void mark(TermQuery query, long[] found) {
      switch (query) {
        case TermQuery.Has(int field, TermSet terms) -> {
          TermDictionary dictionary = fields[field];
          work.accept(1);
          isComplete &= dictionary == null || dictionary.mark(terms, found, pages, work);
        }
        case TermQuery.AnyOf(var parts) -> parts.forEach(part -> mark(part, found));
        case TermQuery.AllOf(var parts) -> markCommon(parts, found);
      }
    }

    private void markCommon(List<TermQuery> parts, long[] found) {
      long[] common = noRows();
      Arrays.fill(common, -1);
      for (TermQuery part : parts) {
        long[] own = noRows();
        mark(part, own);
        long any = 0;
        for (int word = 0; word < common.length; word++) {
          common[word] &= own[word];
          any |= common[word];
        }
        // After a miss it goes on, so that one round fetches the pages of all parts.
        if (any == 0 && isComplete) {
          return;
        }
      }
      for (int word = 0; word < common.length; word++) {
        found[word] |= common[word];
      }
    }
  }

  /** Gathers rows, and writes their postings once. */
  public static final class Builder {
    private final TermScheme scheme;
    private final List<Integer> properties;
    private final @Nullable Runnable checkpoint;
    private final @Nullable DictionaryBuilder[] fields;
    private int rows;
    private int termsOfRow;
    private long terms;

    /** Takes what pauses it within a long text, unless its caller cannot wait. */
    public Builder(IndexType type, List<Integer> properties, @Nullable Runnable checkpoint) {
      this.checkpoint = checkpoint;
      this.scheme = type.terms();
      this.properties = properties;
      fields = new DictionaryBuilder[properties.size()];
    }

    /**
     * Gives a row the next number, unless the index covers none of its values.
     *
     * @param key the vertex's key, if that is a string
     */
    public boolean add(@Nullable String key, IntFunction<@Nullable Object> row) {
      boolean covered = false;
      termsOfRow = 0;
      for (int field = 0; field < fields.length; field++) {
        int property = properties.get(field);
        Object value = property == Filter.KEY ? key : row.apply(property);
        if (value != null && scheme.covers(value)) {
          covered = true;
          DictionaryBuilder dictionary =
              Objects.requireNonNullElseGet(fields[field], DictionaryBuilder::new);
          fields[field] = dictionary;
          forEachTerm(
              value,
              (term, length) -> {
                terms++;
                boolean listed =
                    length <= TermDictionary.MAX_TERM_BYTES && termsOfRow < MAX_TERMS_PER_ROW;
                termsOfRow += dictionary.add(term, listed ? length : 0, rows) ? 1 : 0;
              });
        }
      }
      rows += covered ? 1 : 0;
      return covered;
    }

    private void forEachTerm(Object value, TermScheme.Sink sink) {
      long chars = 0;
      for (Object text : Words.textsOf(value)) {
        chars += 1 + ((String) text).length();
      }
      if (chars <= MOST_CHARS_WITHOUT_PAUSE) {
        scheme.forEachTerm(value, sink);
      } else if (checkpoint != null) {
        scheme.forEachTerm(value, checkpoint, sink);
      } else {
        sink.accept(new byte[0], 0);
      }
    }

    /** How many terms it has been given, with repeats. */
    public long terms() {
      return terms;
    }

    public int rows() {
      return rows;
    }

    public long memoryBytes() {
      long bytes = 0;
      for (DictionaryBuilder field : fields) {
        bytes += field == null ? 0 : field.memoryBytes();
      }
      return bytes;
    }

    public void write(PageStore store, int pageBytes, ByteWriter out) {
      out.writeVarInt(rows);
      out.writeVarInt(fields.length);
      for (DictionaryBuilder field : fields) {
        out.writeOptional(field, (dictionary, to) -> dictionary.write(rows, store, pageBytes, to));
      }
    }
  }
}
