package keystone.store.partition;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import keystone.model.TransactionId;
import keystone.model.VertexHash;
import keystone.model.change.Change;
import keystone.model.change.ReadSetEntry;
import keystone.runtime.SwapOut;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.Span;
import keystone.store.memory.Conflicts;
import keystone.store.memory.EntryEncoder;
import keystone.store.memory.FlushedChanges;
import keystone.store.memory.MemoryTable;
import keystone.store.tier.Heat;
import keystone.store.tier.Segment;
import keystone.store.tier.StoredObject;
import keystone.store.tier.Tiers;
import org.jspecify.annotations.Nullable;

/**
 * One replica's data. The node's core loop is its only writer; {@link #view} is for any thread.
 *
 * <p>It is a function of the log that the node applies to it, and has no undo: after a truncation
 * the node builds another by replay.
 */
public final class Partition implements AutoCloseable {
  private final int id;
  private final int partitionCount;
  private final Tools tools;
  private final Heat heat;
  private volatile PartitionView view;
  private final PinnedViews pinned;
  private Manifest manifest = Manifest.EMPTY;
  private @Nullable Prepared oldestPending;
  private @Nullable Prepared newestPending;
  private @Nullable Segment claimedByFlush;
  private @Nullable Segment claimedByMerge;
  private DeadRows deadRows = DeadRows.of(List.of());
  // Readers race on this, and may lose counts.
  private volatile long hiddenRowsRead;
  private volatile Runnable hiddenRowsListener = () -> {};
  private long writtenRowBytes;
  private volatile boolean closed;
  private final Runnable forgetFilters = this::forgetIndexFilters;
  private final LongSupplier bookkeeping = this::bookkeepingBytes;

  /** What all of a node's partitions share, so that an empty one costs next to nothing. */
  public record Tools(Tiers tiers, EntryEncoder encoder, Conflicts conflicts) {}

  public Partition(int id, int partitionCount, Tools tools) {
    this.id = id;
    this.partitionCount = partitionCount;
    this.tools = tools;
    heat = tools.tiers.heats().of(id);
    pinned = new PinnedViews(tools.tiers, id);
    view = new PartitionView(new MemoryTable(), 0, List.of(), List.of(), null);
    heat.addEvictionListener(forgetFilters);
    tools.tiers.addTenant(bookkeeping);
  }

  public int id() {
    return id;
  }

  /** Whether the vertex with this hash belongs here. */
  public boolean owns(long vertexHash) {
    return VertexHash.partition(vertexHash, partitionCount) == id;
  }

  public PartitionView view() {
    return view;
  }

  /** What to read a version from, or null if it has been flushed past and was not pinned. */
  public @Nullable PartitionView viewAt(long version) {
    PartitionView current = view;
    return version >= current.snapshotVersion() ? current : pinned.at(version);
  }

  /** The imported segments that a flush through this version takes into the manifest. */
  public List<SegmentRef> importsThrough(long version) {
    return view.imports().stream()
        .filter(layer -> isCommittedBy(version, layer))
        .map(Layer::ref)
        .toList();
  }

  public Heat heat() {
    return heat;
  }

  public Manifest manifest() {
    return manifest;
  }

  /**
   * The newest segment, for a flush to fold into its own; or null if it is part of a run, or a
   * merge may be about to replace it, which would void one of the two.
   */
  public @Nullable Layer claimNewestForFlush() {
    List<Layer> layers = view.layers();
    boolean free =
        !layers.isEmpty()
            && !layers.getLast().segment().equals(claimedByMerge)
            && layers.getLast().ref().span().equals(Span.WHOLE);
    claimedByFlush = free ? layers.getLast().segment() : null;
    return free ? layers.getLast() : null;
  }

  /** The segments that a merge may replace: all but one that a running flush has claimed. */
  public List<Layer> mergeableLayers() {
    List<Layer> layers = view.layers();
    boolean claimed = !layers.isEmpty() && layers.getLast().segment().equals(claimedByFlush);
    return claimed ? layers.subList(0, layers.size() - 1) : layers;
  }

  /** Notes that a merge has begun on these segments, so that no flush claims one of them. */
  public void claimForMerge(List<Layer> layers) {
    Segment newest = layers.getLast().segment();
    claimedByMerge = newest.equals(view.layers().getLast().segment()) ? newest : claimedByMerge;
  }

