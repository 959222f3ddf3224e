package keystone.store.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import keystone.model.Direction;
import keystone.model.catalog.Fingerprints;
import keystone.model.catalog.Index;
import keystone.store.column.Chunk;
import keystone.store.column.Shapes;
import keystone.store.memory.Entry;
import keystone.store.memory.MemoryTable;
import keystone.store.segment.ListTag;

/**
 * The fingerprints that the changes in a memory table give an index, whatever has become of their
 * transactions. Every locator asks, so they are kept sorted. One thread at a time may call.
 */
public final class UnflushedFingerprints {
  private static final int EMPTY_BYTES = 100;

  private final MemoryTable table;
  private final Index index;
  private final SortedRuns fingerprints = new SortedRuns(Fingerprints.MAX_PARTIAL, () -> {});
  private int covered = MemoryTable.FIRST_OFFSET;

  public UnflushedFingerprints(MemoryTable table, Index index) {
    this.table = table;
    this.index = index;
  }

  /** Those of all changes that the table has now. */
  public List<SortedLongs> current(Shapes shapes) {
    LongArrayList added = new LongArrayList();
    Chunk chunk = new Chunk();
    int end = table.end();
    table.forEachBetween(
        covered,
        end,
        entry -> {
          if (index.onEdges()) {
            if (entry.writesEdgeOf(ListTag.of(index.labelOrType(), Direction.OUT))) {
              Fingerprints.ofRow(index, entry.edge(shapes, chunk).properties(0), false, added::add);
            }
          } else if (entry.isRow()
              && entry.kind() != Entry.DELETE
              && entry.label() == index.labelOrType()) {
            Fingerprints.ofRow(index, entry.properties(), entry.kind() != Entry.PUT, added::add);
          }
        });
    covered = end;
    fingerprints.add(added);
    return fingerprints.runs();
  }

  /** Any thread may ask. */
  public long memoryBytes() {
    return EMPTY_BYTES + fingerprints.memoryBytes();
  }
}
