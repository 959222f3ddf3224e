package keystone.store.read;

import java.util.function.BooleanSupplier;
import keystone.model.VertexHash;
import keystone.store.memory.Entry;
import keystone.store.memory.MemoryTable;
import keystone.store.memory.Visibility;
import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
import keystone.store.partition.Tallies.Tally;
import keystone.store.segment.VertexKey;

/**
 * Counts what the changes in memory add to a partition's segments. The table's tally covers its
 * entries up to the first that some reader could not see, so each read goes through only the rest.
 */
final class UnflushedCount {
  private final ReadContext context;
  private final Counted counted;
  private final RowResolver resolver;
  private final VertexKey vertex = new VertexKey();

  /** Takes a resolver that is blind to the reader's own changes. */
  UnflushedCount(ReadContext context, Counted counted, RowResolver resolver) {
    this.context = context;
    this.counted = counted;
    this.resolver = resolver;
  }

  long in(Partition partition, PartitionView view) {
    return committed(view)
        + (context.ownChanges == null ? 0 : own(context.ownChanges, partition, view));
  }

  private long committed(PartitionView view) {
    MemoryTable table = view.memory();
    Tally known = view.memoryTallies().of(counted.subject());
    known = known.version() <= context.visibility.version() ? known : Tally.NONE;
    int end = table.end();
    int wantedBefore = context.fetches.wantedCount();
    long count = known.count();
    long version = known.version();
    Tally reached = null;
    Entry entry =
        table.newView().moveTo((int) Math.max(MemoryTable.FIRST_OFFSET, known.position()));
    if (entry.offset() == end) {
      return count;
    }
    for (; entry.offset() < end; entry.moveTo(entry.offset() + entry.size())) {
      context.examinedRows++;
      int weight = counted.weightOf(entry);
      if (weight == 0 || entry.isAborted()) {
        continue;
      }
      long committedAt = context.visibility.of(entry);
      int added =
          committedAt == Visibility.HIDDEN
              ? 0
              : addedBy(entry, weight, table, () -> resolver.findStored(view, vertex));
      boolean missed = context.fetches.wantedCount() > wantedBefore;
      if (reached == null && (missed || committedAt == Visibility.HIDDEN)) {
        reached = new Tally(entry.offset(), count, version);
      }
      if (missed && context.isOutOfBytes()) {
        break;
      }
      count += added;
      version = Math.max(version, committedAt);
    }
    view.memoryTallies()
        .advance(counted.subject(), reached != null ? reached : new Tally(end, count, version));
    return count;
  }

  private long own(MemoryTable table, Partition partition, PartitionView view) {
    long[] count = {0};
    table.forEach(entry -> {
      int weight = counted.weightOf(entry);
      if (weight != 0 && partition.owns(VertexHash.of(entry.label(), entry.key()))) {
        count[0] += addedBy(entry, weight, table, () -> resolver.resolve(view, vertex));
      }
    });
    return count[0];
  }

  /** Puts and deletes of one vertex exclude each other, so its chain has them in order. */
  private int addedBy(Entry entry, int weight, MemoryTable table, BooleanSupplier existsBelow) {
    if (!counted.isOfVertices()) {
      return weight;
    }
    vertex.set(entry.label(), entry.key(), entry.text());
    Entry earlier = table.newView().moveTo(entry.offset());
    do {
      earlier.moveBack();
    } while (earlier.exists()
        && !(earlier.touches(0)
            && earlier.isOf(vertex)
            && context.visibility.of(earlier) != Visibility.HIDDEN));
    context.examinedRows += ScanReader.COST_OF_A_RECORD;
    boolean existed = earlier.exists() ? earlier.kind() == Entry.PUT : existsBelow.getAsBoolean();
    return Math.max(weight, 0) - (existed ? 1 : 0);
  }
}
