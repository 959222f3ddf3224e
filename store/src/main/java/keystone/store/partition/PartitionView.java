package keystone.store.partition;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import keystone.model.catalog.Index;
import keystone.store.index.IndexFilters;
import keystone.store.index.IndexObject;
import keystone.store.index.UnflushedFingerprints;
import keystone.store.index.UnflushedValues;
import keystone.store.manifest.SegmentRef;
import keystone.store.memory.MemoryTable;
import keystone.store.memory.UnflushedKeys;
import keystone.store.memory.Visibility;
import keystone.store.segment.SegmentFooter;
import keystone.store.terms.UnflushedTerms;
import keystone.store.tier.StoredObject;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot's segments and the memory table above them, which a reader captures with one load. A
 * new snapshot brings a new view and a new table, so the two always match.
 */
public final class PartitionView {
  private static final IndexFilters[] NO_FILTERS = {};
  private static final int MOST_UNFLUSHED_SEARCHES = 16;
  private static final UnflushedValues[] NO_SEARCHES = {};

  private static final AtomicLong STAMPS = new AtomicLong();

  /** Such a table is cheaper to read again than to keep something for, once for each index. */
  private static final int SMALL_TABLE_BYTES = 2048;

  private final long stamp = STAMPS.incrementAndGet();
  private final MemoryTable memory;
  private final long snapshotVersion;
  private final Stacks stacks;
  private final @Nullable Stack onlyStack;
  private final List<Layer> layers;
  private final List<Layer> imports;
  private final boolean hasImports;
  private final long largestStoredRowBytes;
  private final long indexMemoryBytes;
  // Filled in by readers. A race only makes one of them do it again.
  private volatile IndexFilters[] indexFilters = NO_FILTERS;
  private volatile UnflushedValues[] unflushed = NO_SEARCHES;
  private volatile List<UnflushedTerms> unflushedTerms = List.of();
  // These are taken over from the view before, as far as they are still true.
  private final AtomicReference<UnflushedKeys> unflushedKeys;
  private Tallies memoryTallies;
  private final Tallies[] layerTallies;

  private final Map<Integer, UnflushedFingerprints> fingerprints = new ConcurrentHashMap<>();

  /**
   * Creates a view.
   *
   * @param layers oldest first
   * @param imports the segments attached above the snapshot, pending or committed
   */
  PartitionView(
      MemoryTable memory,
      long snapshotVersion,
      List<Layer> layers,
      List<Layer> imports,
      @Nullable PartitionView before) {
    this.memory = memory;
    this.snapshotVersion = snapshotVersion;
    this.layers = layers;
    this.imports = imports;
    hasImports = !imports.isEmpty();
    largestStoredRowBytes =
        Stream.concat(layers.stream(), imports.stream())
            .mapToLong(layer -> layer.ref().largestRowBytes())
            .max()
            .orElse(0);
    indexMemoryBytes = layers.stream().mapToLong(layer -> layer.ref().indexMemoryBytes()).sum();
    stacks = new Stacks(layers);
    onlyStack = stacks.only();
    PartitionView sameTable = before != null && before.memory.equals(memory) ? before : null;
    unflushedKeys =
        sameTable == null ? new AtomicReference<>(UnflushedKeys.NONE) : sameTable.unflushedKeys;
    memoryTallies = sameTable == null ? new Tallies() : sameTable.memoryTallies;
    layerTallies = new Tallies[layers.size()];
    int same = 0;
    for (;
        before != null
            && same < Math.min(layers.size(), before.layers.size())
            && layers.get(same).readsAs(before.layers.get(same));
        same++) {
      layerTallies[same] = before.layerTallies[same];
    }
    for (int position = same; position < layers.size(); position++) {
      layerTallies[position] = new Tallies();
    }
  }

  /** This view, with the imports that a read sees among its segments. */
  public PartitionView seenBy(Visibility visibility) {
    // The segments do not say when, up to this version, each of their rows was written.
    visibility.ofCommitted(snapshotVersion);
    if (!hasImports) {
      return this;
    }
    List<Layer> seen = new ArrayList<>();
    boolean mayLackOne = false;
    for (Layer layer : imports) {
      long version =
          layer.pendingIn() == null
              ? visibility.ofCommitted(layer.ref().version())
              : visibility.ofPending(layer.pendingIn());
      if (version != Visibility.HIDDEN) {
        seen.add(layer.committedAt(version));
      } else {
        mayLackOne |= layer.pendingIn() != null;
      }
    }
    seen.sort(Comparator.comparingLong(layer -> layer.ref().version()));
    seen.addAll(0, layers);
    PartitionView view = new PartitionView(memory, snapshotVersion, seen, List.of(), this);
    // If that one has committed, the read is made again, and nothing that it counted may be kept.
    view.memoryTallies = mayLackOne ? new Tallies() : memoryTallies;
    return view;
  }

  /** Not 0, and that of no other view in this process. */
  public long stamp() {
    return stamp;
  }

  public MemoryTable memory() {
    return memory;
  }

  /** No older version can be read. */
  public long snapshotVersion() {
    return snapshotVersion;
  }

  /** The segments that answer for a vertex. */
  public Stack stackOf(long vertexHash) {
    return onlyStack != null ? onlyStack : stacks.of(vertexHash);
  }

  /** Oldest first. Each counts only within its {@linkplain SegmentRef#live live range}. */
  public List<Layer> layers() {
    return layers;
  }

