package keystone.store.read;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import keystone.model.PropertyMap;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.column.VertexColumn;
import keystone.model.column.VertexSet;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.model.value.Values;
import keystone.store.column.Chunk;
import keystone.store.column.RowOrder;
import keystone.store.filter.Condition;
import keystone.store.filter.RowFilter;
import keystone.store.index.IndexObject;
import keystone.store.index.Sought;
import keystone.store.manifest.HashRange;
import keystone.store.memory.Entry;
import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
import keystone.store.scan.IndexCutoff;
import keystone.store.scan.Source;
import keystone.store.scan.SourcePlanner;
import keystone.store.scan.TermSearch;
import keystone.store.segment.ListTag;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads a partition's vertices, a range of hashes at a time.
 *
 * <p>Without an index it goes through the layers from the newest, and passes over each vertex that
 * a newer layer has spoken for. With one, the layers only propose candidates, and each is then
 * looked up and tested as a fetch would. A stale entry can therefore cost time, but never a row. A
 * {@link KeySeek} may propose them too.
 */
final class ScanReader implements TargetReader {
  /** Stepping over a record costs about as much as testing this many packed rows. */
  static final int COST_OF_A_RECORD = 16;

  private final ReadContext context;
  private final int label;
  private final Limit limit;
  private final long anyOrderLimit;
  private final int decidingTokens;
  private final boolean givesCandidates;
  private final RowFilter filter;
  private final @Nullable Condition withinCutoff;
  private final CutoffPlanner steps;
  private final @Nullable TermSearch search;
  private final SourcePlanner planner;
  private final KeySeek keys;
  private final boolean hasKeys;
  private final boolean testsOnlyKeys;
  private final RowResolver resolver;
  private final RowResolver decider;
  private final RowEmitter emitter;
  private final VertexKey vertex = new VertexKey();
  private final Chunk chunk = new Chunk();
  private final Predicate<Entry> mayMakeAMatch = this::mayMakeAMatch;

  // The step in hand.
  private HashRange range = new HashRange(0, 0);
  private @Nullable Position ahead;
  private long wanted;
  private int emitted;
  // Made on demand, since nearly every partition of a lookup has no candidate.
  private @Nullable VertexSet chosen;
  // The vertices that the step has given, while several layers give rows that must be sorted.
  private @Nullable VertexColumn unsorted;

  ScanReader(ReadContext context, Shortcut shortcut, ReadSpec.Scan spec) {
    this.context = context;
    label = spec.label();
    limit = spec.limit();
    anyOrderLimit = limit.enoughRows();
    decidingTokens =
        RowEmitter.tokenMask(spec.filters(), Projection.COUNT)
            | (limit.orderBy() >= 0 ? Entry.maskOf(limit.orderBy()) : 0);
    givesCandidates = Filter.seekOutliers(spec.filters());
    filter = new RowFilter(spec.filters());
    withinCutoff = limit.orderBy() >= 0 ? filter.add(limit.orderBy()) : null;
    search =
        TermSearch.among(
            spec.filters(), context.fetches, false, label, rows -> context.examinedRows += rows);
    planner =
        new SourcePlanner(
            context.fetches,
            false,
            label,
            spec.filters(),
            search,
            footer -> footer.hasRowsOf(label));
    steps = new CutoffPlanner(context, shortcut, planner, spec);
    keys = new KeySeek(context, shortcut, spec);
    hasKeys =
        label >= 0 && label < Catalog.FIRST_INTERNAL_LABEL && !givesCandidates && search == null;
    testsOnlyKeys = decidingTokens == 0;
    decider =
        new RowResolver(context.visibility, context.fetches, context.ownChanges, decidingTokens);
    int tokenMask = decidingTokens | RowEmitter.tokenMask(List.of(), spec.projection());
    resolver = new RowResolver(context.visibility, context.fetches, context.ownChanges, tokenMask);
    emitter = new RowEmitter(context, spec.projection());
  }

