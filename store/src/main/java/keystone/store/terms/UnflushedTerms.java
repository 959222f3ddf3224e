package keystone.store.terms;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import keystone.model.PropertyMap;
import keystone.model.catalog.IndexType;
import keystone.model.search.InvertedRows;
import keystone.model.search.TermQuery;
import keystone.store.column.Chunk;
import keystone.store.column.Shapes;
import keystone.store.memory.Entry;
import keystone.store.memory.MemoryTable;

/**
 * An inverted index of a memory table, which may hold minutes of writes.
 *
 * <p>As in {@link keystone.store.index.UnflushedValues}, readers cover the table with immutable
 * stretches as they need them, so writes pay nothing. Any thread may call.
 */
public final class UnflushedTerms {

  /** Inverting an entry costs about as much as testing this many packed rows. */
  private static final int COST_OF_AN_ENTRY = 128;

  /** A stretch that took this much to build is ended, and never built again as part of another. */
  private static final int MOST_BUILDER_BYTES = 4 << 20;

  private final MemoryTable table;
  private final Subject subject;
  private volatile List<Stretch> stretches = List.of();

  /** The rows of a label or the lists of a tag, and how they are indexed. */
  public record Subject(
      boolean onEdges, int labelOrTag, IndexType type, List<Integer> properties) {}

  /**
   * The entries between two offsets.
   *
   * @param others the offsets of patches that set a property which is not indexed
   * @param otherTokens a mask of those properties
   */
  private record Stretch(
      int from,
      int to,
      boolean isFull,
      InvertedRows rows,
      InvertedRows patches,
      int[] others,
      int otherTokens) {}

  public UnflushedTerms(MemoryTable table, Subject subject) {
    this.table = table;
    this.subject = subject;
  }

  public Subject subject() {
    return subject;
  }

  public long memoryBytes() {
    return stretches.stream()
        .mapToLong(each ->
            each.rows.memoryBytes()
                + each.patches.memoryBytes()
                + (long) Integer.BYTES * each.others.length)
        .sum();
  }

  /**
   * Visits at least the entries that can have made a row pass both a query and tests of the tokens
   * in a mask. A patch has only part of a row, so any of the query's terms is enough.
   */
  public void forEachCandidate(
      TermQuery query, int tokenMask, Shapes shapes, LongConsumer work, Consumer<Entry> visitor) {
    TermQuery ofPatches =
        subject.properties.size() == 1 || query.holds(_ -> false)
            ? query
            : new TermQuery.AnyOf(List.copyOf(query.leaves().toList()));
    for (Stretch stretch : current(shapes, work)) {
      visit(stretch.rows, query, work, visitor);
      visit(stretch.patches, ofPatches, work, visitor);
      if ((stretch.otherTokens & tokenMask) != 0) {
        table.forEachAt(stretch.others, 0, stretch.others.length, visitor);
      }
    }
  }

  private void visit(
      InvertedRows entries, TermQuery query, LongConsumer work, Consumer<Entry> visitor) {
    int[] offsets = entries.find(query, work);
    if (offsets.length > 0) {
      table.forEachAt(offsets, 0, offsets.length, visitor);
    }
  }

  /** Each stretch is full, or longer than the next, so an entry is inverted only a few times. */
  private List<Stretch> current(Shapes shapes, LongConsumer work) {
    List<Stretch> known = stretches;
    int from = known.isEmpty() ? MemoryTable.FIRST_OFFSET : known.getLast().to;
    int end = table.end();
    if (from >= end) {
      return known;
    }
    List<Stretch> all = new ArrayList<>(known);
    while (!all.isEmpty()
        && !all.getLast().isFull
        && all.getLast().to - all.getLast().from <= end - from) {
      from = all.removeLast().from;
    }
    Extension extension = new Extension(all, from, shapes, work);
    table.forEachBetween(from, end, extension);
    extension.endAt(end, false);
    stretches = all;
    return all;
  }

  private InvertedRows.Builder newBuilder() {
    return new InvertedRows.Builder(subject.type, subject.properties);
  }

  /** Appends stretches for the entries that it is given. */
  private final class Extension implements Consumer<Entry> {
    private final List<Stretch> made;
    private final Shapes shapes;
    private final LongConsumer work;
    private final Chunk chunk = new Chunk();
    private final IntArrayList others = new IntArrayList();
    private InvertedRows.Builder rows = newBuilder();
    private InvertedRows.Builder patches = newBuilder();
    private int otherTokens;
    private int from;

    Extension(List<Stretch> made, int from, Shapes shapes, LongConsumer work) {
      this.made = made;
      this.from = from;
      this.shapes = shapes;
      this.work = work;
    }

    @Override
    public void accept(Entry entry) {
      if (subject.onEdges
          ? !entry.writesEdgeOf(subject.labelOrTag)
          : !entry.isRow() || entry.kind() == Entry.DELETE || entry.label() != subject.labelOrTag) {
        return;
      }
      if (rows.memoryBytes() + patches.memoryBytes() > MOST_BUILDER_BYTES) {
        endAt(entry.offset(), true);
      }
      work.accept(COST_OF_AN_ENTRY);
      if (subject.onEdges) {
        Chunk edge = entry.edge(shapes, chunk);
        rows.add(entry.offset(), null, token -> edge.valueOf(token, 0));
      } else if (entry.kind() == Entry.PUT) {
        rows.add(entry.offset(), entry.text(), entry.properties()::get);
      } else {
        addPatch(entry, entry.properties());
      }
    }

    private void addPatch(Entry entry, PropertyMap patch) {
      patches.add(entry.offset(), null, patch::get);
      int tokens = 0;
      for (int i = 0; i < patch.size(); i++) {
        tokens |= subject.properties.contains(patch.keyAt(i)) ? 0 : Entry.maskOf(patch.keyAt(i));
      }
      if (tokens != 0) {
        others.add(entry.offset());
        otherTokens |= tokens;
      }
    }

    void endAt(int to, boolean isFull) {
      made.add(
          new Stretch(
              from, to, isFull, rows.build(), patches.build(), others.toIntArray(), otherTokens));
      rows = newBuilder();
      patches = newBuilder();
      others.clear();
      otherTokens = 0;
      from = to;
    }
  }
}
