package keystone.store.job;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import keystone.store.column.Chunk;
import keystone.store.column.RowBuffer;
import keystone.store.manifest.Hiding;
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
 * <p>It may write several segments: one in place of each slice that the plan keeps, one for the
 * edges that have left the window, and the rest on top. Tombstones go in the lowest, which lies
 * above all that they hide.
 */
public final class MergeJob implements ListMerge.Ends {

  private final JobContext context;
  private final MergePlan plan;
  private final ExpiredRows expired;
  private final ListMerge list;
  private final ShortListMerge shortList = new ShortListMerge();
  private final Chunk chunk = new Chunk();
  private final IntArrayList tags = new IntArrayList();
  private RecentWindow window = RecentWindow.NONE;

  /** Lowest first. */
  private final List<JobContext.Output> outputs = new ArrayList<>();

  /** Which outputs have begun the vertex in hand. */
  private final BitSet begun = new BitSet();

  /** The inputs that have that vertex, newest first. */
  private final List<Input> holders = new ArrayList<>();

  /** An input, and the output that takes whatever of it is not recent. */
  private record Input(SegmentCursor cursor, int output) {
    VertexRecord record() {
      return cursor.record;
    }
  }

  public MergeJob(JobContext context, MergePlan plan, ExpiredRows expired) {
    // Judging each row would decode its time.
    this.expired =
        plan.inputs().stream().map(Layer::ref).anyMatch(expired::mayBeIn)
            ? expired
            : ExpiredRows.NONE;
    this.context = context;
    this.plan = plan;
    list = new ListMerge(context);
    for (int old = plan.splits() ? plan.keptSlices() + 1 : 0; old > 0; old--) {
      outputs.add(context.newSegment(SegmentRef.Age.OLD));
    }
    outputs.add(context.newSegment(plan.age()));
  }

  public ManifestEdit.Replace run() {
    List<Input> inputs = new ArrayList<>();
    for (int i = plan.inputs().size() - 1; i >= 0; i--) {
      Layer layer = plan.inputs().get(i);
      if (!expired.fill(layer.ref())) {
        inputs.add(
            new Input(
                new SegmentCursor(layer.segment(), context.tiers), Math.min(i, plan.keptSlices())));
      }
    }
    if (plan.splits()) {
      window = RecentWindow.of(context, plan.inputs());
    }
    inputs.removeIf(input -> !input.cursor.next());
    while (!inputs.isEmpty()) {
      findHolders(inputs);
      mergeVertex();
      for (Input holder : holders) {
        if (!holder.cursor.next()) {
          inputs.remove(holder);
        }
      }
    }
    List<SegmentRef> removed = plan.inputs().stream().map(Layer::ref).toList();
    Hiding hiding =
        plan.includesOldest()
            ? Hiding.NOTHING
            : removed.stream()
                .map(ref -> ref.contents().hiding())
                .reduce(Hiding.NOTHING, Hiding::and);
    List<SegmentRef> added = new ArrayList<>();
    for (JobContext.Output output : outputs) {
      added.addAll(context.finish(output, removed.getLast().version(), hiding, true));
    }
    return new ManifestEdit.Replace(removed, added, context.writtenNames());
  }

  private void findHolders(List<Input> inputs) {
    holders.clear();
    for (Input input : inputs) {
      int order = holders.isEmpty() ? 0 : input.cursor.vertex.compareTo(vertex());
      if (order < 0) {
        holders.clear();
      }
      if (order <= 0) {
        holders.add(input);
      }
    }
  }

  private VertexKey vertex() {
    return holders.getFirst().cursor.vertex;
  }

  private SegmentWriter writer(int output) {
    SegmentWriter writer = outputs.get(output).writer();
    if (!begun.get(output)) {
      begun.set(output);
      writer.vertex(vertex().label(), vertex().key(), vertex().text());
    }
    return writer;
  }

  private int top() {
    return outputs.size() - 1;
  }

  private void mergeVertex() {
    begun.clear();
    mergeRow();
    tags.clear();
    boolean hasTombstones = false;
    for (Input holder : holders) {
      for (holder.record().rewind(); holder.record().next(); ) {
        int tag = ListTag.listOf(holder.record().tag());
        hasTombstones |= ListTag.isEdges(tag) && tag != holder.record().tag();
        if (ListTag.isEdges(tag) && !tags.contains(tag)) {
          tags.add(tag);
        }
      }
    }
    // Outgoing lists are read most, so they go first, in the cache lines after the directory.
    tags.unstableSort((a, b) -> Integer.compare(placeOf(a), placeOf(b)));
    for (int i = 0; i < tags.size(); i++) {
      if (hasTombstones || !mergeShort(tags.getInt(i))) {
        list.run(tags.getInt(i), this, plan.includesOldest() ? null : writer(0));
      }
    }
    context.worked(4, holders.getFirst().record().sizeBytes());
  }

  /** Returns false, having written nothing, unless the list is one for {@link ShortListMerge}. */
  private boolean mergeShort(int tag) {
    shortList.begin();
    for (int i = holders.size() - 1; i >= 0; i--) {
      Input holder = holders.get(i);
      if (holder.record().seek(tag) && !shortList.add(holder.record(), holder.output)) {
        return false;
      }
    }
    if (!shortList.route(tag, expired, window, top())) {
      return false;
    }
    shortList.write(tag, this::writer);
    context.worked(shortList.rows(), 0);
    return true;
  }

  private static int placeOf(int tag) {
    return ListTag.direction(tag).ordinal() << 30 | ListTag.type(tag);
  }

  private void mergeRow() {
    for (Input holder : holders) {
      VertexRecord record = holder.record();
      if (record.seekRow()) {
        boolean isRecent =
            !plan.splits() || holders.stream().anyMatch(each -> window.hasRecentEdge(each.cursor));
        SegmentWriter writer = writer(isRecent ? top() : holder.output);
        record.seekRow();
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
    for (Input holder : holders) {
      if (holder.record().seek(tag)) {
        holder.cursor.forEachChunk(
            list.from(), list.to(), rows -> list.addRows(rows, holder.output));
      }
      if (holder.record().seek(ListTag.tombstonesOf(tag))) {
        holder.cursor.forEachChunk(list.from(), list.to(), list::addTombstones);
      }
    }
  }

  @Override
  public void write(int tag, RowBuffer rows, int row, int output) {
    if (!expired.include(tag, rows, row)) {
      boolean isRecent = !plan.splits() || window.isRecent(tag, rows, row);
      writer(isRecent ? top() : output).nextRowOf(tag).addFrom(rows, row);
    }
  }

  private long endOfGroup(int tag, long from) {
    long end = Long.MAX_VALUE;
    for (Input holder : holders) {
      if (holder.record().seek(tag) && holder.record().isLong()) {
        LongList longList = holder.record().longList();
        int group = longList.firstGroupReaching(from);
        if (group < longList.groups().size()) {
          end = Math.min(end, longList.groups().get(group).maxId());
        }
      }
    }
    return end;
  }
}
