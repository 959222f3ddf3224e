package keystone.store.tier;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import keystone.blob.cache.CachingBlobStore;
import keystone.blob.cache.Rank;

/**
 * Tells the disk cache what {@link Rank} each object has. Guarded by the {@link ObjectTable}.
 *
 * <p>A primary's and its successor's young segments are <em>essential</em>: every warm query needs
 * them, and must not meet the blob store after an eviction or a failover. A successor also keeps
 * the end of each segment, where the key pages are that nearly every write will need, and a primary
 * fetches that first.
 */
final class DiskCopies {
  private final CachingBlobStore blobs;
  private final AtomicLong awaitedBytes = new AtomicLong();

  DiskCopies(CachingBlobStore blobs) {
    this.blobs = blobs;
  }

  static boolean isEssential(StoredObject object) {
    return object.isYoung() && (!object.heat.isStandby() || object.heat.isSuccessor());
  }

  /** No switch waits for a standby's other copies. */
  static boolean isAwaited(StoredObject object) {
    return !object.heat.isStandby() || isEssential(object);
  }

  /**
   * Nothing reads an index while it is built, and merges soon replace most other index files. So a
   * standby copies one only once it has lasted, or the primary has said that it is being read.
   */
  static boolean canWait(StoredObject object) {
    return !(object instanceof Segment) && object.heat.isStandby() && object.diskCopy == null;
  }

  /** Asks for a copy. The future completes once no more of an awaited one can be had. */
  CompletableFuture<Void> keep(StoredObject object) {
    Rank rank = rankOf(object);
    CompletableFuture<Void> copy = object.diskCopy;
    if (copy == null || rank != object.diskRank) {
      long addedBytes = isAwaited(object) ? object.sizeBytes() : 0;
      awaitedBytes.addAndGet(addedBytes);
      copy =
          blobs
              .keep(object.name(), object.sizeBytes(), rank)
              .thenRun(() -> awaitedBytes.addAndGet(-addedBytes));
      object.diskCopy = copy;
      object.diskRank = rank;
      object.endOnDisk = false;
    }
    boolean needsEnd = rank == Rank.NEXT || (rank == Rank.SERVED && !copy.isDone());
    if (needsEnd && !object.endOnDisk && object.endBytes > 0) {
      object.endOnDisk = true;
      blobs.keepEnd(object.name(), object.sizeBytes(), object.endBytes);
    }
    return isAwaited(object) ? copy : CompletableFuture.completedFuture(null);
  }

  /** The size of the awaited objects that are still being copied. Any thread. */
  long awaitedBytes() {
    return awaitedBytes.get();
  }

  private static Rank rankOf(StoredObject object) {
    if (isEssential(object)) {
      return Rank.ESSENTIAL;
    }
    if (!object.heat.isStandby()) {
      return Rank.SERVED;
    }
    return object.heat.isSuccessor() ? Rank.NEXT : Rank.SPARE;
  }
}
