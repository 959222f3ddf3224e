package keystone.store.index;

import it.unimi.dsi.fastutil.Arrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.Consumer;
import keystone.model.BloomFilter;
import keystone.model.PropertyMap;
import keystone.store.column.Chunk;
import keystone.store.column.Shapes;
import keystone.store.memory.Entry;
import keystone.store.memory.MemoryTable;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes in a memory table that give a property a value, without going through all the
 * others.
 *
 * <p>It covers the table with stretches, each sorted by that value. Readers make them as they need
 * them, so writes pay nothing. An entry's values never change, so a stretch stays true; and it is
 * immutable, so readers that race only repeat each other's work. Any thread may call.
 */
public final class UnflushedValues {
  private static final int FILTER_BITS_PER_KEY = 12;

  /** A lookup asks every partition, so a small table is kept in one stretch. */
  private static final int ALWAYS_MERGED = 256;

  private static final int ALWAYS_PROBED = 64;

  private static final Stretch NOTHING =
      Stretch.of(MemoryTable.FIRST_OFFSET, new long[0], new int[0], new int[0], 0, null);

  private final MemoryTable table;
  private final boolean onEdges;
  private final int labelOrTag;
  private final int property;
  private volatile Stretch newest = NOTHING;

  /**
   * The entries up to an offset that older stretches lack. Each is over twice as long as the next.
   *
   * @param keys ascending, each beside its entry's offset
   * @param patches the offsets of patches that leave the property alone
   * @param patchedTokens a mask of what those do set
   */
  private record Stretch(
      int to,
      long[] keys,
      int[] offsets,
      BloomFilter filter,
      int[] patches,
      int patchedTokens,
      @Nullable Stretch older) {
    static Stretch of(
        int to, long[] keys, int[] offsets, int[] patches, int tokens, @Nullable Stretch older) {
      BloomFilter filter = new BloomFilter(keys.length, FILTER_BITS_PER_KEY);
      for (long key : keys) {
        filter.add(key);
      }
      return new Stretch(to, keys, offsets, filter, patches, tokens, older);
    }

    int size() {
      return keys.length + patches.length;
    }

    int firstFrom(long key) {
      return Bisection.first(0, keys.length, at -> keys[at] >= key);
    }
  }

  /** For the rows of one label, or the lists of one tag. */
  public UnflushedValues(MemoryTable table, boolean onEdges, int labelOrTag, int property) {
    this.table = table;
    this.onEdges = onEdges;
    this.labelOrTag = labelOrTag;
    this.property = property;
  }

  public boolean isFor(boolean edges, int otherLabelOrTag, int otherProperty) {
    return onEdges == edges && labelOrTag == otherLabelOrTag && property == otherProperty;
  }

  public long memoryBytes() {
    long bytes = 0;
    for (Stretch stretch = newest; stretch != null; stretch = stretch.older) {
      bytes += (long) Long.BYTES * stretch.keys.length + (long) Integer.BYTES * stretch.size();
      bytes += stretch.filter.sizeBytes();
    }
    return bytes;
  }

  /**
   * Visits at least the entries that give the property a sought value, and the patches that leave
   * it alone but set a token in a mask.
   */
  public void forEachCandidate(
      Sought sought, int tokenMask, Shapes shapes, Consumer<Entry> visitor) {
    long[] listed = sought.listed();
    for (Stretch stretch = current(shapes); stretch != null; stretch = stretch.older) {
      if (listed == null) {
        visitBetween(stretch, sought.low(), sought.high(), visitor);
      } else if (listed.length > Math.max(ALWAYS_PROBED, stretch.keys.length)) {
        // A reply's work is counted in entries, so no loop may be much longer than they are many.
        visitBetween(stretch, Long.MIN_VALUE, Long.MAX_VALUE, visitor);
      } else {
        for (long key : listed) {
          if (stretch.filter.mayContain(key)) {
            visitBetween(stretch, key, key, visitor);
          }
        }
      }
      if ((stretch.patchedTokens & tokenMask) != 0) {
        table.forEachAt(stretch.patches, 0, stretch.patches.length, visitor);
      }
    }
  }

  /** Loads what a search looks at first, without branching on it. */
  public long touch(Sought sought) {
    Stretch stretch = newest;
    long[] listed = sought.listed();
    return stretch.keys.length
        + (listed == null || listed.length == 0 ? 0 : stretch.filter.touch(listed[0]));
  }

  private void visitBetween(Stretch stretch, long low, long high, Consumer<Entry> visitor) {
    int to = high == Long.MAX_VALUE ? stretch.keys.length : stretch.firstFrom(high + 1);
    table.forEachAt(stretch.offsets, stretch.firstFrom(low), to, visitor);
  }

  private Stretch current(Shapes shapes) {
    Stretch covered = newest;
    int end = table.end();
    if (end > covered.to) {
      Extension extension = new Extension(shapes);
      table.forEachBetween(covered.to, end, extension);
      covered = extension.after(covered, end);
      newest = covered;
    }
    return covered;
  }

  /** Gathers the entries that no stretch has yet. */
  private final class Extension implements Consumer<Entry> {
    private final Shapes shapes;
    private final Chunk chunk = new Chunk();
    private final LongArrayList keys = new LongArrayList();
    private final IntArrayList offsets = new IntArrayList();
    private final IntArrayList patches = new IntArrayList();
    private int patchedTokens;

    Extension(Shapes shapes) {
      this.shapes = shapes;
    }

    @Override
    public void accept(Entry entry) {
      if (onEdges && entry.writesEdgeOf(labelOrTag)) {
        int column = entry.edge(shapes, chunk).shape().find(property);
        add(entry, column < 0 ? null : chunk.value(column, 0));
      } else if (!onEdges
          && entry.isRow()
          && entry.kind() != Entry.DELETE
          && entry.label() == labelOrTag) {
        PropertyMap row = entry.properties();
        if (entry.kind() == Entry.PUT || row.indexOf(property) >= 0) {
          add(entry, row.get(property));
        } else {
          patches.add(entry.offset());
          patchedTokens |= entry.tag();
        }
      }
    }

    private void add(Entry entry, @Nullable Object value) {
      if (value != null) {
        keys.add(Sought.keyOf(value));
        offsets.add(entry.offset());
      }
    }

    Stretch after(Stretch covered, int end) {
      if (size() == 0) {
        return new Stretch(
            end,
            covered.keys,
            covered.offsets,
            covered.filter,
            covered.patches,
            covered.patchedTokens,
            covered.older);
      }
      Stretch older = covered;
      for (;
          older != null && older.size() <= Math.max(ALWAYS_MERGED, 2 * size());
          older = older.older) {
        keys.addElements(keys.size(), older.keys);
        offsets.addElements(offsets.size(), older.offsets);
        patches.addElements(patches.size(), older.patches);
        patchedTokens |= older.patchedTokens;
      }
      long[] sortedKeys = keys.toLongArray();
      int[] sortedOffsets = offsets.toIntArray();
      Arrays.quickSort(
          0,
          sortedKeys.length,
          (a, b) -> Long.compare(sortedKeys[a], sortedKeys[b]),
          (a, b) -> {
            LongArrays.swap(sortedKeys, a, b);
            IntArrays.swap(sortedOffsets, a, b);
          });
      return Stretch.of(end, sortedKeys, sortedOffsets, patches.toIntArray(), patchedTokens, older);
    }

    private int size() {
      return keys.size() + patches.size();
    }
  }
}
