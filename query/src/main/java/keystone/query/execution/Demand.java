package keystone.query.execution;

import java.util.BitSet;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the rest of a plan needs from the rows at one point in it. It is passed through the steps
 * from last to first, and is how all push-down is decided: a read asks only for the slots that are
 * live, for counts if duplicates are only counted, and for a few rows if only a few are kept.
 */
public final class Demand {
  /** What later steps make of equal rows. */
  public enum Duplicates {
    /** Each must arrive, in order, as a row of weight 1. */
    KEPT,
    /** They may be merged into one row whose weight is the sum. */
    COUNTED,
    /** They may be dropped, and weights mean nothing. */
    IGNORED
  }

  /**
   * Says that only the first rows of each origin are kept.
   *
   * @param orderSlot the slot by whose order they are first, or {@link #ANY_ORDER}. Rows that tie
   *     with the last of them are needed too
   */
  public record FirstRows(ToLongFunction<Execution> count, int orderSlot, boolean descending) {
    public static final int ANY_ORDER = -1;
    public static final FirstRows ONE = new FirstRows(_ -> 1, ANY_ORDER, false);

    FirstRows withKeys(int slot, int vertexSlot) {
      return slot == orderSlot ? new FirstRows(count, keysIn(vertexSlot), descending) : this;
    }

    /** In place of an order's slot: the keys of the vertices in another. */
    public static int keysIn(int vertexSlot) {
      return ANY_ORDER - 1 - vertexSlot;
    }
  }

  /** What must be the same in each run on the same data, for later pages to fit together. */
  public enum Paging {
    NONE,
    /** The values in each row, such as the order within a collected list. */
    VALUES,
    /** Those, and the order of the rows. */
    ROWS
  }

  /** The slots that an expression reads, and whether it holds a subquery. */
  public record Needs(BitSet slots, boolean subquery) {}

  private final BitSet live = new BitSet();
  // The live slots that are read only for their least value.
  private final BitSet least = new BitSet();
  private Duplicates duplicates;
  private @Nullable FirstRows firstRows;
  private @Nullable FirstRows sortedRows;
  private @Nullable Supplier<ToLongFunction<Execution>> sort;
  private boolean stopsEarly;
  private boolean ordered;
  private boolean paged;
  private boolean anyArrival;
  private int positionSlot = -1;
  private boolean unrepeatable;
  private int subqueries;

  public Demand(Duplicates duplicates) {
    this.duplicates = duplicates;
    this.ordered = duplicates == Duplicates.KEPT;
  }

  public Demand copy() {
    Demand copy = new Demand(duplicates);
    copy.live.or(live);
    copy.firstRows = firstRows;
    copy.stopsEarly = stopsEarly;
    copy.ordered = ordered;
    copy.paged = paged;
    copy.anyArrival = anyArrival;
    return copy;
  }

  public void use(int slot) {
    live.set(slot);
    least.clear(slot);
  }

  /** Notes that a slot is read only for its least value among rows that are otherwise equal. */
  public void useLeast(int slot) {
    if (!live.get(slot)) {
      live.set(slot);
      least.set(slot);
    }
  }

  /** Whether a row may be dropped for one that differs only by a lesser value in this slot. */
  public boolean needsOnlyLeast(int slot) {
    return duplicates == Duplicates.IGNORED && live.get(slot) && least.get(slot);
  }

  public void useAll(int[] slots) {
    for (int slot : slots) {
      use(slot);
    }
  }

  /** Notes that a step fills this slot, and returns whether any later step reads it. */
  public boolean define(int slot) {
    boolean needed = live.get(slot);
    live.clear(slot);
    return needed;
  }

  /** Like {@link #define} for several slots. Returns those that are read. */
  public int[] defineAll(BitSet slots) {
    int[] needed = slots.stream().filter(live::get).toArray();
    live.andNot(slots);
    return needed;
  }

  public int[] liveSlots() {
    return live.stream().toArray();
  }

  /** Adds what an expression needs, and tells what that is. */
  public Needs include(Evaluator expression) {
    return include(expression, false);
  }

  /** The same, for one of which perhaps only the least value counts. */
  public Needs include(Evaluator expression, boolean onlyLeast) {
    BitSet later = (BitSet) live.clone();
    BitSet laterExact = (BitSet) live.clone();
    laterExact.andNot(least);
    int subqueriesBefore = subqueries;
    live.clear();
    if (onlyLeast) {
      expression.requireLeast(this);
    } else {
      expression.require(this);
    }
    Needs needs = new Needs((BitSet) live.clone(), subqueries > subqueriesBefore);
    live.or(later);
    least.andNot(laterExact);
    return needs;
  }

