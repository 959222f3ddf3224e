package keystone.store.read;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import keystone.model.Direction;
import keystone.store.column.Shape;
import keystone.store.memory.Entry;
import keystone.store.memory.MemoryTable;
import keystone.store.partition.PartitionView;
import keystone.store.segment.ListSummaries;
import keystone.store.segment.ListTag;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;
import keystone.store.tier.ResidentRecords;
import keystone.store.tier.Segment;
import org.jspecify.annotations.Nullable;

/** One vertex's records in the segments that have any, newest first. It is reused for each. */
final class VertexLayers {
  private final ReadContext context;
  private final ListChoice lists;
  private Found[] found = {};
  private int count;

  /** One record, and the segment that it is in. */
  static final class Found {
    final VertexRecord record = new VertexRecord();
    int position;
    boolean mayHaveTombstones;
  }

  VertexLayers(ReadContext context, ListChoice lists) {
    this.context = context;
    this.lists = lists;
  }

  /**
   * Looks the vertex up in each segment.
   *
   * @param filter if given, a cold segment is passed over when none of its rows can pass
   */
  void locate(PartitionView view, VertexKey vertex, @Nullable EdgeFilter filter) {
    Segment[] segments = view.segmentsOf(vertex.hash());
    count = 0;
    // Below the oldest segment that may have a row to give, tombstones have nothing to hide.
    int end = segments.length;
    while (end > 0
        && (segments[end - 1].resident() == null || segments[end - 1].isOld())
        && !isWorthFetching(segments[end - 1], filter, false)) {
      end--;
    }
    for (int position = 0; position < end; position++) {
      if (count == found.length) {
        found = Arrays.copyOf(found, count + 1);
        found[count] = new Found();
      }
      Found next = found[count];
      ResidentRecords resident = segments[position].resident();
      if (resident != null
          ? resident.find(vertex, next.record)
          : isWorthFetching(segments[position], filter, true)
              && context.fetches.record(segments[position], vertex, lists.onlyTag(), next.record)) {
        next.position = position;
        next.mayHaveTombstones = resident == null || resident.hasEdgeTombstones();
        count++;
      }
    }
  }

  int count() {
    return count;
  }

  Found get(int index) {
    return found[index];
  }

  /** The wanted lists that the vertex has in any layer, in ascending order of tag. */
  int[] tags(PartitionView view, VertexKey vertex) {
    IntSet tags = new IntAVLTreeSet();
    for (int index = 0; index < count; index++) {
      VertexRecord record = found[index].record;
      for (record.rewind(); record.next(); ) {
        tags.add(ListTag.listOf(record.tag()));
      }
    }
    addTags(view.memory(), vertex, tags);
    if (context.ownChanges != null) {
      addTags(context.ownChanges, vertex, tags);
    }
    return tags.intStream().filter(lists::wants).toArray();
  }

  private static void addTags(MemoryTable table, VertexKey vertex, IntSet tags) {
    for (Direction direction : Direction.values()) {
      Entry entry = table.newest(MemoryTable.edgeChain(vertex.hash(), direction), new Entry());
      for (; entry.exists(); entry.moveBack()) {
        if (entry.isEdge() && entry.isOf(vertex)) {
          tags.add(entry.tag());
        }
      }
    }
  }

  /** Bounds may rule out a segment's rows, but never its tombstones for older segments. */
  private boolean isWorthFetching(
      Segment segment, @Nullable EdgeFilter filter, boolean forTombstones) {
    ListSummaries summaries = segment.summaries(context.fetches);
    if (summaries == null) {
      return false;
    }
    int[] tags = lists.fixedTags();
    for (int tag :
        tags != null ? tags : summaries.tags().intStream().map(ListTag::listOf).toArray()) {
      Shape rows = summaries.of(tag);
      if (lists.wants(tag)
          && ((rows != null
                  && (filter == null || !filter.excludes(segment, tag, rows, context.fetches)))
              || (forTombstones && summaries.of(ListTag.tombstonesOf(tag)) != null))) {
        return true;
      }
    }
    return false;
  }
}
