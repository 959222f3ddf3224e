package keystone.model.catalog;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import keystone.model.io.ByteWriter;

/**
 * Numbers catalogs so that those with the same number, their <em>edition</em>, differ in nothing
 * that matters to the caller. The version will not do, since it rises every second while an index
 * is built, and whenever edges expire. Thread-safe.
 */
public final class Editions {

  private record Known(long version, byte[] contents, long edition) {}

  private static final Known NONE = new Known(-1, new byte[0], -1);

  private final UnaryOperator<TimeProperty> timeThatMatters;
  private volatile Known latest = NONE;
  // Statements that began just before a change still ask about the catalog before it.
  private volatile Known previous = NONE;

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
    catalog.with(0, times, indexes, uniques).write(out);
    byte[] contents = out.toArray();
    long edition = Arrays.equals(contents, latest.contents) ? latest.edition : catalog.version();
    Known known = new Known(catalog.version(), contents, edition);
    if (known.version > latest.version) {
      previous = latest;
      latest = known;
    } else {
      previous = known;
    }
    return edition;
  }
}
