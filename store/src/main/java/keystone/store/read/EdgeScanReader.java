package keystone.store.read;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import keystone.model.Direction;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.column.Chunk;
import keystone.store.column.Shape;
import keystone.store.filter.ExpiryFilter;
import keystone.store.filter.RowFilter;
import keystone.store.index.IndexObject;
import keystone.store.index.Sought;
import keystone.store.manifest.HashRange;
import keystone.store.memory.Entry;
import keystone.store.memory.MemoryTable;
import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
import keystone.store.scan.IndexCutoff;
import keystone.store.scan.Source;
import keystone.store.scan.SourcePlanner;
import keystone.store.scan.TermSearch;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads a partition's edges of a type, by their outgoing halves. Each layer proposes the vertices
 * that may have a matching edge, and those are then expanded as any hop would, in key order.
 */
final class EdgeScanReader implements TargetReader {
  private final ReadContext context;

  private final ReadSpec.EdgeScan spec;
  private final int tag;
  private final long anyOrderLimit;
  private final RowFilter filter;
  private final @Nullable ExpiryFilter expiry;
  private final CutoffPlanner steps;
  private final @Nullable TermSearch search;
  private final SourcePlanner planner;
  private final VertexColumn start = new VertexColumn(1);
  private final ExpandReader expander;
  private final VertexKey vertex = new VertexKey();
  private final Chunk chunk = new Chunk();

  // The step in hand. A candidate has the ids of its matches, unless a long list was not indexed.
  private HashRange range = new HashRange(0, 0);
  private @Nullable Position ahead;
  private final NavigableMap<VertexId, Matches> candidates = new TreeMap<>(VertexKey.ORDER);

  private static final class Matches {
    final LongArrayList ids = new LongArrayList();
    boolean unknown;
  }

  EdgeScanReader(ReadContext context, Shortcut shortcut, ReadSpec.EdgeScan spec) {
    this.context = context;

    this.spec = spec;
    tag = spec.type() < 0 ? -1 : ListTag.of(spec.type(), spec.halves().direction());
    anyOrderLimit = spec.limit().enoughRows();
    filter = new RowFilter(spec.filters());
    expiry = ExpiryFilter.of(spec.expiries(), spec.type());
    search =
        TermSearch.among(
            spec.filters(),
            context.fetches,
            true,
            spec.type(),
            rows -> context.examinedRows += rows);
    // References and index files know only of outgoing halves.
    int subject = spec.halves().direction() == Direction.OUT ? spec.type() : ReadSpec.ANY_LABEL;
    planner =
        new SourcePlanner(context.fetches, true, subject, spec.filters(), search, this::hasRows);
    steps = new CutoffPlanner(context, shortcut, planner, spec);
    ReadSpec.Expand expand = ofOneVertex(spec.filters(), spec.limit(), spec.projection());
    expander = new ExpandReader(context, expand, ReadInput.of(start));
  }

  @Override
  public @Nullable Position ahead() {
    return ahead;
  }

  @Override
  public void prefetch(@Nullable PartitionView[] views) {
    planner.prefetch(views);
  }

  @Override
  public @Nullable Position step(
      Partition partition, PartitionView view, int target, @Nullable Position from) {
    ahead = null;
    int wantedBefore = context.fetches.wantedCount();
    CutoffPlanner.Step step =
        steps.plan(
            view,
            target,
            from,
            (owner, entries, row, value) ->
                stillHas(partition, view, owner.toId(), entries.bits(Chunk.ID_COLUMN, row), value));
    long fromHash = from == null ? 0 : from.hash();
    SourcePlanner.Plan plan = step.plan();
    IndexCutoff cutoff = step.cutoff();
    if (context.fetches.wantedCount() > wantedBefore) {
      return null;
    }
    range = plan.rangeFrom(fromHash, ScanReader.rowsPerStep(context, from));
    ahead = ScanReader.following(context, plan, range, from);
    candidates.clear();
    plan.sources().forEach(source -> propose(source, cutoff));
    proposeChanged(partition, view, planner.sought(cutoff));
    if (context.fetches.wantedCount() > wantedBefore) {
      return null;
    }
    long emitted = from == null ? 0 : from.emitted();
    VertexId resumed = from == null ? null : from.vertex();
    boolean advanced = false;
    for (Map.Entry<VertexId, Matches> candidate :
        (resumed == null ? candidates : candidates.tailMap(resumed, true)).entrySet()) {
      VertexId id = candidate.getKey();
      Position within =
          from != null && id.equals(resumed) ? from : Position.beforeLists(id, emitted);
      if (advanced && (context.rows.size() >= context.rowBudget || context.isOutOfBytes())) {
        return within;
      }
      int rowsBefore = context.rows.size();
      int groupsBefore = context.rows.groupCount();
      boolean mayEnd = advanced && context.fetches.wantedCount() == 0;
      Position reached = expand(partition, view, id, candidate.getValue(), within);
      if (mayEnd && context.withdrawsMiss()) {
        context.rows.truncate(groupsBefore);
        return within;
      }
      emitted += context.rows.size() - rowsBefore;
      advanced = true;
      if (reached != null) {
        return reached.in(id);
      }
      int beingFetched = context.fetches.wantedCount() - wantedBefore;
      if (emitted + context.expectedToPass(beingFetched) >= anyOrderLimit) {
        return null;
      }
    }
    return range.isLast() ? null : Position.atHash(range.to() + 1, emitted);
  }

