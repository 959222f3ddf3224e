package keystone.store.partition;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.store.memory.MemoryTable;
import keystone.store.tier.StoredObject;
import keystone.store.tier.Tiers;
import org.jspecify.annotations.Nullable;

/**
 * A partition's pinned snapshots (F5). Most pins are those of transactions that will never read
 * this partition, so a snapshot takes nothing from the tiers until it is first read. Thread-safe.
 */
final class PinnedViews {
  private final Tiers tiers;
  private final int partition;
  private final Map<Long, PartitionView> opened = new ConcurrentHashMap<>(0);
  private Manifest manifest = Manifest.EMPTY;
  private volatile long memoryBytes;
  private boolean closed;

  PinnedViews(Tiers tiers, int partition) {
    this.tiers = tiers;
    this.partition = partition;
  }

  /** The view of exactly this version, or null if it was not pinned. */
  @Nullable PartitionView at(long version) {
    PartitionView view = opened.get(version);
    return view != null ? view : open(version);
  }

  /** What the references take that only pinned snapshots have. */
  long memoryBytes() {
    return memoryBytes;
  }

  synchronized void install(Manifest next) {
    manifest = next;
    memoryBytes = next.pinnedOnly().stream().mapToLong(SegmentRef::unopenedBytes).sum();
    opened.forEach((version, view) -> {
      if (next.pinnedAt(version) == null) {
        opened.remove(version);
        forEachObject(view, tiers::releasePinned);
      }
    });
  }

  /** A reader that still has the partition reads it correctly. */
  synchronized void close() {
    opened.values().forEach(view -> forEachObject(view, tiers::releasePinned));
    closed = true;
  }

  private synchronized @Nullable PartitionView open(long version) {
    Manifest snapshot = manifest.pinnedAt(version);
    return snapshot == null ? null : opened.computeIfAbsent(version, _ -> viewOf(snapshot));
  }

  private PartitionView viewOf(Manifest snapshot) {
    List<Layer> layers =
        snapshot.segments().stream().map(ref -> Layer.of(tiers, partition, ref, null)).toList();
    PartitionView view =
        new PartitionView(new MemoryTable(), snapshot.version(), layers, List.of(), null);
    forEachObject(view, tiers::retainPinned);
    return view;
  }

  private void forEachObject(PartitionView view, Consumer<StoredObject> action) {
    if (!closed) {
      view.forEachObject(action);
    }
  }
}