  /** Whether no merge has replaced a segment yet. Any thread. */
  public boolean has(Layer layer) {
    return view.layers().stream().anyMatch(each -> each.ref().name().equals(layer.ref().name()));
  }

  /** Counts deleted rows that a read has passed over. Any thread. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // It is only an estimate.
  public void noteHiddenRows(long count) {
    hiddenRowsRead += count;
    hiddenRowsListener.run();
  }

  /** Sets who is told, on the reader's thread, since that may make a flush or a purge due. */
  public void onHiddenRowsRead(Runnable listener) {
    hiddenRowsListener = listener;
  }

  public long hiddenRowsRead() {
    return hiddenRowsRead;
  }

  /** Says that a merge is about to remove them. */
  public void forgetHiddenRows() {
    hiddenRowsRead = 0;
  }

  /** Whether the segments' dead rows are worth a merge. */
  public boolean hasCostlyDeadRows() {
    return deadRows.isWorthMerging(0, hiddenRowsRead);
  }

  /** Whether a flush is due because its deletes would make that so. */
  public boolean hasCostlyDeletes() {
    return !hasCostlyDeadRows()
        && deadRows.isWorthMerging(view.memory().tombstoneCount(), hiddenRowsRead);
  }

  /** A count of the bytes of all changes to vertices' rows, flushed or not. */
  public long writtenRowBytes() {
    return writtenRowBytes;
  }

  /** What the changes above the snapshot take. */
  public long memoryBytes() {
    return view.memory().memoryBytes();
  }

  /** Plans to swap out the changes before the oldest that is pending (F8). */
  public SwapOut swapOut() {
    MemoryTable memory = view.memory();
    return memory.swapOut(
        oldestPending == null ? memory.end() : oldestPending.from,
        successor -> {
          if (memory.equals(view.memory())) {
            publish(successor, view.layers(), view.imports());
          }
        });
  }

  /**
   * Whether a flush is due for the sake of readers, who walk all of a vertex's changes in memory.
   */
  public boolean hasCrowdedVertex() {
    return view.memory().hasLongChain();
  }

  /**
   * Why a transaction that read at a snapshot cannot make these changes, or null if it can. The
   * caller has checked that the snapshot is not older than the partition's.
   */
  public @Nullable String conflict(long snapshot, List<? extends Change> changes) {
    return conflict(null, snapshot, changes, new FlushedChanges());
  }

  /**
   * The same for a transaction that may have other changes pending here already, and that may be
   * older than the partition if all that was flushed since is remembered.
   */
  public @Nullable String conflict(
      @Nullable TransactionId own,
      long snapshot,
      List<? extends Change> changes,
      FlushedChanges flushed) {
    MemoryTable memory = view.memory();
    for (Change change : changes) {
      String reason = tools.conflicts.check(memory, flushed, own, snapshot, change);
      if (reason != null) {
        return reason;
      }
    }
    return null;
  }

  /**
   * Whether any change that is pending, or committed after a snapshot, touches what these read-set
   * entries are about. An import may touch anything. The snapshot is not older than the
   * partition's.
   */
  public boolean disturbs(long snapshot, List<ReadSetEntry> readSet) {
    PartitionView current = view;
    for (ReadSetEntry entry : readSet) {
      if (tools.conflicts.disturbs(current.memory(), snapshot, entry)) {
        return true;
      }
    }
    return !readSet.isEmpty()
        && !current.imports().isEmpty()
        && !current.imports().stream().allMatch(layer -> isCommittedBy(snapshot, layer));
  }

  /** Adds a transaction's changes as pending, without checking them. */
  public Prepared prepare(TransactionId transaction, List<? extends Change> changes) {
    MemoryTable memory = view.memory();
    int from = memory.end();
    for (Change change : changes) {
      if (change instanceof Change.AttachSegment attach) {
        List<Layer> imports = new ArrayList<>(view.imports());
        imports.add(layerOf(SegmentRef.of(attach), transaction));
        publish(memory, view.layers(), imports);
      } else {
        int before = memory.end();
        tools.encoder.append(memory, transaction, change);
        writtenRowBytes += change instanceof Change.EdgeChange ? 0 : memory.end() - before;
      }
    }
    Prepared prepared = new Prepared(transaction, from, memory.end());
    prepared.older = newestPending;
    if (newestPending == null) {
      oldestPending = prepared;
    } else {
      newestPending.newer = prepared;
    }
    newestPending = prepared;
    return prepared;
  }

