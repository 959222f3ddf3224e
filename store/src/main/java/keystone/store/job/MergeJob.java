package keystone.store.job;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import keystone.store.column.Chunk;
import keystone.store.column.RowBuffer;
import keystone.store.manifest.ManifestEdit;
import keystone.store.manifest.SegmentRef;
import keystone.store.partition.Layer;
import keystone.store.segment.ListTag;
import keystone.store.segment.LongList;
import keystone.store.segment.SegmentWriter;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;

/**
 * Merges adjacent segments. It streams: a long list is taken a range of ids at a time, which covers
 * at most one group of each input.
 *
 * <p>It may write two segments, with the recent edges in the upper one. Tombstones go in the lower,
 * which lies above all that they hide.
 */
public final class MergeJob implements ListMerge.Ends {

  private final JobContext context;
  private final MergePlan plan;
  private final ListMerge list;
  private final Chunk chunk = new Chunk();
  private final IntArrayList tags = new IntArrayList();
  private final JobContext.Output lower;
  private final JobContext.Output upper;
  private RecentWindow window = RecentWindow.NONE;

  /** The inputs that have the vertex in hand, newest first. */
  private final List<SegmentCursor> holders = new ArrayList<>();

  public MergeJob(JobContext context, MergePlan plan) {
    this.context = context;
    this.plan = plan;
    list = new ListMerge(context);
    upper = context.newSegment(plan.age());
    lower = plan.splits() ? context.newSegment(SegmentRef.Age.OLD) : upper;
  }

  public ManifestEdit.Replace run() {
    List<SegmentCursor> cursors = new ArrayList<>();
    for (Layer input : plan.inputs().reversed()) {
      cursors.add(new SegmentCursor(input.segment(), context.tiers));
    }
    if (plan.splits()) {
      window = RecentWindow.of(context, plan.inputs());
    }
    cursors.removeIf(cursor -> !cursor.next());
    while (!cursors.isEmpty()) {
      findHolders(cursors);
      mergeVertex();
      for (SegmentCursor holder : holders) {
        if (!holder.next()) {
          cursors.remove(holder);
        }
      }
    }
    long version = plan.inputs().getLast().ref().version();
    List<SegmentRef> added = new ArrayList<>();
    if (plan.splits()) {
      added.addAll(context.finish(lower, version));
    }
    added.addAll(context.finish(upper, version));
    List<SegmentRef> removed = plan.inputs().stream().map(Layer::ref).toList();
    return new ManifestEdit.Replace(removed, added, context.writtenNames());
  }

  private void findHolders(List<SegmentCursor> cursors) {
    holders.clear();
    for (SegmentCursor cursor : cursors) {
      int order = holders.isEmpty() ? 0 : cursor.vertex.compareTo(holders.getFirst().vertex);
      if (order < 0) {
        holders.clear();
      }
      if (order <= 0) {
        holders.add(cursor);
      }
    }
  }

  private void mergeVertex() {
    VertexKey vertex = holders.getFirst().vertex;
    upper.writer().vertex(vertex.label(), vertex.key(), vertex.text());
    if (plan.splits()) {
      lower.writer().vertex(vertex.label(), vertex.key(), vertex.text());
    }
    mergeRow();
    tags.clear();
    for (SegmentCursor holder : holders) {
      for (holder.record.rewind(); holder.record.next(); ) {
        int tag = ListTag.listOf(holder.record.tag());
        if (ListTag.isEdges(tag) && !tags.contains(tag)) {
          tags.add(tag);
        }
      }
    }
    // Outgoing lists are read most, so they go first, in the cache lines after the directory.
    tags.unstableSort((a, b) -> Integer.compare(placeOf(a), placeOf(b)));
    for (int i = 0; i < tags.size(); i++) {
      list.run(tags.getInt(i), this, plan.includesOldest() ? null : lower.writer());
    }
    context.worked(4, holders.getFirst().record.sizeBytes());
  }

  private static int placeOf(int tag) {
    return ListTag.direction(tag).ordinal() << 30 | ListTag.type(tag);
  }

  private void mergeRow() {
    boolean isRecent = !plan.splits() || holders.stream().anyMatch(window::hasRecentEdge);
    for (SegmentCursor holder : holders) {
      VertexRecord record = holder.record;
      if (record.seekRow()) {
        SegmentWriter writer = (isRecent ? upper : lower).writer();
        if (record.tag() == ListTag.ROW) {
          writer.nextRowOf(ListTag.ROW).addFrom(record.firstChunk(chunk), 0);
        } else if (!plan.includesOldest()) {
          writer.rowTombstone();
        }
        return;
      }
    }
  }

  @Override
  public void addLayers(int tag) {
    list.endAt(endOfGroup(tag, list.from()));
    list.endAt(endOfGroup(ListTag.tombstonesOf(tag), list.from()));
    for (SegmentCursor holder : holders) {
      if (holder.record.seek(tag)) {
        holder.forEachChunk(list.from(), list.to(), list::addRows);
      }
      if (holder.record.seek(ListTag.tombstonesOf(tag))) {
        holder.forEachChunk(list.from(), list.to(), list::addTombstones);
      }
    }
  }

  @Override
  public void write(int tag, RowBuffer rows, int row) {
    boolean isRecent = !plan.splits() || window.isRecent(tag, rows, row);
    (isRecent ? upper : lower).writer().nextRowOf(tag).addFrom(rows, row);
  }

  private long endOfGroup(int tag, long from) {
    long end = Long.MAX_VALUE;
    for (SegmentCursor holder : holders) {
      if (holder.record.seek(tag) && holder.record.isLong()) {
        LongList longList = holder.record.longList();
        int group = longList.firstGroupReaching(from);
        if (group < longList.groups().size()) {
          end = Math.min(end, longList.groups().get(group).maxId());
        }
      }
    }
    return end;
  }
}
