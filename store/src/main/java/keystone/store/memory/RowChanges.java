package keystone.store.memory;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.store.segment.VertexKey;
import org.jspecify.annotations.Nullable;

/**
 * The changes to one vertex's row that a read sees, in the order that they apply: by version, then
 * by transaction id. That is not the order of the chain, since shared writes may commit in any.
 * Those that a later exclusive write has overwritten are left out.
 */
public final class RowChanges {
  private static final Comparator<Seen> ORDER =
      Comparator.comparingLong(Seen::version)
          .thenComparing(Seen::transaction)
          .thenComparingInt(Seen::offset);

  private final Entry entry = new Entry();
  private final List<Seen> changes = new ArrayList<>();
  private long replacedAt;
  private @Nullable IntSet overwritten;

  private record Seen(long version, TransactionId transaction, int offset) {}

  /**
   * Gathers a vertex's changes, and returns whether there are any.
   *
   * @param tokenMask a patch that touches none of these tokens is left out
   */
  public boolean collect(
      MemoryTable table, VertexKey vertex, Visibility visibility, int tokenMask) {
    clear();
    if (!table.mayChangeRows(vertex.label(), tokenMask)) {
      return false;
    }
    int walked = 0;
    table.newest(MemoryTable.rowChain(vertex.hash()), entry);
    for (; entry.exists(); entry.moveBack(), walked++) {
      if (entry.touches(tokenMask) && entry.isOf(vertex)) {
        long version = visibility.of(entry);
        if (version != Visibility.HIDDEN && take(version)) {
          break;
        }
      }
    }
    table.noteWalk(walked);
    if (changes.size() > 1) {
      changes.sort(ORDER);
    }
    return !changes.isEmpty();
  }

  /** Takes the entry in hand, and returns whether it overwrites all earlier ones. */
  private boolean take(long version) {
    boolean replaces = entry.kind() == Entry.PUT || entry.kind() == Entry.DELETE;
    if (!replaces && overwritten != null && entry.patchesOnly(overwritten::contains)) {
      return false;
    }
    // Most rows have one change, and are spared the set.
    if (entry.kind() == Entry.PATCH && !changes.isEmpty()) {
      overwritten = overwritten == null ? new IntOpenHashSet() : overwritten;
      PropertyMap patch = entry.properties();
      for (int i = 0; i < patch.size(); i++) {
        overwritten.add(patch.keyAt(i));
      }
    }
    changes.add(new Seen(version, entry.transaction(), entry.offset()));
    replacedAt = replaces ? Math.max(replacedAt, version) : replacedAt;
    return replaces;
  }

  public void clear() {
    if (!changes.isEmpty()) {
      changes.clear();
      overwritten = null;
    }
    replacedAt = Visibility.HIDDEN;
  }

  /** Whether a change after this version puts or deletes the whole row. */
  public boolean replacesRowAfter(long version) {
    return replacedAt > version;
  }

  /** A row as of a version, after the later changes. Null stands for an absent vertex. */
  public @Nullable PropertyMap applyTo(@Nullable PropertyMap base, long baseVersion) {
    PropertyMap row = base;
    // Patches are combined in pairs, as in a merge sort. One by one, each would copy the whole row.
    List<PropertyMap> patches = new ArrayList<>(0);
    for (Seen change : changes) {
      if (change.version <= baseVersion) {
        continue;
      }
      int kind = entry.moveTo(change.offset).kind();
      if (kind == Entry.PUT || kind == Entry.DELETE) {
        row = kind == Entry.PUT ? entry.properties() : null;
        patches.clear();
      } else {
        PropertyMap patch = entry.properties();
        while (!patches.isEmpty() && patches.getLast().size() <= 2 * patch.size()) {
          patch = patches.removeLast().then(patch);
        }
        patches.add(patch);
      }
    }
    for (int i = 0; row != null && i < patches.size(); i++) {
      row = row.patched(patches.get(i));
    }
    return row;
  }
}
