package keystone.store.scan;

import java.util.BitSet;
import java.util.function.BooleanSupplier;
import keystone.model.read.Limit;
import keystone.model.value.ByteLists;
import keystone.model.value.Values;
import keystone.store.column.Chunk;
import keystone.store.filter.Condition;
import keystone.store.index.Bisection;
import keystone.store.index.IndexObject;
import keystone.store.index.IndexRun;
import keystone.store.index.Sought;
import keystone.store.segment.VertexKey;
import org.jspecify.annotations.Nullable;

/**
 * For ORDER BY with LIMIT: the value past which no vertex or edge can make the limit. It walks
 * index entries in order until enough of them have been confirmed against the current data. Any
 * such value is safe, so it gives up early rather than wade through stale entries.
 */
public final class IndexCutoff {
  private static final int SPARE_PAGES = 8;
  private static final int MAX_ROWS = 10_000;

  private final Limit limit;
  private final Witness witness;
  private final BooleanSupplier mayLearn;
  private final VertexKey vertex = new VertexKey();
  private @Nullable Object worst;
  private long confirmed;

  /** Checks an entry against the data at the read's version. */
  @FunctionalInterface
  public interface Witness {
    /**
     * Whether the entry's vertex or edge passes the scan's filters, and has this value to be
     * ordered by.
     */
    boolean stillHas(VertexKey vertex, Chunk entries, int row, @Nullable Object value);
  }

  /**
   * Begins at a value that is already known to be safe, if there is one.
   *
   * @param mayLearn is asked before each question to the witness
   */
  public IndexCutoff(
      Limit limit, @Nullable Object worst, Witness witness, BooleanSupplier mayLearn) {
    this.mayLearn = mayLearn;
    this.worst = worst;
    this.limit = limit;
    this.witness = witness;
  }

  public @Nullable Object bound() {
    return worst;
  }

  public static boolean suits(Limit limit) {
    return limit.orderBy() >= 0 && limit.rows() > 0 && limit.rows() <= MAX_ROWS;
  }

  /** Sets a condition on the property to drop the integers that come after the cutoff. */
  public void narrow(Condition condition) {
    if (!(worst instanceof Long last)) {
      condition.clear();
    } else if (limit.descending()) {
      condition.setLenient(last, Long.MAX_VALUE);
    } else {
      condition.setLenient(Long.MIN_VALUE, last);
    }
  }

  /** Leaves out the keys that come after the cutoff. */
  public Sought narrow(Sought sought) {
    if (sought.property() != property()
        || sought.listed() != null
        || !(worst instanceof Long last)) {
      return sought;
    }
    // Only numbers pass a bound on a number, so the order of other types does not come into it.
    return limit.descending()
        ? new Sought(property(), null, Math.max(sought.low(), last), sought.high())
        : new Sought(property(), null, sought.low(), Math.min(sought.high(), last));
  }

  int property() {
    return limit.orderBy();
  }

  /** Whether rows that lack the property, which sort last, are known not to be wanted. */
  boolean excludesNulls() {
    return worst != null && !limit.descending();
  }

  /** Whether a value comes after the cutoff. */
  public boolean excludes(@Nullable Object value) {
    return worst != null
        && !Values.mayDifferOnlyInZone(value, worst)
        // An index does not have these in the order of ORDER BY.
        && !(ByteLists.isListOrBytes(value) && ByteLists.isListOrBytes(worst))
        && (limit.descending() ? Values.order(value, worst) < 0 : Values.order(value, worst) > 0);
  }

  /** Whether an entry of a source comes after the cutoff. */
  public boolean excludes(Source.Indexed source, Chunk entries, int row) {
    return worst != null
        && source instanceof Source.Entries sorted
        && sorted.probe().firstProperty() == property()
        && entries.shape().find(property()) >= 0
        && excludes(valueOf(entries, row));
  }

  /** Tightens the cutoff from a file whose first property is the one to order by. */
  void learnFrom(Source.Entries source) {
    for (int run = 0; run < source.runs().size(); run++) {
      if (!source.runs().get(run).isBare()) {
        learnFrom(source, run, source.chosen().get(run));
      }
    }
  }

  /** Unmarks the pages that lie wholly past the cutoff. */
  void prune(Source.Entries source) {
    for (int run = 0; worst != null && run < source.runs().size(); run++) {
      IndexRun pages = source.runs().get(run);
      int count = pages.isBare() ? 0 : pages.pageCount();
      if (limit.descending()) {
        source.chosen().get(run).clear(0, Bisection.first(0, count, page -> !isPast(pages, page)));
      } else {
        source
            .chosen()
            .get(run)
            .clear(Bisection.first(0, count, page -> isPast(pages, page)), count);
      }
    }
  }

  private void learnFrom(Source.Entries source, int run, BitSet pages) {
    boolean backwards = limit.descending();
    confirmed = 0;
    long pagesLeft = SPARE_PAGES + limit.rows() / 64;
    int page = backwards ? pages.length() - 1 : pages.nextSetBit(0);
    while (page >= 0
        && pagesLeft-- > 0
        && confirmed < limit.rows()
        && !isPast(source.runs().get(run), page)
        && mayLearn.getAsBoolean()) {
      if (!source.forEachEntry(run, page, backwards, this::consider)) {
        // A guess, so that one round fetches the pages that are sure to be needed.
        confirmed += Source.Entries.ENTRIES_PER_PAGE;
      }
      page = backwards ? pages.previousSetBit(page - 1) : pages.nextSetBit(page + 1);
    }
  }

  private void consider(Chunk entries, int row) {
    if (confirmed < limit.rows() && mayLearn.getAsBoolean()) {
      Object value = valueOf(entries, row);
      if (!excludes(value)
          && witness.stillHas(IndexObject.vertexOf(entries, row, vertex), entries, row, value)
          && ++confirmed == limit.rows()) {
        worst = value;
      }
    }
  }

  private boolean isPast(IndexRun run, int page) {
    return excludes(limit.descending() ? run.greatest(page) : run.least(page));
  }

  private @Nullable Object valueOf(Chunk entries, int row) {
    return entries.value(entries.shape().find(limit.orderBy()), row);
  }
}
