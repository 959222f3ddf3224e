package keystone.store.read;

import keystone.model.Direction;
import keystone.model.column.VertexColumn;
import keystone.model.read.ReadSpec;
import keystone.store.memory.MemoryTable;
import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
import keystone.store.segment.ListTag;
import keystone.store.tier.ResidentRecords;
import keystone.store.tier.Segment;
import keystone.wire.storage.Read;
import org.jspecify.annotations.Nullable;

/**
 * Pulls what a batch of lookups will need into the processor's cache before they are made.
 *
 * <p>One lookup is a chain of a dozen dependent cache misses, with too many branches for the
 * processor to start on the next. Each short loop here takes a link or two of every chain, so the
 * misses overlap and cost a fraction as much. Java has no prefetch instruction, so the loops load
 * the bytes and keep a sum of them. Nothing here affects an answer.
 */
final class Prefetcher {
  static final int BATCH = 64;

  private static final int RECORDS_PER_TARGET = 6;
  private static final int MAX_LOOKUPS = RECORDS_PER_TARGET * BATCH;
  private static final int CHAIN_LINKS = 4;
  private static final Segment[] NO_SEGMENTS = {};

  /** How much of an average record to load, in quarters: rows come first, incoming lists last. */
  private static final int ROW_REACH = 0;

  private static final int OUTGOING_REACH = 4;
  private static final int INCOMING_REACH = 5;

  private final long[] hashes = new long[BATCH];
  private final long[] lookupHashes = new long[MAX_LOOKUPS];
  private final int[] offsets = new int[MAX_LOOKUPS];
  private final int[] entries = new int[BATCH];
  private final long[] sum = new long[1];

  /**
   * Loads a batch of targets.
   *
   * @param atHand a bit for each one whose segments can be left alone
   * @param list the only row or list that is read, or {@link ListTag#ALL}
   */
  void touch(Read request, @Nullable PartitionView[] views, int first, long atHand, int list) {
    VertexColumn vertices = request.input().vertices();
    for (int i = 0; i < views.length; i++) {
      hashes[i] = vertices.hash(first + i);
    }
    Direction direction =
        request.spec() instanceof ReadSpec.Expand expand
            ? expand.outgoing() ? Direction.OUT : Direction.IN
            : null;
    int reach =
        direction == null
            ? ROW_REACH
            : direction == Direction.OUT ? OUTGOING_REACH : INCOMING_REACH;
    sum[0] += touchSegments(views, atHand, list, reach) + touchMemory(views, direction, request);
  }

  /** The views of a batch of targets. */
  static @Nullable PartitionView[] views(@Nullable Partition[] partitions, int first) {
    @Nullable PartitionView[] views = new PartitionView[Math.min(BATCH, partitions.length - first)];
    for (int i = 0; i < views.length; i++) {
      Partition partition = partitions[first + i];
      views[i] = partition == null ? null : partition.view();
    }
    return views;
  }

  private int touchSegments(@Nullable PartitionView[] views, long atHand, int list, int reach) {
    long wanted = ~atHand & -1L >>> -views.length;
    // Arrays of references are made anew: storing into young ones needs no collector barrier.
    ResidentRecords[] residents = new ResidentRecords[RECORDS_PER_TARGET * Long.bitCount(wanted)];
    int count = 0;
    for (; wanted != 0; wanted &= wanted - 1) {
      int i = Long.numberOfTrailingZeros(wanted);
      PartitionView view = views[i];
      long name = ResidentRecords.nameOf(hashes[i], list);
      for (Segment segment : view == null ? NO_SEGMENTS : view.stackOf(hashes[i]).segments()) {
        ResidentRecords resident = segment.resident();
        if (resident != null && count < residents.length) {
          residents[count] = resident;
          lookupHashes[count] = hashes[i];
          count += list == ListTag.ALL ? 1 : resident.chanceOf(name);
        }
      }
    }
    return touchRecords(residents, count, reach);
  }

  private int touchRecords(ResidentRecords[] residents, int count, int reach) {
    int loaded = 0;
    for (int i = 0; i < count; i++) {
      loaded += residents[i].touchSlot(lookupHashes[i]);
    }
    int found = 0;
    for (int i = 0; i < count; i++) {
      int offset = residents[i].likelyOffset(lookupHashes[i]);
      residents[found] = residents[i];
      offsets[found] = offset;
      found += Integer.signum(offset);
    }
    for (int i = 0; i < found; i++) {
      loaded += residents[i].touchRecord(offsets[i], reach);
    }

    return loaded;
  }

  private int touchMemory(
      @Nullable PartitionView[] views, @Nullable Direction direction, Read request) {
    ReadSpec spec = request.spec();
    int tokenMask = direction == null ? RowEmitter.tokenMask(spec.filters(), spec.projection()) : 0;
    int label = request.input().vertices().label(0);
    MemoryTable[] tables = new MemoryTable[views.length];
    int count = 0;
    for (int i = 0; i < views.length; i++) {
      PartitionView view = views[i];
      MemoryTable table = view == null ? null : view.memory();
      if (table != null && (direction != null || table.mayChangeRows(label, tokenMask))) {
        hashes[count] = hashes[i];
        tables[count++] = table;
      }
    }
    int loaded = 0;
    for (int i = 0; i < count; i++) {
      loaded += tables[i].touchSlot(chain(i, direction));
    }
    int open = 0;
    for (int i = 0; i < count; i++) {
      int entry = tables[i].newestOffset(chain(i, direction));
      tables[open] = tables[i];
      entries[open] = entry;
      open += Integer.signum(entry);
    }
    for (int link = 0; link < CHAIN_LINKS && open > 0; link++) {
      for (int i = 0; i < open; i++) {
        loaded += tables[i].touchEntry(entries[i]);
      }
      int stillOpen = 0;
      for (int i = 0; i < open; i++) {
        int older = tables[i].olderOffset(entries[i]);
        tables[stillOpen] = tables[i];
        entries[stillOpen] = older;
        stillOpen += Integer.signum(older);
      }
      open = stillOpen;
    }
    return loaded;
  }

  private int chain(int i, @Nullable Direction direction) {
    return direction == null
        ? MemoryTable.rowChain(hashes[i])
        : MemoryTable.edgeChain(hashes[i], direction);
  }
}