  /** How many rows a step should aim for. Steps start small if few rows may be enough, and grow. */
  static int rowsPerStep(ReadContext context, @Nullable Position start) {
    int rows =
        context.fetches.wantedCount() > 0
            ? context.rowBudget
            : Math.clamp(context.examinedRows / 4, context.firstStepRows, context.rowBudget);
    return start == null ? (int) Math.min(context.openingRows, rows) : rows;
  }

  /** Where the next step starts, if the scan is one that reads every block. */
  static @Nullable Position following(
      ReadContext context, SourcePlanner.Plan plan, HashRange range, @Nullable Position start) {
    boolean maySoonEnd = rowsPerStep(context, start) < context.rowBudget;
    return plan.usesIndex() || range.isLast() || maySoonEnd
        ? null
        : Position.atHash(range.to() + 1, 0);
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
      Partition partition, PartitionView view, int target, @Nullable Position start) {
    ahead = null;
    int wantedBefore = context.fetches.wantedCount();
    long fromHash = start == null ? 0 : start.hash();
    long before = start == null ? 0 : start.emitted();
    range = new HashRange(fromHash, HashRange.LAST_HASH);
    wanted = anyOrderLimit - before;
    emitted = 0;
    chosen = null;
    keys.forgetGuesses();
    boolean maySeek = hasKeys && (start == null || start.isByKeys());
    boolean byKeys =
        maySeek && testsOnlyKeys && readByKeys(partition, view, target, Long.MAX_VALUE);
    if (!byKeys) {
      CutoffPlanner.Step step =
          steps.plan(
              view, target, start, (candidate, _, _, value) -> stillHas(view, candidate, value));
      SourcePlanner.Plan plan = step.plan();
      IndexCutoff cutoff = step.cutoff();
      if (cutoff != null && withinCutoff != null) {
        cutoff.narrow(withinCutoff);
      }
      if (context.fetches.wantedCount() > wantedBefore
          || (plan.sources().isEmpty() && !mayHaveChanges(view))) {
        return null;
      }
      long worthKeys = maySeek && !testsOnlyKeys ? worthKeys(plan, cutoff) : 0;
      byKeys = worthKeys > 0 && readByKeys(partition, view, target, worthKeys);
      if (!byKeys) {
        range = plan.rangeFrom(fromHash, rowsPerStep(context, start));
        ahead = following(context, plan, range, start);
        readSources(partition, view, plan, cutoff);
      }
    }
    context.rows.endGroup(0, emitted);
    return range.isLast() || emitted >= wanted
        ? null
        : Position.atHash(range.to() + 1, before + emitted, byKeys);
  }

  /** Returns false, having given nothing, if the partition is better scanned. */
  private boolean readByKeys(Partition partition, PartitionView view, int target, long mostKeys) {
    int wantedBefore = context.fetches.wantedCount();
    List<VertexId> found =
        keys.candidates(partition, view, target, mostKeys, key -> passes(view, key));
    if (context.fetches.wantedCount() > wantedBefore) {
      return true;
    }
    if (found != null && !found.isEmpty()) {
      for (VertexId key : found) {
        if (range.contains(key.hash())) {
          chosen().add(key.label(), key.key(), key.text());
        }
      }
      resolveAll(view, chosen().vertices());
    }
    return found != null;
  }

  private void readSources(
      Partition partition,
      PartitionView view,
      SourcePlanner.Plan plan,
      @Nullable IndexCutoff cutoff) {
    if (givesCandidates || plan.usesIndex() || plan.sources().isEmpty()) {
      Sought sought = label == ReadSpec.ANY_LABEL ? null : planner.sought(cutoff);
      collectChanged(partition, view, sought, search, mayMakeAMatch);
      for (Source source : plan.sources()) {
        propose(source, cutoff, chosen());
      }
      if (chosen != null && givesCandidates) {
        emitted = emitter.keys(chosen.vertices());
      } else if (chosen != null) {
        resolveAll(view, chosen.vertices());
      }
    } else {
      readLayers(partition, view, plan.sources());
    }
  }

