package keystone.store.read;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.model.read.Limit;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.column.Chunk;
import keystone.store.column.RowOrder;
import keystone.store.column.Shape;
import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
import keystone.store.segment.ListTag;
import keystone.store.segment.LongList;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads the edges of given vertices.
 *
 * <p>An ordinary vertex takes one step. A long list is read in windows of edge ids. The first try
 * is all of them, which is enough for a selective read; when a window turns out to hold too much,
 * it is thrown away and a narrower one is tried, and the width then follows what windows yield. Any
 * list whose rows take too many bytes is read in windows too, which end where the reply is full.
 *
 * <p>Lists and windows come in the stable order, so a stable read has only to sort each by itself.
 */
final class ExpandReader implements TargetReader, EdgeSink {

  /** Rounds of fetching that may be spent on a better cutoff. */
  private static final int MAX_CUTOFF_ATTEMPTS = 6;

  private static final int MAX_CUTOFF_ROWS = 100_000;

  private final ReadContext context;
  private final ReadLimits limits;
  private final ReadSpec.Expand spec;
  private final VertexColumn vertices;
  private final ListChoice lists;
  private final EdgeFilter filter;
  private final VertexLayers layers;
  private final ListWalk walk;
  private final RowEmitter emitter;
  private final VertexKey vertex = new VertexKey();
  private final Limit limit;
  // A walk may stop at the first. Under a stable limit only a whole list or window may reach the
  // second.
  private final long anyOrderLimit;
  private final long enoughRows;
  private final boolean hasOrderedLimit;
  private final boolean isDegree;

  // The vertex in hand: the rows given for it, and those of the group that is still open.
  private int target;
  private long emitted;
  private int open;
  // The ids of those rows, if they must be sorted.
  private final @Nullable LongArrayList openIds;
  private final RowOrder idOrder = new RowOrder();

  // What the list in hand has in segments.
  private long storedRows;
  private boolean isLong;

  // Where a window is given up.
  private boolean mayOverflow;
  private long maxExaminedRows;
  private long maxWantedBytes;
  private long maxReplyBytes;

  ExpandReader(ReadContext context, ReadSpec.Expand spec, ReadInput input) {
    this.context = context;
    limits = context.limits;
    this.spec = spec;
    vertices = input.vertices();
    lists = ListChoice.of(spec);
    filter = new EdgeFilter(spec, input);
    layers = new VertexLayers(context, lists);
    limit = spec.limit().ofOneList();
    walk = new ListWalk(context, filter, layers, vertex, limit.descending());
    emitter = new RowEmitter(context, spec.projection());
    boolean ordered = limit.orderBy() != Limit.ANY_ORDER && limit.rows() > 0;
    anyOrderLimit = ordered ? Long.MAX_VALUE : limit.rows();
    enoughRows = Math.min(anyOrderLimit, spec.limit().enoughRows());
    openIds = limit.stable() ? new LongArrayList() : null;
    hasOrderedLimit = ordered && limit.rows() <= MAX_CUTOFF_ROWS;
    isDegree = spec.projection().countOnly() && filter.testsOnlyFarLabel();
  }

  @Override
  public @Nullable Position step(
      Partition partition, PartitionView view, int newTarget, @Nullable Position from) {
    target = newTarget;
    emitted = from == null ? 0 : from.emitted();
    open = 0;
    mayOverflow = false;
    maxReplyBytes = Long.MAX_VALUE;
    filter.moveTo(target);
    int wantedBefore = context.fetches.wantedCount();
    // A degree subtracts tombstones from counts, so it cannot leave out the rows that they hide.
    layers.locate(view, vertex.set(vertices, target), isDegree ? null : filter);
    if (context.fetches.wantedCount() > wantedBefore) {
      return null;
    }
    int[] fixedTags = lists.fixedTags();
    boolean begun = false;
    for (int tag : fixedTags != null ? fixedTags : layers.tags(view, vertex)) {
      if (from == null || tag >= from.tag()) {
        Position reached =
            begun && context.replyBytes >= limits.replyBytes()
                ? Position.beforeList(tag, emitted)
                : readList(view, tag, from != null && tag == from.tag() ? from : null);
        if (reached != null || emitted >= enoughRows) {
          return emitted >= enoughRows ? null : reached;
        }
        begun = true;
      }
    }
    return null;
  }

  @Override
  public int onlyTag() {
    return lists.onlyTag();
  }

