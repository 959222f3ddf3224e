package keystone.store.index;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import keystone.model.catalog.CommonValue;
import keystone.model.read.Comparison;
import keystone.model.read.EqualValues;
import keystone.model.read.Filter;
import keystone.model.value.ByteLists;
import keystone.model.value.ValueHash;
import keystone.store.column.Chunk;
import keystone.store.filter.Condition;
import keystone.store.filter.RowFilter;
import org.jspecify.annotations.Nullable;

/**
 * What a scan's filters mean for one index: equalities on its leading properties, then perhaps a
 * range or a prefix on the next.
 *
 * <p>It only picks pages and stretches of them, and errs towards more. Entries are tested by the
 * very conditions that a scan applies to rows, so the two cannot disagree over mixed types, NaN or
 * Unicode.
 */
public final class IndexProbe {
  private static final int MAX_RANGES = 10_000;

  private final List<Integer> properties;
  private final List<ValueRange> ranges = new ArrayList<>();
  private final RowFilter entryFilter;
  private final Condition cutoff;
  private final boolean needsFirstProperty;
  private final boolean equality;
  private final @Nullable CommonValue common;
  private int strength;

  public IndexProbe(List<Integer> properties, List<Filter> filters) {
    this.properties = properties;
    entryFilter =
        new RowFilter(filters.stream().filter(f -> properties.contains(f.property())).toList());
    cutoff = entryFilter.add(properties.getFirst());
    needsFirstProperty = on(filters, 0).stream().anyMatch(IndexProbe::failsNull);
    common =
        Filter.seekOutliers(filters) && properties.equals(List.of(filters.getFirst().property()))
            ? new CommonValue(filters.getFirst().operand())
            : null;
    List<List<@Nullable Object>> prefixes = List.of(List.of());
    int column = 0;
    for (; column < properties.size(); column++) {
      List<?> values = EqualValues.of(on(filters, column));
      if (values == null || (long) values.size() * prefixes.size() > MAX_RANGES) {
        break;
      }
      List<List<@Nullable Object>> longer = new ArrayList<>();
      for (List<@Nullable Object> prefix : prefixes) {
        for (Object value : values) {
          longer.add(with(prefix, value));
        }
      }
      prefixes = longer;
      strength += 4;
    }
    List<Filter> next = column < properties.size() ? on(filters, column) : List.of();
    for (List<@Nullable Object> prefix : prefixes) {
      ranges.add(range(prefix, next));
    }
    equality = !ranges.isEmpty() && ranges.stream().allMatch(ValueRange::isHashed);
    strength += next.stream().anyMatch(IndexProbe::isBound) ? 2 : needsFirstProperty ? 1 : 0;
    strength += common == null ? 0 : 1;
  }

  /** How narrow the probe is likely to be, for choosing among indexes. 0 if no filter helps. */
  public int strength() {
    return strength;
  }

  public int firstProperty() {
    return properties.getFirst();
  }

  /** Whether no row can pass without the first property. Rows without it have no entry. */
  public boolean needsFirstProperty() {
    return needsFirstProperty;
  }

  /** The rows of a page that pass the filters on the indexed properties, or that are bare. */
  public int[] select(Chunk page) {
    if (page.shape().find(firstProperty()) < 0) {
      return IntStream.range(0, page.rows()).toArray();
    }
    int from = 0;
    int to = page.rows();
    int integers = page.shape().findLongs(firstProperty());
    if (integers >= 0) {
      long low = entryFilter.low(firstProperty());
      long high = entryFilter.high(firstProperty());
      from = Bisection.first(from, to, row -> page.bits(integers, row) >= low);
      to = Bisection.first(from, to, row -> page.bits(integers, row) > high);
    } else if (ranges.size() == 1) {
      ValueRange range = ranges.getFirst();
      from = Bisection.first(from, to, row -> !range.isAfter(valuesOf(page, row)));
      to = Bisection.first(from, to, row -> range.isBefore(valuesOf(page, row)));
    }
    int[] rows = new int[to - from];
    for (int i = 0; i < rows.length; i++) {
      rows[i] = from + i;
    }
    return IntArrays.trim(rows, entryFilter.narrow(page, rows, rows.length));
  }

  private @Nullable Object[] valuesOf(Chunk page, int row) {
    @Nullable Object[] values = new Object[properties.size()];
    for (int i = 0; i < values.length; i++) {
      int column = page.shape().find(properties.get(i));
      values[i] = column < 0 ? null : page.value(column, row);
    }
    return values;
  }

  /** A further condition of {@link #select}, on the first property, for a limit to set. */
  public Condition cutoff() {
    return cutoff;
  }

  /** Whether the filters can rule a run out. */
  public boolean isEquality() {
    return equality;
  }

  /** For an equality, the hashes under which all matching entries are in the filters. */
  public long[] hashes() {
    return ranges.stream().mapToLong(ValueRange::hash).toArray();
  }

  /** The pages of a run that may hold a matching entry. */
  public BitSet pagesOf(IndexRun run) {
    BitSet pages = new BitSet();
    for (ValueRange range : ranges) {
      run.markPages(range, pages);
    }
    for (int page = 0; common != null && !run.isBare() && page < run.pageCount(); page++) {
      Object value = common.value();
      if (Objects.equals(run.least(page), value) && Objects.equals(run.greatest(page), value)) {
        pages.clear(page);
      }
    }
    return pages;
  }

  private List<Filter> on(List<Filter> filters, int column) {
    return filters.stream().filter(filter -> filter.property() == properties.get(column)).toList();
  }

  private ValueRange range(List<@Nullable Object> prefix, List<Filter> filters) {
    List<@Nullable Object> low = prefix;
    List<@Nullable Object> high = prefix;
    boolean endsWithPrefix = false;
    for (Filter filter : filters) {
      Comparison comparison = filter.comparison();
      if (isBound(filter)
          && comparison != Comparison.LESS
          && comparison != Comparison.LESS_OR_EQUAL) {
        low = with(prefix, filter.operand());
      }
      if (isBound(filter)
          && comparison != Comparison.GREATER
          && comparison != Comparison.GREATER_OR_EQUAL) {
        high = with(prefix, filter.operand());
        endsWithPrefix = comparison == Comparison.STARTS_WITH;
      }
    }
    boolean hashed = !prefix.isEmpty() && prefix.stream().allMatch(ValueHash::canHash);
    long hash =
        !hashed
            ? 0
            : prefix.size() == properties.size() && prefix.size() > 1
                ? ValueHash.ofAll(prefix)
                : ValueHash.of(prefix.getFirst());
    return new ValueRange(low, high, endsWithPrefix, hashed, hash);
  }

  private static boolean failsNull(Filter filter) {
    return !filter.comparison().test(null, filter.operand());
  }

  /** Lists and byte arrays compare with each other, but lie apart, so neither bounds a stretch. */
  private static boolean isBound(Filter filter) {
    return switch (filter.comparison()) {
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, STARTS_WITH ->
          !ByteLists.isListOrBytes(filter.operand());
      default -> false;
    };
  }

  private static List<@Nullable Object> with(
      List<@Nullable Object> prefix, @Nullable Object value) {
    List<@Nullable Object> longer = new ArrayList<>(prefix);
    longer.add(value);
    return longer;
  }
}