  /**
   * How many keys may be tried in place of a plan. An index names its rows in no order of keys, so
   * the first of many are sooner found by their keys.
   */
  private long worthKeys(SourcePlanner.Plan plan, @Nullable IndexCutoff cutoff) {
    if (plan.usesIndex()) {
      long entries = limit.orderBy() == Filter.KEY ? plan.leastEntries() : 0;
      return entries > limit.rows() ? entries : 0;
    }
    boolean searchesMemory =
        plan.sources().isEmpty() && !keys.narrows() && planner.sought(cutoff) != null;
    return searchesMemory ? 0 : Long.MAX_VALUE;
  }

  private boolean passes(PartitionView view, VertexId key) {
    context.examinedRows += COST_OF_A_RECORD;
    return filter.testKey(vertex.set(key))
        && decider.resolve(view, vertex)
        && (decider.isChanged()
            ? filter.test(decider.properties())
            : filter.select(decider.packed(), context.selection) > 0);
  }

  private void readLayers(Partition partition, PartitionView view, List<Source> sources) {
    collectChanged(partition, view, null, null, _ -> true);
    VertexSet spokenFor = chosen();
    unsorted = limit.stable() ? new VertexColumn(0) : null;
    resolveAll(view, spokenFor.vertices());
    for (int i = 0; i < sources.size() && (limit.stable() || emitted < wanted); i++) {
      boolean hasOlder = i < sources.size() - 1;
      // The first rows in the stable order are among the first of each layer.
      int uncounted = limit.stable() ? emitted : 0;
      ((Source.Blocks) sources.get(i))
          .forEachRecord(
              range,
              record -> {
                if (hasRowInRange(record)
                    && spokenFor.indexOf(vertex.label(), vertex.key(), vertex.text()) < 0) {
                  if (hasOlder) {
                    spokenFor.add(vertex.label(), vertex.key(), vertex.text());
                  }
                  if (emitted - uncounted < wanted
                      && record.tag() == ListTag.ROW
                      && keys.admits(vertex)
                      && emitter.vertex(vertex, record.firstChunk(chunk), filter)) {
                    countEmitted();
                  }
                }
              });
    }
    if (unsorted != null) {
      emitted = (int) Math.min(emitted, wanted);
      context.rows.reorderOpenGroup(inKeyOrder(unsorted), emitted);
      unsorted = null;
    }
  }

  private void countEmitted() {
    emitted++;
    if (unsorted != null) {
      unsorted.add(vertex.label(), vertex.key(), vertex.text());
    }
  }

  /** The rows, in the order of {@link VertexKey#ORDER}. */
  private static int[] inKeyOrder(VertexColumn vertices) {
    long[] hashes = new long[vertices.size()];
    Arrays.setAll(hashes, row -> vertices.hash(row) + Long.MIN_VALUE);
    int[] order = new RowOrder().sortedBy(hashes, hashes.length);
    for (int from = 0, to = 1; from < hashes.length; to++) {
      if (to == hashes.length || hashes[order[to]] != hashes[order[from]]) {
        if (to - from > 1) {
          IntArrays.quickSort(
              order, from, to, (a, b) -> vertices.get(a).compareTo(vertices.get(b)));
        }
        from = to;
      }
    }
    return order;
  }

  private void propose(Source source, @Nullable IndexCutoff cutoff, VertexSet candidates) {
    switch (source) {
      case Source.Blocks blocks ->
          blocks.forEachRecord(
              range,
              record -> {
                if (hasRowInRange(record)
                    && filter.select(record.firstChunk(chunk), context.selection) > 0) {
                  candidates.add(vertex.label(), vertex.key(), vertex.text());
                }
              });
      case Source.Indexed index -> {
        index.forEachEntry(
            range,
            (entries, row) -> {
              context.examinedRows++;
              if (range.contains(IndexObject.vertexOf(entries, row, vertex).hash())
                  && (cutoff == null || !cutoff.excludes(index, entries, row))) {
                candidates.add(vertex.label(), vertex.key(), vertex.text());
              }
            });
      }
    }
  }