  /** Says that the caller appends this start vertex to each row of the steps to come. */
  void countStart(VertexId start) {
    emitter.countStart(start);
  }

  /** Says which ids in long lists can pass, ascending, for the steps to come. Null if unknown. */
  void hintStoredIds(long @Nullable [] ids) {
    filter.hintStoredIds(ids);
  }

  @Override
  public void accept(Chunk chunk, int count) {
    int taken = (int) Math.min(count, anyOrderLimit - emitted - open);
    emitter.edges(chunk, taken);
    if (openIds != null) {
      openIds.size(open);
      for (int i = 0; i < taken; i++) {
        openIds.add(chunk.bits(Chunk.ID_COLUMN, context.selection[i]));
      }
    }
    open += taken;
  }

  @Override
  public boolean onlyCounts() {
    return spec.projection().countOnly();
  }

  @Override
  public void acceptCount(int rows) {
    open = Math.toIntExact(open + Math.min(rows, anyOrderLimit - emitted - open));
  }

  @Override
  public boolean isSatisfied() {
    return emitted + open >= anyOrderLimit || hasTooManyBytes() || (mayOverflow && hasOverflowed());
  }

  /** Returns where to go on from, or null if the list is finished. */
  private @Nullable Position readList(PartitionView view, int tag, @Nullable Position from) {
    measure(tag);
    if (isLong || from != null) {
      return from == null && isDegree && !filter.hasExpiry(tag) && countFromTotals(view, tag)
          ? null
          : readWindow(view, tag, from != null ? from : startOfLongList(view, tag));
    }
    if (hasOrderedLimit && storedRows > 2 * limit.rows()) {
      filter.narrowTo(findCutoff(view, tag));
    }
    long bytesBefore = context.replyBytes;
    maxReplyBytes = bytesBefore + limits.replyBytes();
    walk.walk(view, tag, this);
    filter.clearNarrowing();
    if (hasTooManyBytes()) {
      takeBack(bytesBefore);
      return readWindow(view, tag, startOfLongList(view, tag));
    }
    endGroup(tag);
    return null;
  }

  private void measure(int tag) {
    storedRows = 0;
    isLong = false;
    for (int index = 0; index < layers.count(); index++) {
      VertexRecord record = layers.get(index).record;
      if (record.seek(tag)) {
        storedRows += record.rows();
        isLong |= record.isLong();
      }
    }
  }

  /** Answers a degree without reading any stored row, unless some may have another far label. */
  private boolean countFromTotals(PartitionView view, int tag) {
    long hidden = 0;
    for (int index = 0; index < layers.count(); index++) {
      VertexLayers.Found layer = layers.get(index);
      if (layer.record.seek(tag) && !allHaveFarLabel(layer, tag)) {
        return false;
      }
      hidden += layer.record.seek(ListTag.tombstonesOf(tag)) ? layer.record.rows() : 0;
    }
    hidden += walk.walkMemory(view, tag, this);
    // If a limit stopped the walk, it is met already, and not all deletes have been counted.
    if (!isSatisfied()) {
      open = Math.toIntExact(open + storedRows - hidden);
    }
    endGroup(tag);
    return true;
  }

  private boolean allHaveFarLabel(VertexLayers.Found layer, int tag) {
    if (spec.farLabel() == ReadSpec.ANY_LABEL) {
      return true;
    }
    if (layer.record.isLong()) {
      return layer.record.longList().groups().stream()
          .allMatch(each -> hasFarLabel(each.summary()));
    }
    SegmentFooter footer = context.fetches.footer(layers.segmentOf(layer));
    return footer != null && hasFarLabel(footer.summary(tag));
  }

  private boolean hasFarLabel(@Nullable Shape summary) {
    return summary != null
        && summary.min(Chunk.FAR_LABEL_COLUMN) == spec.farLabel()
        && summary.max(Chunk.FAR_LABEL_COLUMN) == spec.farLabel();
  }

  private Position startOfLongList(PartitionView view, int tag) {
    Cutoff cutoff = hasOrderedLimit ? findCutoff(view, tag) : Cutoff.LEAST;
    return Position.inList(tag, Long.MIN_VALUE, IdWindow.ALL_IDS, emitted, cutoff);
  }

  private Cutoff findCutoff(PartitionView view, int tag) {
    int wantedBefore = context.fetches.wantedCount();
    BestValues best = new BestValues(context, filter, limit, limits.examinedRows());
    walk.walk(view, tag, best);
    if (context.attempt >= MAX_CUTOFF_ATTEMPTS) {
      context.fetches.truncateWanted(wantedBefore);
    }
    // With pages still wanted this attempt is lost, so let it look for nothing more.
    return context.fetches.wantedCount() > wantedBefore ? Cutoff.strictest(limit) : best.cutoff();
  }

