package keystone.store.segment;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import keystone.model.VertexId;
import keystone.model.io.ByteReader;
import keystone.store.column.Chunk;
import keystone.store.index.Bisection;
import keystone.store.page.Pages;
import org.jspecify.annotations.Nullable;

/** Where the {@link KeyPages} of one label, tag and kind of key are. Immutable. */
public final class KeyList {
  private static final byte[] NO_SEPARATOR = {};

  private final int label;
  private final int tag;
  // For integers each page's first key, and for strings the first place of its run.
  private final long[] firsts;
  // For strings, what is above the keys of the run's earlier pages, and above none of this one's.
  private final byte @Nullable [][] separators;
  private final long[] offsets;
  private final int[] sizes;

  /** Before version 4 there were only rows, and each page of strings was a run. */
  KeyList(ByteReader in, int version) {
    int listed = in.readVarInt();
    label = listed < 0 ? ~listed : listed;
    tag = version < 4 ? ListTag.ROW : in.readVarInt();
    int count = in.readCount();
    firsts = new long[count];
    offsets = new long[count];
    sizes = new int[count];
    separators = listed < 0 ? new byte[count][] : null;
    for (int page = 0; page < count; page++) {
      firsts[page] = in.readLong();
      offsets[page] = in.readVarLong();
      sizes[page] = in.readVarInt();
      if (separators != null) {
        separators[page] = version < 4 ? NO_SEPARATOR : in.readBytes();
      }
    }
  }

  public int label() {
    return label;
  }

  /** That of rows, or of their tombstones. */
  public int tag() {
    return tag;
  }

  boolean isOfTexts() {
    return separators != null;
  }

  public int pageCount() {
    return sizes.length;
  }

  /**
   * Adds keys that are in a range, a page at a time, in no order. It gives at least the first so
   * many of each run, from below or from above.
   */
  public void collect(
      KeyRange range, int most, boolean descending, Pages pages, List<VertexId> found) {
    forEachRun(
        range,
        (from, to) -> {
          long taken = 0;
          for (int i = 0; i < to - from && taken < most; i++) {
            int before = found.size();
            boolean atHand = collect(descending ? to - 1 - i : from + i, range, pages, found);
            // A guess, so that one round fetches the pages that are likely to be needed.
            taken += atHand ? found.size() - before : i == 0 ? 0 : Chunk.MAX_ROWS;
          }
        });
  }

  /** Adds those of one page. Returns false if it is not at hand. */
  public boolean collect(int number, KeyRange range, Pages pages, List<VertexId> found) {
    ByteReader page = pages.page(offsets[number], sizes[number]);
    if (page != null && separators != null) {
      TextKeys.collect(page, label, range, found);
    } else if (page != null) {
      Chunk distances = new Chunk().wrapFramed(page);
      long[] before = {firsts[number]};
      int first = distances.rowReaching(range.low, before);
      long key = before[0];
      for (int row = first; row < distances.rows() && key <= range.high; row++) {
        key += distances.bits(0, row);
        if (range.place(key) == 0) {
          found.add(VertexId.of(label, key));
        }
      }
    }
    return page != null;
  }

  public int runCount() {
    int[] count = {0};
    forEachRun(KeyRange.ALL, (_, _) -> count[0]++);
    return count[0];
  }

  /** How many pages lie between those in which a range starts and ends. */
  public int pagesWithin(KeyRange range) {
    int[] count = {0};
    forEachRun(range, (from, to) -> count[0] += Math.max(0, to - from - 2));
    return count[0];
  }

  public KeyPages.Answer find(VertexKey vertex, Pages pages) {
    byte[] utf8 = vertex.utf8();
    int end = endOf(utf8 == null ? vertex.key() : TextKeys.placeOf(vertex));
    if (end == 0 || (utf8 == null && firsts[end - 1] == vertex.key())) {
      return end == 0 ? KeyPages.Answer.NO_ROW : KeyPages.Answer.HAS_ROW;
    }
    int number = (utf8 == null ? end : endOf(utf8, startOfRun(end), end)) - 1;
    ByteReader page = pages.page(offsets[number], sizes[number]);
    if (page == null) {
      return KeyPages.Answer.WANTED;
    }
    boolean has = utf8 == null ? has(page, firsts[number], vertex.key()) : TextKeys.has(page, utf8);
    return has ? KeyPages.Answer.HAS_ROW : KeyPages.Answer.NO_ROW;
  }

  long pageBytes() {
    return Arrays.stream(sizes).asLongStream().sum();
  }

  long memoryBytes() {
    return 96
        + 20L * sizes.length
        + (separators == null
            ? 0
            : Arrays.stream(separators).mapToLong(each -> 24L + each.length).sum());
  }

  private interface PageRange {
    void accept(int from, int to);
  }

  /** Gives the pages that may have keys in a range. All integers are one run. */
  private void forEachRun(KeyRange range, PageRange visitor) {
    if (separators == null && range.hasIntegers()) {
      visitor.accept(Math.max(0, endOf(range.low) - 1), endOf(range.high));
    }
    for (int end = firsts.length; separators != null && range.hasTexts() && end > 0; ) {
      int start = startOfRun(end);
      visitor.accept(endOf(range.lowText, start, end) - 1, endOf(range.highText, start, end));
      end = start;
    }
  }

  private int startOfRun(int end) {
    return Bisection.first(0, end, page -> firsts[page] == firsts[end - 1]);
  }

  /** The first page that starts after a key or a place. */
  private int endOf(long first) {
    return Bisection.first(0, firsts.length, page -> firsts[page] > first);
  }

  /** The same for a string, among the pages of a run. */
  private int endOf(byte[] utf8, int from, int to) {
    byte[][] starts = Objects.requireNonNull(separators);
    return Bisection.first(from, to, page -> Arrays.compareUnsigned(starts[page], utf8) > 0);
  }

  private static boolean has(ByteReader page, long firstKey, long sought) {
    Chunk distances = new Chunk().wrapFramed(page);
    long[] before = {firstKey};
    int row = distances.rowReaching(sought, before);
    return before[0] + distances.bits(0, row) == sought;
  }
}