  /** Makes pending changes visible from a version on. Versions may arrive in any order. */
  public void commit(Prepared prepared, long version) {
    unlink(prepared);
    view.memory().commit(prepared.from, prepared.to, version);
    if (attaches(prepared)) {
      List<Layer> imports = new ArrayList<>(view.imports());
      imports.replaceAll(layer -> isOf(prepared, layer) ? layer.committedAt(version) : layer);
      publish(view.memory(), view.layers(), imports);
    }
  }

  public void abort(Prepared prepared) {
    unlink(prepared);
    view.memory().abort(prepared.from, prepared.to);
    if (attaches(prepared)) {
      List<Layer> imports = view.imports().stream().filter(each -> !isOf(prepared, each)).toList();
      publish(view.memory(), view.layers(), imports);
    }
  }

  /** Switches to a snapshot, and drops the changes that it includes. */
  public void install(Manifest next) {
    if (next.version() < manifest.version()) {
      throw new IllegalArgumentException(
          "a snapshot cannot go back from " + manifest.version() + " to " + next.version());
    }
    MemoryTable memory =
        next.version() == manifest.version() ? view.memory() : above(next.version());
    claimedByFlush = next.version() == manifest.version() ? claimedByFlush : null;
    manifest = next.sharing(manifest);
    // First, so that a reader who finds the view too new finds these.
    pinned.install(manifest);
    publish(
        memory,
        manifest.segments().stream().map(ref -> layerOf(ref, null)).toList(),
        view.imports().stream().filter(layer -> !isCommittedBy(next.version(), layer)).toList());
  }

  /** Any thread. */
  public boolean isClosed() {
    return closed;
  }

  /** Lets go of the segments. No read may begin or resume, since the swap space goes too (F8). */
  @Override
  public void close() {
    if (!closed) {
      closed = true;
      heat.removeEvictionListener(forgetFilters);
      tools.tiers.removeTenant(bookkeeping);
      view.forEachObject(tools.tiers::release);
      pinned.close();
    }
  }

  private long bookkeepingBytes() {
    return view.bookkeepingBytes() + pinned.memoryBytes();
  }

  private void forgetIndexFilters() {
    view.forgetIndexFilters();
  }

  private MemoryTable above(long version) {
    MemoryTable old = view.memory();
    MemoryTable kept = new MemoryTable();
    int copied = 0;
    for (Prepared pending = oldestPending; pending != null; pending = pending.newer) {
      old.copyAbove(version, copied, pending.from, kept);
      int from = kept.end();
      old.copyAbove(version, pending.from, pending.to, kept);
      copied = pending.to;
      pending.from = from;
      pending.to = kept.end();
    }
    old.copyAbove(version, copied, old.end(), kept);
    return kept;
  }

  private Layer layerOf(SegmentRef ref, @Nullable TransactionId pendingIn) {
    Layer layer = Layer.of(tools.tiers, id, ref, pendingIn);
    for (StoredObject object : layer.objects()) {
      if (!object.isOpen()) {
        tools.tiers.warm(object, List.of(), false);
      }
    }
    return layer;
  }

  private void publish(MemoryTable memory, List<Layer> layers, List<Layer> imports) {
    PartitionView old = view;
    view = new PartitionView(memory, manifest.version(), layers, imports, old);
    deadRows = DeadRows.of(layers);
    if (!closed) {
      view.forEachObject(tools.tiers::retain);
      old.forEachObject(tools.tiers::release);
    }
  }

  private void unlink(Prepared prepared) {
    if (prepared.decided) {
      throw new IllegalStateException(prepared.id + " has been decided already");
    }
    prepared.decided = true;
    if (prepared.older == null) {
      oldestPending = prepared.newer;
    } else {
      prepared.older.newer = prepared.newer;
    }
    if (prepared.newer == null) {
      newestPending = prepared.older;
    } else {
      prepared.newer.older = prepared.older;
    }
    prepared.older = null;
    prepared.newer = null;
  }

  private boolean attaches(Prepared prepared) {
    List<Layer> imports = view.imports();
    return !imports.isEmpty() && imports.stream().anyMatch(layer -> isOf(prepared, layer));
  }

  private static boolean isOf(Prepared prepared, Layer layer) {
    return Objects.equals(layer.pendingIn(), prepared.id);
  }

  private static boolean isCommittedBy(long version, Layer layer) {
    return layer.pendingIn() == null && layer.ref().version() <= version;
  }
}