  private @Nullable Position readWindow(PartitionView view, int tag, Position start) {
    if (hasOrderedLimit) {
      filter.narrowTo(start.cutoff());
    }
    IdWindow window = new IdWindow(longLists(tag), start.from(), start.span());
    long examinedBefore = context.examinedRows;
    long bytesBefore = context.replyBytes;
    int wantedBefore = context.fetches.wantedCount();
    while (!tryWindow(view, tag, window)) {
      window.narrow(hasTooManyRows() ? (double) context.rowBudget / (double) storedRows : 1);
      takeBack(bytesBefore);
      context.fetches.truncateWanted(wantedBefore);
      examinedBefore = context.examinedRows;
    }
    long to = window.to();
    if (hasTooManyBytes()) {
      takeBack(bytesBefore);
      FittingIds fitting = new FittingIds(context, filter, emitter, window.from(), to);
      walk.walk(view, tag, fitting);
      to = fitting.to();
      walk.walk(view, tag, this);
    }
    boolean fewRows =
        (open < Math.ceilDiv(context.rowBudget, 2)
                && context.replyBytes - bytesBefore < limits.replyBytes() / 2)
            || spec.projection().countOnly();
    boolean littleWork = context.examinedRows - examinedBefore < limits.examinedRows() / 2;
    long nextSpan = window.nextSpan(fewRows && (littleWork || !window.spansGroups()));
    if (open == 0 && !window.isLast()) {
      // Ids are leased in blocks, so a gap may be millions of times as wide as the window.
      nextSpan = Math.max(nextSpan, window.nextSpanOfAGroup());
    }
    endGroup(tag);
    filter.clearNarrowing();
    return to == Long.MAX_VALUE
        ? null
        : Position.inList(tag, to + 1, nextSpan, emitted, start.cutoff());
  }

  /**
   * Walks a window, and returns false if it held too much. One that lies within a group may be left
   * with too many bytes.
   */
  private boolean tryWindow(PartitionView view, int tag, IdWindow window) {
    mayOverflow = window.canNarrow();
    // A group is sorted by time, so any part of its ids costs as much work as all of them.
    boolean boundsWork = window.spansGroups();
    maxExaminedRows = boundsWork ? context.examinedRows + limits.examinedRows() : Long.MAX_VALUE;
    maxWantedBytes =
        boundsWork ? context.fetches.wantedBytes() + limits.fetchBytes() : Long.MAX_VALUE;
    maxReplyBytes = context.replyBytes + limits.replyBytes();
    filter.narrowToIds(window.from(), window.to());
    walk.walk(view, tag, this);
    boolean overflowed =
        mayOverflow
            && ((emitted + open < anyOrderLimit && hasOverflowed())
                || (boundsWork && hasTooManyBytes()));
    mayOverflow = false;
    return !overflowed;
  }

  /** Drops the rows of the open group. */
  private void takeBack(long bytesBefore) {
    context.rows.truncate(context.rows.groupCount());
    context.replyBytes = bytesBefore;
    maxReplyBytes = Long.MAX_VALUE;
    open = 0;
  }

  private boolean hasTooManyBytes() {
    return context.replyBytes > maxReplyBytes;
  }

  private boolean hasOverflowed() {
    return hasTooManyRows()
        || context.examinedRows > maxExaminedRows
        || context.fetches.wantedBytes() > maxWantedBytes;
  }

  private boolean hasTooManyRows() {
    return open > 2L * context.rowBudget && !spec.projection().countOnly();
  }

  private List<LongList> longLists(int tag) {
    List<LongList> found = new ArrayList<>();
    for (int index = 0; index < layers.count(); index++) {
      VertexRecord record = layers.get(index).record;
      if (record.seek(tag) && record.isLong()) {
        found.add(record.longList());
      }
    }
    return found;
  }

  private void endGroup(int tag) {
    if (openIds != null && open > 1) {
      int[] order = idOrder.sortedBy(openIds.elements(), open);
      open = (int) Math.min(open, enoughRows - emitted);
      context.rows.reorderOpenGroup(order, open);
    }
    context.rows.endGroup(target, ListTag.type(tag), ListTag.direction(tag), open);
    emitted += open;
    open = 0;
  }
}