  /** Goes in order of hash, and ends the range early if the reply or the round has no more room. */
  private void resolveAll(PartitionView view, VertexColumn vertices) {
    int[] order = inKeyOrder(vertices);
    int wantedBefore = context.fetches.wantedCount();
    for (int i = 0;
        i < vertices.size()
            && emitted + context.expectedToPass(context.fetches.wantedCount() - wantedBefore)
                < wanted;
        i++) {
      vertex.set(vertices, order[i]);
      boolean mayEnd = i > 0 && vertices.hash(order[i - 1]) != vertex.hash();
      boolean ends = mayEnd && context.isOutOfBytes();
      boolean hadAll = context.fetches.wantedCount() == 0;
      context.examinedRows += COST_OF_A_RECORD;
      boolean exists = !ends && resolver.resolve(view, vertex);
      if (ends || (mayEnd && hadAll && context.withdrawsMiss())) {
        range = new HashRange(range.from(), vertex.hash() - 1);
        ahead = null;
        return;
      }
      if (exists && emitter.vertex(vertex, resolver, filter)) {
        countEmitted();
      }
    }
  }

  /** A vertex that has to be fetched may count for now, since the attempt is lost anyway. */
  private boolean stillHas(PartitionView view, VertexKey candidate, @Nullable Object value) {
    int wantedBefore = context.fetches.wantedCount();
    context.examinedRows += COST_OF_A_RECORD;
    PropertyMap row = resolver.resolve(view, candidate) ? resolver.properties() : null;
    return context.fetches.wantedCount() > wantedBefore
        ? context.expectsNextToPass()
        : (row != null
            && filter.test(row)
            && filter.testKey(candidate)
            && Values.order(row.get(limit.orderBy()), value) == 0);
  }

  /**
   * Whether a change could be the last that a matching vertex has had to the properties that
   * decide. Only then is its stored row, which may be cold, worth looking up. A vertex that the
   * change takes out of the result is proposed by whatever put it in.
   */
  private boolean mayMakeAMatch(Entry entry) {
    return entry.touches(decidingTokens)
        && entry.kind() != Entry.DELETE
        && (entry.kind() == Entry.PUT
            ? filter.test(entry.properties())
            : filter.testPatch(entry.properties()));
  }

  private boolean mayHaveChanges(PartitionView view) {
    return context.ownChanges != null
        || (label == ReadSpec.ANY_LABEL
            ? view.memory().rowCount() > 0
            : view.memory().mayChangeRows(label, decidingTokens));
  }

  private VertexSet chosen() {
    if (chosen == null) {
      chosen = new VertexSet(0);
    }
    return chosen;
  }

  /** Collects the range's vertices that have such a change in memory, even a pending one. */
  private void collectChanged(
      Partition partition,
      PartitionView view,
      @Nullable Sought sought,
      @Nullable TermSearch terms,
      Predicate<Entry> matters) {
    Consumer<Entry> collector =
        entry -> {
          context.examinedRows++;
          if (hasLabel(entry.label())) {
            long hash = VertexHash.of(entry.label(), entry.key());
            if (range.contains(hash) && partition.owns(hash) && matters.test(entry)) {
              chosen().add(entry.label(), entry.key(), entry.text());
            }
          }
        };
    if (terms != null) {
      terms.forEachChange(view, decidingTokens, context.shapes, collector);
    } else if (sought == null) {
      view.memory().forEachRow(collector);
    } else if (view.memory().mayChangeRows(label, decidingTokens)) {
      view.unflushed(false, label, sought.property())
          .forEachCandidate(sought, decidingTokens, context.shapes, collector);
    }
    if (context.ownChanges != null) {
      context.ownChanges.forEachRow(collector);
    }
  }

  /** If so, leaves the record at the row or its tombstone, and the key at its vertex. */
  private boolean hasRowInRange(VertexRecord record) {
    context.examinedRows += COST_OF_A_RECORD;
    return hasLabel(record.label())
        && record.seekRow()
        && range.contains(record.readKey(vertex).hash());
  }

  private boolean hasLabel(int candidate) {
    return ReadSpec.covers(label, candidate);
  }
}
