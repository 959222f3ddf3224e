package keystone.store.memory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.store.index.Bisection;
import keystone.store.segment.KeyRange;

/**
 * The entries of a memory table that put a vertex, by label and key. Readers make it as they need
 * it, so writes pay nothing. Immutable.
 */
public final class UnflushedKeys {
  public static final UnflushedKeys NONE = new UnflushedKeys(0, new int[0], new int[0]);

  private static final Comparator<Put> ORDER =
      Comparator.comparingInt(Put::list).thenComparing(Put::vertex, VertexId.BY_KEY);

  private final int rowCount;
  private final int[] lists;
  private final int[] offsets;

  private record Put(VertexId vertex, int offset) {
    static Put of(Entry entry) {
      return new Put(entry.vertex(), entry.offset());
    }

    int list() {
      return listOf(vertex.label(), vertex.text() != null);
    }
  }

  private UnflushedKeys(int rowCount, int[] lists, int[] offsets) {
    this.rowCount = rowCount;
    this.lists = lists;
    this.offsets = offsets;
  }

  /** With the entries that the table has gained. */
  public UnflushedKeys updated(MemoryTable table) {
    if (table.rowCount() == rowCount) {
      return this;
    }
    List<Put> added = new ArrayList<>();
    int reached =
        table.forEachRowFrom(
            rowCount,
            entry -> {
              if (entry.kind() == Entry.PUT && entry.label() < Catalog.FIRST_INTERNAL_LABEL) {
                added.add(Put.of(entry));
              }
            });
    if (added.isEmpty()) {
      return new UnflushedKeys(reached, lists, offsets);
    }
    added.sort(ORDER);
    int[] moreLists = Arrays.copyOf(lists, lists.length + added.size());
    int[] moreOffsets = Arrays.copyOf(offsets, moreLists.length);
    Entry entry = table.newView();
    for (int left = added.size(), end = lists.length; left > 0; left--) {
      Put put = added.get(left - 1);
      int at =
          Bisection.first(0, end, i -> ORDER.compare(Put.of(entry.moveTo(offsets[i])), put) > 0);
      System.arraycopy(lists, at, moreLists, at + left, end - at);
      System.arraycopy(offsets, at, moreOffsets, at + left, end - at);
      moreLists[at + left - 1] = put.list();
      moreOffsets[at + left - 1] = put.offset;
      end = at;
    }
    return new UnflushedKeys(reached, moreLists, moreOffsets);
  }

  /** Adds a label's first so many strings and integers in a range, from below or from above. */
  public void collect(
      MemoryTable table,
      int label,
      KeyRange range,
      int most,
      boolean descending,
      List<VertexId> found) {
    if (range.hasTexts()) {
      collectList(table, listOf(label, true), range, most, descending, found);
    }
    if (range.hasIntegers()) {
      collectList(table, listOf(label, false), range, most, descending, found);
    }
  }

  public long memoryBytes() {
    return 2L * Integer.BYTES * lists.length;
  }

  private void collectList(
      MemoryTable table,
      int list,
      KeyRange range,
      int most,
      boolean descending,
      List<VertexId> found) {
    int start = Bisection.first(0, lists.length, i -> lists[i] >= list);
    int end = Bisection.first(start, lists.length, i -> lists[i] > list);
    Entry entry = table.newView();
    int edge =
        Bisection.first(
            start, end, i -> entry.moveTo(offsets[i]).placeIn(range) >= (descending ? 1 : 0));
    int before = found.size();
    for (int at = descending ? edge - 1 : edge;
        at >= start
            && at < end
            && found.size() - before < most
            && entry.moveTo(offsets[at]).placeIn(range) == 0;
        at += descending ? -1 : 1) {
      VertexId vertex = entry.vertex();
      if (found.size() == before || !vertex.equals(found.getLast())) {
        found.add(vertex);
      }
    }
  }

  private static int listOf(int label, boolean texts) {
    return label << 1 | (texts ? 0 : 1);
  }
}