  /**
   * An index's filters in all layers, or null if one of those lacks its file or has not opened it.
   */
  public @Nullable IndexFilters indexFilters(
      int indexId, boolean onEdges, int labelOrType, int firstProperty) {
    IndexFilters[] known = indexFilters;
    for (IndexFilters filters : known) {
      if (filters.indexId() == indexId) {
        return filters;
      }
    }
    List<IndexObject> objects = new ArrayList<>();
    for (Layer layer : layers) {
      if (layer.ref().lacks(onEdges, labelOrType, firstProperty)) {
        continue;
      }
      SegmentRef.IndexFile file = layer.ref().indexFile(indexId);
      if (file == null) {
        return null;
      }
      IndexObject object = layer.indexObject(file);
      if (object != null) {
        objects.add(object);
      }
    }
    IndexFilters filters = IndexFilters.of(indexId, objects);
    if (filters != null && !layers.isEmpty()) {
      IndexFilters[] more = Arrays.copyOf(known, known.length + 1);
      more[known.length] = filters;
      indexFilters = more;
    }
    return filters;
  }

  /** Lets go of the filters of footers that may have been evicted. Any thread. */
  void forgetIndexFilters() {
    indexFilters = NO_FILTERS;
  }

  /** The means to search the memory table by a property. The latest few are kept. */
  public UnflushedValues unflushed(boolean onEdges, int labelOrTag, int property) {
    UnflushedValues known = knownUnflushed(onEdges, labelOrTag, property);
    if (known != null) {
      return known;
    }
    UnflushedValues added = new UnflushedValues(memory, onEdges, labelOrTag, property);
    unflushed =
        Stream.concat(Stream.of(added), Stream.of(unflushed))
            .limit(MOST_UNFLUSHED_SEARCHES)
            .toArray(UnflushedValues[]::new);
    return added;
  }

  /** The same, or null if no reader has lately asked for it. */
  public @Nullable UnflushedValues knownUnflushed(boolean onEdges, int labelOrTag, int property) {
    for (UnflushedValues values : unflushed) {
      if (values.isFor(onEdges, labelOrTag, property)) {
        return values;
      }
    }
    return null;
  }

  /** The means to search the memory table by terms. The latest few are kept. */
  public UnflushedTerms unflushed(UnflushedTerms.Subject subject) {
    List<UnflushedTerms> known = unflushedTerms;
    for (UnflushedTerms terms : known) {
      if (terms.subject().equals(subject)) {
        return terms;
      }
    }
    UnflushedTerms added = new UnflushedTerms(memory, subject);
    unflushedTerms =
        Stream.concat(Stream.of(added), known.stream()).limit(MOST_UNFLUSHED_SEARCHES).toList();
    return added;
  }

  /** The vertices that the memory table puts, by their keys. */
  public UnflushedKeys unflushedKeys() {
    UnflushedKeys known = requireNonNull(unflushedKeys.get());
    UnflushedKeys current = known.updated(memory);
    if (!current.equals(known)) {
      unflushedKeys.set(current);
    }
    return current;
  }

  public Tallies memoryTallies() {
    return memoryTallies;
  }

  /** Those of the layer at this position. */
  public Tallies tallies(int position) {
    return layerTallies[position];
  }

  /** What the memory table gives an index's locators. Call it on the store's worker. */
  public UnflushedFingerprints unflushedFingerprints(Index index) {
    return memory.end() < SMALL_TABLE_BYTES
        ? new UnflushedFingerprints(memory, index)
        : fingerprints.computeIfAbsent(index.id(), _ -> new UnflushedFingerprints(memory, index));
  }

  /** What its references to index files, and readers' searches of its table, take. Any thread. */
  long bookkeepingBytes() {
    long bytes =
        indexMemoryBytes
            + requireNonNull(unflushedKeys.get()).memoryBytes()
            + memoryTallies.memoryBytes();
    for (Tallies tallies : layerTallies) {
      bytes += tallies.memoryBytes();
    }
    for (UnflushedTerms terms : unflushedTerms) {
      bytes += terms.memoryBytes();
    }
    for (UnflushedValues values : unflushed) {
      bytes += values.memoryBytes();
    }
    for (UnflushedFingerprints ofIndex : fingerprints.values()) {
      bytes += ofIndex.memoryBytes();
    }
    return bytes;
  }

  /** No row in a segment is larger. */
  public long largestStoredRowBytes() {
    return largestStoredRowBytes;
  }

  /** The same for one vertex's row, as far as the footers that are in memory can tell. */
  public long storedRowBytesAtMost(long vertexHash) {
    long most = 0;
    for (List<Layer> some : List.of(stackOf(vertexHash).layers(), imports)) {
      for (Layer layer : some) {
        SegmentFooter footer = layer.segment().footer();
        if (footer == null || footer.mayContain(vertexHash)) {
          most =
              Math.max(
                  most,
                  footer == null
                      ? layer.ref().largestRowBytes()
                      : footer.blocks().find(vertexHash).sizeBytes());
        }
      }
    }
    return most;
  }

  void forEachObject(Consumer<StoredObject> action) {
    layers.forEach(layer -> layer.objects().forEach(action));
    imports.forEach(layer -> layer.objects().forEach(action));
  }

  /** The segments attached above the snapshot, pending or committed. */
  public List<Layer> imports() {
    return imports;
  }
}