  /** Passes a demand through a nested pipeline, and adds what that needs from its argument. */
  public void includeSubquery(Pipeline pipeline, Demand onOutput) {
    subqueries++;
    onOutput.paged |= paged;
    pipeline.require(onOutput);
    live.or(onOutput.live);
    least.andNot(onOutput.live);
    if (onOutput.paged && !onOutput.live.isEmpty()) {
      // Its page may be taken from a list that it is given.
      page(Paging.VALUES);
    }
    if (onOutput.unrepeatable) {
      requireEachRow();
    }
  }

  /** Notes that equal rows may give different results here, as with {@code rand()}. */
  public void requireEachRow() {
    unrepeatable = true;
    duplicates = Duplicates.KEPT;
  }

  public Duplicates duplicates() {
    return duplicates;
  }

  /** For a step whose output does not depend on how equal rows reach it. */
  public void tolerate(Duplicates tolerated) {
    duplicates = tolerated;
    least.clear();
  }

  /** For a step that reads all its input before it gives any output. */
  public void consumeAll(Duplicates tolerated) {
    tolerate(tolerated);
    forgetOrderedLimits();
    firstRows = null;
    stopsEarly = false;
  }

  /** For a step that must also have the rows which a later sort or aggregate would pass over. */
  void forgetOrderedLimits() {
    if (firstRows != null && firstRows.orderSlot() != FirstRows.ANY_ORDER) {
      firstRows = null;
    }
    sortedRows = null;
    sort = null;
  }

  /** Whether later steps could tell in which order the rows of one origin arrive. */
  public boolean isOrdered() {
    return ordered;
  }

  public void setOrdered(boolean matters) {
    ordered = matters;
    anyArrival = false;
  }

  /** Asks for at least this. SKIP and LIMIT do, here or in a part that has a plan of its own. */
  public void page(Paging needed) {
    if (needed == Paging.ROWS) {
      setOrdered(true);
    } else if (needed == Paging.VALUES && !paged) {
      tolerateAnyArrival();
    }
    paged |= needed != Paging.NONE;
  }

  public Paging paging() {
    return isStable() ? Paging.ROWS : paged ? Paging.VALUES : Paging.NONE;
  }

  /** Whether some later step takes a page, so that no value may depend on how replies arrive. */
  public boolean isPaged() {
    return paged;
  }

  /**
   * Whether the rows must come in the same order in each run on the same data. Every step then
   * gives the results of one row before those of the next, and reads in the stable order.
   */
  public boolean isStable() {
    return paged && ordered && !anyArrival;
  }

  /** For a step that keeps an order which a clause gave, but needs no stable one. */
  public void tolerateAnyArrival() {
    anyArrival = true;
  }

  /** Notes a slot that only numbers the rows of a batch, so that rows may be equal despite it. */
  void usePosition(int slot) {
    use(slot);
    positionSlot = slot;
  }

  public boolean isPosition(int slot) {
    return slot == positionSlot;
  }

  public @Nullable FirstRows firstRows() {
    return firstRows;
  }

  /** For a step that keeps only the first rows of its input. */
  public void keepOnly(FirstRows rows) {
    firstRows = rows;
    stopsEarly = rows.orderSlot() == FirstRows.ANY_ORDER;
  }

  /** For a sort that keeps only its first rows, and can be asked to count those that reach it. */
  public void keepFirstOf(Supplier<ToLongFunction<Execution>> sorting, FirstRows rows) {
    keepOnly(rows);
    sort = sorting;
    sortedRows = rows;
  }

  /** What the next sort keeps, whatever steps drop rows before it. */
  public @Nullable FirstRows sortedRows() {
    return sortedRows;
  }

  /** How many rows have reached that sort in a run. */
  public ToLongFunction<Execution> watchSort() {
    return Objects.requireNonNull(sort).get();
  }

  /** Notes that a slot holds the keys of the vertices in another. */
  public void noteKeys(int slot, int vertexSlot) {
    firstRows = firstRows == null ? null : firstRows.withKeys(slot, vertexSlot);
    sortedRows = sortedRows == null ? null : sortedRows.withKeys(slot, vertexSlot);
  }

  /** For a step that may drop rows, so that no bound on its output bounds its input. */
  public void mayDropRows() {
    firstRows = null;
  }

  /** Whether a later step may want no more rows before it has seen them all. */
  public boolean stopsEarly() {
    return stopsEarly;
  }
}
