package keystone.store.read;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import keystone.model.Direction;
import keystone.store.column.Shape;
import keystone.store.memory.Entry;
import keystone.store.memory.MemoryTable;
import keystone.store.partition.PartitionView;
import keystone.store.partition.Stack;
import keystone.store.segment.ListSummaries;
import keystone.store.segment.ListTag;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;
import keystone.store.tier.ResidentRecords;
import keystone.store.tier.Segment;
import org.jspecify.annotations.Nullable;

/** One vertex's records in the segments that have any, newest first. It is reused for each. */
final class VertexLayers {
  private static final Segment[] NO_SEGMENTS = {};

  private final ReadContext context;
  private final ListChoice lists;
  private final long listMask;
  private Found[] found = new Found[8];
  private Segment[] segments = NO_SEGMENTS;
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
    listMask = lists.mask();
  }

  /**
   * Looks the vertex up in each segment.
   *
   * @param filter if given, a cold segment is passed over when none of its rows can pass
   */
  void locate(PartitionView view, VertexKey vertex, @Nullable EdgeFilter filter) {
    Stack stack = view.stackOf(vertex.hash());
    segments = stack.segments();
    count = 0;
    int list = lists.onlyTag();
    long name = ResidentRecords.nameOf(vertex.hash(), list);
    for (int position = 0, end = endOf(stack, filter); position < end; position++) {
      ResidentRecords resident = segments[position].residentWith(listMask);
      if (resident == null
          ? isWorthFetching(segments[position], filter, true)
          : list == ListTag.ALL ? mayHaveAny(resident, vertex) : resident.mayHave(name)) {
        Found next = spare();
        if (resident != null
            ? resident.find(vertex, next.record)
            : context.fetches.record(segments[position], vertex, list, next.record)) {
          next.position = position;
          next.mayHaveTombstones = resident == null || resident.hasEdgeTombstones();
          count++;
        }
      }
    }
  }

  Segment segmentOf(Found layer) {
    return segments[layer.position];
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

  private Found spare() {
    if (count == found.length) {
      found = Arrays.copyOf(found, 2 * count);
    }
    if (found[count] == null) {
      found[count] = new Found();
    }
    return found[count];
  }

  /** Below the oldest segment that may have a row to give, tombstones have nothing to hide. */
  private int endOf(Stack stack, @Nullable EdgeFilter filter) {
    int end = segments.length;
    ListSummaries old = stack.firstOld() < end ? stack.oldSummaries() : null;
    if (old != null && !mayGive(old, null, filter, false)) {
      end = stack.firstOld();
    }
    while (end > 0
        && (segments[end - 1].residentWith(listMask) == null || segments[end - 1].isOld())
        && !isWorthFetching(segments[end - 1], filter, false)) {
      end--;
    }
    return end;
  }

  private boolean mayHaveAny(ResidentRecords resident, VertexKey vertex) {
    int[] tags = lists.fixedTags();
    for (int i = 0; tags != null && i < tags.length; i++) {
      if (resident.mayHave(ResidentRecords.nameOf(vertex.hash(), tags[i]))) {
        return true;
      }
    }
    return tags == null;
  }

  private boolean isWorthFetching(
      Segment segment, @Nullable EdgeFilter filter, boolean forTombstones) {
    ListSummaries summaries = segment.summaries(context.fetches);
    return summaries != null && mayGive(summaries, segment, filter, forTombstones);
  }

  /**
   * Bounds may rule out a segment's rows, but never its tombstones for older segments.
   *
   * @param segment null if the bounds are of several
   */
  private boolean mayGive(
      ListSummaries summaries,
      @Nullable Segment segment,
      @Nullable EdgeFilter filter,
      boolean forTombstones) {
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