  private @Nullable Position expand(
      Partition partition, PartitionView view, VertexId id, Matches matches, Position within) {
    start.truncate(0);
    start.add(id);
    if (spec.starts()) {
      expander.countStart(id);
    }
    matches.ids.unstableSort(null);
    expander.hintStoredIds(matches.unknown ? null : matches.ids.toLongArray());
    int rowsBefore = context.rows.size();
    Position reached = expander.step(partition, view, 0, within);
    for (int row = rowsBefore; spec.starts() && row < context.rows.size(); row++) {
      context.rows.starts().add(id);
    }
    return reached;
  }

  /** An edge that has to be fetched may count for now, since the attempt is lost anyway. */
  private boolean stillHas(
      Partition partition, PartitionView view, VertexId owner, long id, @Nullable Object value) {
    List<Filter> filters = new ArrayList<>(spec.filters());
    filters.add(new Filter(Filter.EDGE_ID, Comparison.EQUAL, id));
    filters.add(new Filter(spec.limit().orderBy(), Comparison.EQUAL, value));
    ExpandReader witness =
        new ExpandReader(
            context,
            ofOneVertex(filters, Limit.NONE, Projection.COUNT),
            ReadInput.of(VertexColumn.of(owner)));
    int wantedBefore = context.fetches.wantedCount();
    int groupsBefore = context.rows.groupCount();
    witness.step(partition, view, 0, null);
    boolean found = context.rows.groupCount() > groupsBefore;
    context.rows.truncate(groupsBefore);
    return context.fetches.wantedCount() > wantedBefore ? context.expectsNextToPass() : found;
  }

  private ReadSpec.Expand ofOneVertex(List<Filter> filters, Limit limit, Projection projection) {
    return new ReadSpec.Expand(
        spec.halves().direction() == Direction.OUT,
        spec.halves().direction() == Direction.IN,
        spec.types(),
        ReadSpec.ANY_LABEL,
        filters,
        null,
        null,
        limit,
        projection,
        spec.expiries());
  }

  private void propose(Source source, @Nullable IndexCutoff cutoff) {
    switch (source) {
      case Source.Blocks blocks -> blocks.forEachRecord(range, this::propose);
      case Source.Indexed index ->
          index.forEachEntry(
              range,
              (entries, row) -> {
                context.examinedRows++;
                if (range.contains(IndexObject.vertexOf(entries, row, vertex).hash())
                    && (cutoff == null || !cutoff.excludes(index, entries, row))) {
                  matchesOf(vertex.toId()).ids.add(entries.bits(Chunk.ID_COLUMN, row));
                }
              });
    }
  }

  private void propose(VertexRecord record) {
    context.examinedRows += ScanReader.COST_OF_A_RECORD;
    if (!hasLabel(record.label())
        || !(isOfAnyType() || record.seek(tag))
        || !range.contains(record.readKey(vertex).hash())) {
      return;
    }
    if (isOfAnyType() || record.isLong()) {
      matchesOf(vertex.toId()).unknown = true;
    } else {
      record.forEachChunk(chunk, rows -> proposeIfAnyPasses(rows, vertex.toId()));
    }
  }

  private void proposeIfAnyPasses(Chunk rows, VertexId id) {
    context.examinedRows += rows.rows();
    int count = filter.select(rows, context.selection);
    count = expiry == null ? count : expiry.narrow(rows, context.selection, count);
    if (count > 0) {
      Matches matches = matchesOf(id);
      for (int i = 0; search != null && i < count; i++) {
        matches.ids.add(rows.bits(Chunk.ID_COLUMN, context.selection[i]));
      }
    }
  }

  /** Pending edges are proposed too, so that expanding their vertex reports them. */
  private void proposeChanged(Partition partition, PartitionView view, @Nullable Sought sought) {
    Consumer<Entry> collector =
        entry -> {
          if (entry.writesEdgeOf(isOfAnyType() ? entry.tag() : tag) && hasLabel(entry.label())) {
            long hash = VertexHash.of(entry.label(), entry.key());
            if (range.contains(hash) && partition.owns(hash)) {
              proposeIfAnyPasses(
                  entry.edge(context.shapes, chunk),
                  new VertexId(entry.label(), entry.key(), entry.text()));
            }
          }
        };
    if (search != null) {
      search.forEachChange(view, 0, context.shapes, collector);
    } else if (sought == null) {
      view.memory().forEach(collector);
    } else if (view.memory().end() > MemoryTable.FIRST_OFFSET) {
      view.unflushed(true, tag, sought.property())
          .forEachCandidate(sought, 0, context.shapes, collector);
    }
    if (context.ownChanges != null) {
      context.ownChanges.forEach(collector);
    }
  }

  private Matches matchesOf(VertexId id) {
    return candidates.computeIfAbsent(id, _ -> new Matches());
  }

  /** A segment's bounds may rule it out as a proposer. Its tombstones count when expanding. */
  private boolean hasRows(SegmentFooter footer) {
    Shape summary = footer.summary(tag);
    return isOfAnyType() || (summary != null && !filter.excludes(summary));
  }

  private boolean isOfAnyType() {
    return spec.type() == ReadSpec.ANY_LABEL;
  }

  private boolean hasLabel(int label) {
    return ReadSpec.covers(spec.halves().label(), label);
  }
}
