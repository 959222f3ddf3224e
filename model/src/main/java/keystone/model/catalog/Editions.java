package keystone.model.catalog;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Numbers catalogs so that those with the same number, their <em>edition</em>, differ in nothing
 * that matters to the caller. The version will not do, since it rises every second while an index
 * is built, and whenever edges expire. Thread-safe.
 */
public final class Editions {

  /** The contents leave out the names and accounts, which are compared as they are. */
  private record Known(long version, Catalog catalog, byte[] contents, long edition) {}

  private record Kept<T>(long edition, T value) {}

  private static final Known NONE = new Known(-1, Catalog.EMPTY, new byte[0], -1);

  private final Set<Memo<?>> filled = Collections.newSetFromMap(new WeakHashMap<>());

  private final UnaryOperator<TimeProperty> timeThatMatters;
  private volatile Known latest = NONE;
  // Statements that began just before a change still ask about the catalog before it.
  private volatile Known previous = NONE;

  /**
   * Keeps what has been derived from a catalog, such as a plan, until a later edition is met here.
   * So one that is not asked again holds on to no old catalog.
   */
  public final class Memo<T> {
    private final Function<Catalog, T> derive;
    private volatile @Nullable Kept<T> kept;

    private Memo(Function<Catalog, T> derive) {
      this.derive = derive;
    }

    public T under(Catalog catalog) {
      long edition = of(catalog);
      Kept<T> known = kept;
      if (known == null || known.edition != edition) {
        known = new Kept<>(edition, derive.apply(catalog));
        synchronized (Editions.this) {
          kept = known;
          filled.add(this);
        }
      }
      return known.value;
    }
  }

  private Editions(UnaryOperator<TimeProperty> timeThatMatters) {
    this.timeThatMatters = timeThatMatters;
  }

  /** Editions that ignore how far an unfinished index or constraint has come. */
  public static Editions withCutoffs() {
    return new Editions(time -> time);
  }

  /** Editions that also ignore how far edges have expired, on which only reads of them depend. */
  public static Editions withoutCutoffs() {
    return new Editions(TimeProperty::withoutCutoffs);
  }

  public <T> Memo<T> memo(Function<Catalog, T> derive) {
    return new Memo<>(derive);
  }

  public long of(Catalog catalog) {
    Known known = latest;
    if (known.version != catalog.version()) {
      known = previous;
    }
    return known.version == catalog.version() ? known.edition : compare(catalog);
  }

  private synchronized long compare(Catalog catalog) {
    if (latest.version == catalog.version()) {
      return latest.edition;
    }
    List<Index> indexes =
        catalog.indexes().stream()
            .map(index -> index.ready() ? index : index.withProgress(0))
            .toList();
    List<Unique> uniques =
        catalog.uniques().stream()
            .map(unique -> unique.isComplete() ? unique : unique.entering(unique.state()))
            .toList();
    // A change moves a type to the end of the list.
    List<TimeProperty> times =
        catalog.timeProperties().stream()
            .map(timeThatMatters)
            .sorted(Comparator.comparingInt(TimeProperty::type))
            .toList();
    ByteWriter out = new ByteWriter();
    catalog.with(0, times, indexes, uniques).withNamesOf(Catalog.EMPTY).write(out);
    byte[] contents = out.toArray();
    boolean isSame = Arrays.equals(contents, latest.contents) && catalog.hasNamesOf(latest.catalog);
    long edition = isSame ? latest.edition : catalog.version();
    Known known = new Known(catalog.version(), catalog, contents, edition);
    if (known.version > latest.version) {
      if (!isSame) {
        filled.forEach(memo -> memo.kept = null);
        filled.clear();
      }
      previous = latest;
      latest = known;
    } else {
      previous = known;
    }
    return edition;
  }
}
