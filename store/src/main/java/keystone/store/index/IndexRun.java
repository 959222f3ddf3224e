package keystone.store.index;

import java.util.Arrays;
import java.util.BitSet;
import keystone.model.io.ByteReader;
import keystone.model.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/**
 * What is kept in memory of one sorted run of an index file: where its pages are, the values at
 * which each starts, and a filter.
 *
 * <pre>
 * run = pageCount (offset size firstValues)* lastValues filter
 * </pre>
 */
public final class IndexRun {
  private final long[] offsets;
  private final int[] sizes;
  private final int columns;
  private final byte[] encodedPages;
  // One more than there are pages: the last is where the run ends. Readers race to decode them.
  private volatile @Nullable Object @Nullable [][] fences;
  private final RunFilter filter;
  private final long memoryBytes;

  IndexRun(ByteReader in, int columns, int format) {
    this.columns = columns;
    int pages = in.readCount();
    int start = in.position();
    offsets = new long[pages];
    sizes = new int[pages];
    for (int page = 0; page <= pages; page++) {
      if (page < pages) {
        offsets[page] = in.readVarLong();
        sizes[page] = in.readVarInt();
      }
      for (int column = 0; column < columns; column++) {
        ValueCodec.skip(in);
      }
    }
    encodedPages = Arrays.copyOfRange(in.array(), start, in.position());
    filter = RunFilter.read(in, format);
    memoryBytes =
        2L * encodedPages.length + filter.memoryBytes() + (pages + 1L) * (32 + 32 * columns) + 160;
  }

  public int pageCount() {
    return offsets.length;
  }

  public long offset(int page) {
    return offsets[page];
  }

  public int sizeBytes(int page) {
    return sizes[page];
  }

  /** The first property's value in a page's first entry. No entry of the page sorts before it. */
  public @Nullable Object least(int page) {
    return fences()[page][0];
  }

  /** No entry of the page has a first property that sorts after this. */
  public @Nullable Object greatest(int page) {
    return fences()[page + 1][0];
  }

  /** Whether its entries lack their values, and so are in no order. */
  public boolean isBare() {
    return fences()[0][0] == null;
  }

  /** Those of all its entries, or null if an earlier release wrote it. */
  public @Nullable SortedLongs fingerprints() {
    return filter instanceof RunFilter.Sorted sorted ? sorted.fingerprints() : null;
  }

  RunFilter filter() {
    return filter;
  }

  long memoryBytes() {
    return memoryBytes;
  }

  /** Marks the pages that may hold an entry in a range. */
  void markPages(ValueRange range, BitSet pages) {
    if (range.isHashed() && !filter.mayContain(range.hash())) {
      return;
    }
    if (isBare()) {
      pages.set(0, pageCount());
      return;
    }
    @Nullable Object[][] fences = fences();
    int low = Bisection.first(0, pageCount(), page -> !range.isAfter(fences[page + 1]));
    pages.set(low, Bisection.first(low, pageCount(), page -> range.isBefore(fences[page])));
  }

  /**
   * Most files are replaced before anyone searches them, and the collector would have moved two
   * objects for each of their pages.
   */
  private @Nullable Object[][] fences() {
    @Nullable Object[][] decoded = fences;
    if (decoded == null) {
      decoded = new Object[pageCount() + 1][columns];
      ByteReader in = new ByteReader(encodedPages);
      for (int page = 0; page <= pageCount(); page++) {
        if (page < pageCount()) {
          in.readVarLong();
          in.readVarInt();
        }
        Arrays.setAll(decoded[page], _ -> ValueCodec.readPacked(in));
      }
      fences = decoded;
    }
    return decoded;
  }
}
