package keystone.store.scan;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import keystone.model.Direction;
import keystone.model.read.Filter;
import keystone.store.index.IndexFilters;
import keystone.store.index.IndexObject;
import keystone.store.index.IndexProbe;
import keystone.store.index.IndexRun;
import keystone.store.index.Sought;
import keystone.store.index.UnflushedValues;
import keystone.store.manifest.HashRange;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.SegmentRef.IndexFile;
import keystone.store.partition.Layer;
import keystone.store.partition.PartitionView;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentFooter;
import keystone.store.tier.Fetches;
import org.jspecify.annotations.Nullable;

/** Chooses a {@link Source} for each segment, for one scan. */
public final class SourcePlanner {
  /**
   * Following an entry costs several times as much as reading a row in its block. A search for
   * outliers follows none.
   */
  private static final int SCAN_ADVANTAGE = 4;

  private static final int ALWAYS_WORTH_PAGES = 4;

  /** The chosen pages are read again for each range of hashes, so they must fit in memory. */
  private static final int MAX_PAGES = 4096;

  private static final long MAX_PAGE_BYTES = 32 << 20;

  /** A cold lookup takes as long as a scan of this much, since a scan's requests are large. */
  public static final int SCANNED_BYTES_PER_LOOKUP = 64 << 10;

  private static final int ALWAYS_WORTH_LOOKUPS = 2048;

  private static final int NO_PROPERTY = -1;
  private static final Plan NO_MATCH = new Plan(List.of(), true);

  private final Fetches fetches;
  private final boolean onEdges;
  private final int labelOrType;
  private final List<Filter> filters;
  private final @Nullable TermSearch search;
  private final Predicate<SegmentFooter> hasRows;
  private final Int2ObjectMap<IndexProbe> probes = new Int2ObjectOpenHashMap<>(2);

  // An index that earlier partitions were looked up in by equality, and the hashes that were
  // sought.
  private int soughtIndex;
  private int soughtFirstProperty;
  private long @Nullable [] soughtHashes;
  private int indexedProperty = NO_PROPERTY;
  private int soughtProperty = Integer.MIN_VALUE;
  private @Nullable Sought sought;
  // Keeps the loads that warm the cache from being optimised away.
  private final long[] touched = new long[1];

  /**
   * The sources of a partition's segments, newest first. A segment with nothing to give has none.
   *
   * @param usesIndex if not, every segment that has rows or tombstones of the label is a source
   */
  public record Plan(List<Source> sources, boolean usesIndex) {
    /** A low estimate of the rows that its range indexes name. */
    public long leastEntries() {
      return sources.stream()
          .mapToLong(source -> source instanceof Source.Entries some ? some.leastEntries() : 0)
          .sum();
    }

    /** The next range from a hash, which takes a bounded share of each source. */
    public HashRange rangeFrom(long from, int rows) {
      long to = HashRange.LAST_HASH;
      for (Source source : sources) {
        long end = source.endOfRange(rows);
        to = Long.compareUnsigned(end, to) < 0 ? end : to;
      }
      return new HashRange(from, to);
    }
  }

  /**
   * Creates a planner.
   *
   * @param hasRows whether a segment holds anything of the label or type
   */
  public SourcePlanner(
      Fetches fetches,
      boolean onEdges,
      int labelOrType,
      List<Filter> filters,
      @Nullable TermSearch search,
      Predicate<SegmentFooter> hasRows) {
    this.search = search;
    this.fetches = fetches;
    this.onEdges = onEdges;
    this.labelOrType = labelOrType;
    this.filters = filters;
    this.hasRows = hasRows;
  }

  /**
   * Plans one partition from a hash on. The plan is incomplete if this adds to the read's wants.
   *
   * @param cutoff if the scan has an ordered limit, learns it from the indexes and applies it
   */
  public Plan plan(PartitionView view, long fromHash, @Nullable IndexCutoff cutoff) {
    IndexFilters filters = soughtHashes == null ? null : filtersIn(view);
    if (filters != null && soughtHashes != null && !filters.mayContainAny(soughtHashes)) {
      return NO_MATCH;
    }
    List<Layer> layers = view.layers();
    List<Source> sources = new ArrayList<>();
    long indexedBytes = 0;
    long scannedBytes = 0;
    // The oldest is the largest, so it gives the best cutoff.
    for (Layer layer : layers) {
      if (addIndexed(layer, fromHash, cutoff, sources)) {
        indexedBytes += layer.ref().sizeBytes();
      } else if (addScanned(layer, fromHash, sources)) {
        scannedBytes += layer.ref().sizeBytes();
      }
    }
    if (indexedBytes > 0 && indexedBytes < scannedBytes) {
      sources.clear();
      layers.forEach(layer -> addScanned(layer, fromHash, sources));
    }
    return new Plan(sources.reversed(), indexedBytes > 0 && indexedBytes >= scannedBytes);
  }

