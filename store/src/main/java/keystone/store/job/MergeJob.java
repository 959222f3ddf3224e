package keystone.store.job;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import keystone.store.column.Chunk;
import keystone.store.column.RowBuffer;
import keystone.store.job.MergedCursor.Holder;
import keystone.store.manifest.ManifestEdit;
import keystone.store.manifest.MergeProgress.Cursor;
import keystone.store.manifest.MergeProgress.InList;
import keystone.store.manifest.SegmentRef;
import keystone.store.partition.Layer;
import keystone.store.segment.ListTag;
import keystone.store.segment.LongList;
import keystone.store.segment.SegmentWriter;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;
import org.jspecify.annotations.Nullable;

/**
 * Merges adjacent segments. It streams: a long list is taken a range of ids at a time, which covers
 * at most one group of each input.
 *
 * <p>It may write several segments: one in place of each slice that the plan keeps, one for the
 * edges that have left the window, and the rest on top. Tombstones go in the lowest, which lies
 * above all that they hide.
 *
 * <p>A large merge takes several jobs. Each stops once it has read its share, between two hashes or
 * within a long list, and leaves a {@link MergeStep} in the manifest for the next.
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

  private final MergedCursor inputs;

  /** The inputs that have that vertex, newest first. */
  private final List<Holder> holders;

  /** For each input, the output that takes whatever of it is not recent. */
  private final IntArrayList outputOfInput = new IntArrayList();

  private final long jobBytes;

  public MergeJob(JobContext context, MergePlan plan, ExpiredRows expired) {
    // Judging each row would decode its time.
    this.expired =
        plan.inputs().stream().flatMap(Run::refs).anyMatch(expired::mayBeIn)
            ? expired
            : ExpiredRows.NONE;
    this.context = context;
    this.plan = plan;
    list = new ListMerge(context);
    for (int old = plan.outputs() - 1; old > 0; old--) {
      outputs.add(context.newSegment(SegmentRef.Age.OLD));
    }
    outputs.add(context.newSegment(plan.age()));
    List<Layer> layers = new ArrayList<>();
    for (int input = 0; input < plan.inputs().size(); input++) {
      for (Layer layer : plan.inputs().get(input).layers()) {
        if (!expired.fill(layer.ref())) {
          layers.add(layer);
          outputOfInput.add(plan.outputOf(input));
        }
      }
    }
    inputs = new MergedCursor(layers, context.tiers);
    holders = inputs.holders;
    jobBytes = context.kind.takesSteps() ? context.limits.jobBytes() : Long.MAX_VALUE;
  }

  public ManifestEdit.Replace run() {
    if (plan.splits()) {
      window = RecentWindow.of(context, plan.inputs(), jobBytes);
    }
    MergeStep step = new MergeStep(plan, context.kind, mergeFrom(plan.start()), context.nonce());
    List<SegmentRef> segments =
        step.segments(
            output -> context.finish(outputs.get(output), step.version(), step.hiding(), true));
    return new ManifestEdit.Replace(
        plan.layers().stream().map(Layer::ref).toList(), segments, context.writtenNames());
  }

  /** Returns where the next job starts, or null if none is needed. */
  private @Nullable Cursor mergeFrom(Cursor start) {
    InList resumed = start.within();
    boolean hasAdvanced = false;
    for (long lastHash = 0; inputs.next(); lastHash = vertex().hash()) {
      long hash = vertex().hash();
      if (hasAdvanced
          && hash != lastHash
          && (isFull() || Long.compareUnsigned(hash, window.lastHash()) > 0)) {
        return new Cursor(hash, null);
      }
      hasAdvanced = true;
      int order =
          resumed == null || hash != start.hash() ? 1 : vertex().toId().compareTo(resumed.vertex());
      InList stop = order < 0 ? null : mergeVertex(order == 0 ? resumed : null);
      if (stop != null) {
        return new Cursor(hash, stop);
      }
    }
    return null;
  }

  @Override
  public boolean isFull() {
    return window.readBytes() + inputs.readBytes() >= jobBytes;
  }

  private VertexKey vertex() {
    return inputs.vertex();
  }

  private int outputOf(Holder holder) {
    return outputOfInput.getInt(holder.position());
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

  /** Merges the vertex in hand, or what an earlier job left of it. Returns what is left now. */
  private @Nullable InList mergeVertex(@Nullable InList from) {
    begun.clear();
    if (from == null) {
      mergeRow();
    }
    tags.clear();
    boolean hasTombstones = false;
    for (Holder holder : holders) {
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
      int tag = tags.getInt(i);
      int order = from == null ? 1 : Integer.compare(placeOf(tag), placeOf(from.tag()));
      if (order == 0 || (order > 0 && (hasTombstones || !mergeShort(tag)))) {
        long firstId = from != null && order == 0 ? from.edgeId() : Long.MIN_VALUE;
        long lastId = list.run(tag, firstId, this, plan.includesOldest() ? null : writer(0));
        if (lastId != Long.MAX_VALUE) {
          return new InList(vertex().toId(), tag, lastId + 1);
        }
      }
    }
    context.worked(4, holders.getFirst().record().sizeBytes());
    return null;
  }

  /** Returns false, having written nothing, unless the list is one for {@link ShortListMerge}. */
  private boolean mergeShort(int tag) {
    shortList.begin();
    for (int i = holders.size() - 1; i >= 0; i--) {
      Holder holder = holders.get(i);
      if (holder.record().seek(tag) && !shortList.add(holder.record(), outputOf(holder))) {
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
    for (Holder holder : holders) {
      VertexRecord record = holder.record();
      if (record.seekRow()) {
        boolean isRecent =
            !plan.splits()
                || holders.stream().anyMatch(each -> window.hasRecentEdge(each.cursor()));
        SegmentWriter writer = writer(isRecent ? top() : outputOf(holder));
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
    for (Holder holder : holders) {
      if (holder.record().seek(tag)) {
        holder
            .cursor()
            .forEachChunk(list.from(), list.to(), rows -> list.addRows(rows, outputOf(holder)));
      }
      if (holder.record().seek(ListTag.tombstonesOf(tag))) {
        holder.cursor().forEachChunk(list.from(), list.to(), list::addTombstones);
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
    for (Holder holder : holders) {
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
