package keystone.store.read;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import keystone.store.column.Chunk;
import keystone.store.segment.LongTombstones;

/** The ids of the edges that newer layers have deleted or replaced, in the list being read. */
final class Tombstones {
  // Most reads meet no tombstone, and most of the rest meet one, so the set is made late.
  private LongOpenHashSet ids = new LongOpenHashSet(0);
  private final List<LongTombstones> longLists = new ArrayList<>();
  private boolean any;

  void clear() {
    if (any) {
      any = false;
      ids = new LongOpenHashSet(0);
      longLists.clear();
    }
  }

  /** Whether any may be of an id in this range. */
  boolean mayHide(long minId, long maxId) {
    return any
        && (ids.longStream().anyMatch(id -> id >= minId && id <= maxId)
            || longLists.stream().anyMatch(list -> list.mayHave(minId, maxId)));
  }

  void add(long id) {
    any = true;
    ids.add(id);
  }

  /** Adds a chunk that has only ids. */
  void addAll(Chunk chunk) {
    for (int row = 0; row < chunk.rows(); row++) {
      add(chunk.bits(0, row));
    }
  }

  /** Adds a list that is searched, never loaded whole. */
  void add(LongTombstones list) {
    any = true;
    longLists.add(list);
  }

  /** Uses up the tombstone of a row in memory, if it has one. Each hides exactly one row. */
  boolean consume(Chunk edge) {
    return any && ids.remove(edge.bits(Chunk.ID_COLUMN, 0));
  }

  /** How many have been added one by one and not used up. */
  int unconsumed() {
    return any ? ids.size() : 0;
  }

  /** Narrows a selection to the rows that are still alive. */
  int narrow(Chunk chunk, int[] selection, int count) {
    if (!any) {
      return count;
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (!contains(chunk.bits(Chunk.ID_COLUMN, selection[i]))) {
        selection[kept++] = selection[i];
      }
    }
    return kept;
  }

  private boolean contains(long id) {
    boolean found = ids.contains(id);
    for (int i = 0; i < longLists.size() && !found; i++) {
      found = longLists.get(i).contains(id);
    }
    return found;
  }
}