  /**
   * What to look for among unflushed changes, or null if all must be tested. An indexed property is
   * likely to be the most selective.
   */
  public @Nullable Sought sought(@Nullable IndexCutoff cutoff) {
    if (soughtProperty != indexedProperty) {
      soughtProperty = indexedProperty;
      sought = Sought.of(filters, indexedProperty);
    }
    return sought == null || cutoff == null ? sought : cutoff.narrow(sought);
  }

  /**
   * Pulls into the processor's cache what reading these partitions will look at first, as far as
   * earlier partitions have shown that.
   */
  public void prefetch(@Nullable PartitionView[] views) {
    long loaded = 0;
    for (PartitionView view : views) {
      loaded += view == null ? 0 : view.snapshotVersion() + view.memory().rowCount();
    }
    touched[0] +=
        loaded
            + (soughtHashes == null ? 0 : touchFilters(views, soughtHashes[0]))
            + (sought == null ? 0 : touchUnflushed(views, sought));
  }

  private long touchFilters(@Nullable PartitionView[] views, long hash) {
    @Nullable IndexFilters[] filters = new IndexFilters[views.length];
    for (int i = 0; i < views.length; i++) {
      PartitionView view = views[i];
      filters[i] = view == null ? null : filtersIn(view);
    }
    long loaded = 0;
    for (IndexFilters each : filters) {
      loaded += each == null ? 0 : each.touch(hash);
    }
    return loaded;
  }

  private long touchUnflushed(@Nullable PartitionView[] views, Sought wanted) {
    int labelOrTag = onEdges ? ListTag.of(labelOrType, Direction.OUT) : labelOrType;
    @Nullable UnflushedValues[] values = new UnflushedValues[views.length];
    for (int i = 0; i < views.length; i++) {
      PartitionView view = views[i];
      values[i] = view == null ? null : view.knownUnflushed(onEdges, labelOrTag, wanted.property());
    }
    long loaded = 0;
    for (UnflushedValues each : values) {
      loaded += each == null ? 0 : each.touch(wanted);
    }
    return loaded;
  }

  private @Nullable IndexFilters filtersIn(PartitionView view) {
    return view.indexFilters(soughtIndex, onEdges, labelOrType, soughtFirstProperty);
  }

  private boolean addScanned(Layer layer, long fromHash, List<Source> sources) {
    HashRange live = leftOf(layer, fromHash);
    if (live == null || (labelOrType >= 0 && layer.ref().lacks(onEdges, labelOrType))) {
      return false;
    }
    SegmentFooter footer = fetches.footer(layer.segment());
    return footer != null
        && hasRows.test(footer)
        && sources.add(new Source.Blocks(live, footer, fetches.pages(layer.segment(), false)));
  }

  private static @Nullable HashRange leftOf(Layer layer, long fromHash) {
    HashRange live = layer.ref().live();
    return live == null ? null : live.startingAt(fromHash);
  }

  private boolean addIndexed(
      Layer layer, long fromHash, @Nullable IndexCutoff cutoff, List<Source> sources) {
    HashRange live = leftOf(layer, fromHash);
    if (live == null) {
      return false;
    }
    if (lacksNeededProperty(layer.ref(), cutoff)) {
      return true;
    }
    IndexFile file = bestFile(layer, cutoff);
    if (search != null
        && (file == null || !isNarrowerThanSearch(probeOf(file)))
        && search.addSource(layer, live, sources)) {
      return true;
    }
    return (file != null && addSorted(layer, live, file, cutoff, sources))
        || (search != null && search.addSource(layer, live, sources));
  }

  /** A test of a boolean, such as a mark, usually leaves more rows than a search does. */
  private boolean isNarrowerThanSearch(IndexProbe probe) {
    return probe.isEquality()
        && filters.stream()
            .noneMatch(test ->
                test.property() == probe.firstProperty() && test.operand() instanceof Boolean);
  }

