package keystone.model.search;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import keystone.model.catalog.IndexType;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/** {@link Postings} in memory, for rows that their caller has numbered. Immutable. */
public final class InvertedRows {
  private static final int PAGE_BYTES = 512;

  private final List<byte[]> pages = new ArrayList<>();
  private final Postings postings;
  private final int[] numbers;

  private InvertedRows(Builder rows) {
    ByteWriter out = new ByteWriter();
    rows.postings.write(this::keep, PAGE_BYTES, out);
    postings = new Postings(new ByteReader(out.toArray()));
    numbers = rows.numbers.toIntArray();
  }

  /** The numbers of at least the rows that have what a query asks for, in the order of adding. */
  public int[] find(TermQuery query, LongConsumer work) {
    if (numbers.length == 0) {
      return numbers;
    }
    BitSet found =
        requireNonNull(
            postings.find(query, (page, _) -> new ByteReader(pages.get((int) page)), work));
    return found.isEmpty()
        ? IntArrays.EMPTY_ARRAY
        : found.stream().map(row -> numbers[row]).toArray();
  }

  public long memoryBytes() {
    return postings.memoryBytes()
        + pages.stream().mapToLong(page -> page.length).sum()
        + (long) Integer.BYTES * numbers.length;
  }

  private long keep(ByteWriter page) {
    pages.add(page.toArray());
    return pages.size() - 1L;
  }

  /** Gathers rows, and inverts them once. */
  public static final class Builder {
    private final Postings.Builder postings;
    private final IntArrayList numbers = new IntArrayList();

    public Builder(IndexType type, List<Integer> properties) {
      postings = new Postings.Builder(type, properties, null);
    }

    /** As {@link Postings.Builder#add}. */
    public void add(int number, @Nullable String key, IntFunction<@Nullable Object> row) {
      if (postings.add(key, row)) {
        numbers.add(number);
      }
    }

    public long memoryBytes() {
      return postings.memoryBytes();
    }

    public InvertedRows build() {
      return new InvertedRows(this);
    }
  }
}