  private boolean addSorted(
      Layer layer,
      HashRange live,
      IndexFile file,
      @Nullable IndexCutoff cutoff,
      List<Source> sources) {
    IndexObject object = layer.indexObject(file);
    IndexObject.Contents footer =
        object == null ? null : (IndexObject.Contents) fetches.footerOf(object);
    if (object == null || footer == null) {
      return true;
    }
    IndexProbe probe = probeOf(file);
    indexedProperty = probe.firstProperty();
    if (soughtHashes == null && probe.isEquality()) {
      soughtIndex = file.indexId();
      soughtFirstProperty = probe.firstProperty();
      soughtHashes = probe.hashes();
    }
    List<BitSet> chosen = new ArrayList<>(footer.runs().size());
    int allPages = 0;
    for (IndexRun run : footer.runs()) {
      chosen.add(probe.pagesOf(run));
      allPages += run.pageCount();
    }
    Source.Entries source =
        new Source.Entries(
            live,
            layer.ref().span().written(),
            probe,
            footer.runs(),
            chosen,
            fetches.pages(object, true));
    boolean hasAllRows = probe.needsFirstProperty() || footer.everyRowHasEntry();
    if (cutoff != null && probe.firstProperty() == cutoff.property()) {
      int wantedBefore = fetches.wantedCount();
      cutoff.narrow(probe.cutoff());
      cutoff.learnFrom(source);
      if (fetches.wantedCount() > wantedBefore) {
        return true;
      }
      cutoff.prune(source);
      cutoff.narrow(probe.cutoff());
      hasAllRows |= cutoff.excludesNulls();
    }
    int pages = source.chosenPages();
    int worthPages = Filter.seekOutliers(filters) ? allPages : allPages / SCAN_ADVANTAGE;
    if (!hasAllRows
        || (pages > ALWAYS_WORTH_PAGES && isDenseAndCold(layer, source))
        || pages > Math.clamp(worthPages, ALWAYS_WORTH_PAGES, MAX_PAGES)
        || (pages > ALWAYS_WORTH_PAGES && source.chosenBytes() > MAX_PAGE_BYTES)) {
      return false;
    }
    return pages == 0 || sources.add(source);
  }

  /** Following its entries would fetch most of the segment too, and in many more requests. */
  private boolean isDenseAndCold(Layer layer, Source.Entries source) {
    return layer.segment().resident() == null
        && layer.segment().slabs() == null
        && !Filter.seekOutliers(filters)
        && source.leastEntries()
            > Math.max(ALWAYS_WORTH_LOOKUPS, layer.ref().sizeBytes() / SCANNED_BYTES_PER_LOOKUP);
  }

  /** Such a segment has no file for the property, and is as one whose file has no entry. */
  private boolean lacksNeededProperty(SegmentRef ref, @Nullable IndexCutoff cutoff) {
    if (ref.lacks(onEdges, labelOrType)) {
      return false;
    }
    for (Filter filter : filters) {
      if (ref.lacks(onEdges, labelOrType, filter.property())
          && !filter.comparison().test(null, filter.operand())) {
        return true;
      }
    }
    return cutoff != null
        && cutoff.excludesNulls()
        && ref.lacks(onEdges, labelOrType, cutoff.property());
  }

  private @Nullable IndexFile bestFile(Layer layer, @Nullable IndexCutoff cutoff) {
    IndexFile best = null;
    int bestStrength = 0;
    for (IndexFile file : layer.ref().indexFiles()) {
      if (file.onEdges() == onEdges
          && file.labelOrType() == labelOrType
          && !file.type().hasTerms()) {
        IndexProbe probe = probeOf(file);
        boolean orders = cutoff != null && probe.firstProperty() == cutoff.property();
        int strength = probe.strength() + (orders ? 1 : 0);
        if (strength > bestStrength) {
          best = file;
          bestStrength = strength;
        }
      }
    }
    return best;
  }

  private IndexProbe probeOf(IndexFile file) {
    IndexProbe probe = probes.get(file.indexId());
    if (probe == null) {
      probe = new IndexProbe(file.properties(), filters);
      probes.put(file.indexId(), probe);
    }
    return probe;
  }
}
