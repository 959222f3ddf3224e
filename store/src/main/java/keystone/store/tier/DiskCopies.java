package keystone.store.tier;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import keystone.blob.cache.CachingBlobStore;

/**
 * Decides which objects the disk cache is asked to keep. Guarded by {@link Tiers}.
 *
 * <p>A primary's and its successor's young segments are <em>essential</em>: every warm query needs
 * them, and must not meet the blob store after an eviction or a failover. The rest is filled
 * smallest first. So if the cache cannot hold all of a node's copies, the standbys' stay out, since
 * nobody reads them, and otherwise they wait until the others are whole. A successor still keeps
 * the end of each segment, where the key pages are that nearly every write will need, and a primary
 * fetches that first.
 */
final class DiskCopies {
  /** A primary that restarts gets its partitions back well within this many rounds. */
  private static final int STANDBY_ROUNDS = 30;

  private static final double CROWDED = 0.92;

  private final CachingBlobStore blobs;
  private final AtomicInteger servedFilling = new AtomicInteger();
  private long storedBytes;

  /** What the cache held as the round began, less what the round has dropped. */
  private long usedBytes;

  DiskCopies(CachingBlobStore blobs) {
    this.blobs = blobs;
  }

  void add(StoredObject object) {
    storedBytes += sizeOf(object);
  }

  void remove(StoredObject object) {
    storedBytes -= sizeOf(object);
    blobs.forget(object.name());
  }

  static boolean isEssential(StoredObject object) {
    return object.isYoung() && (!object.heat.isStandby() || object.heat.isSuccessor());
  }

  /** No switch waits for a standby's other copies. */
  static boolean isAwaited(StoredObject object) {
    return !object.heat.isStandby() || isEssential(object);
  }

  /**
   * Asks for a copy, if it is wanted. The future completes once no more of an awaited one can be
   * had.
   */
  CompletableFuture<Void> keep(StoredObject object) {
    boolean essential = isEssential(object);
    if (essential && !object.essentialOnDisk) {
      object.essentialOnDisk = true;
      object.diskCopy = blobs.keepEssential(object.name(), sizeOf(object));
    } else if (object.diskCopy == null && !object.heat.isStandby()) {
      servedFilling.incrementAndGet();
      object.diskCopy =
          blobs.keep(object.name(), sizeOf(object)).thenRun(servedFilling::decrementAndGet);
    } else if (object.diskCopy == null && isWanted(object) && servedFilling.get() == 0) {
      object.diskCopy = blobs.keep(object.name(), sizeOf(object));
    }
    boolean servesUnfilled =
        !object.heat.isStandby() && object.diskCopy != null && !object.diskCopy.isDone();
    if (!object.endOnDisk
        && object.endBytes > 0
        && (servesUnfilled || (!isWanted(object) && object.heat.isSuccessor()))) {
      object.endOnDisk = true;
      blobs.keepEnd(object.name(), sizeOf(object), object.endBytes);
    }
    return object.diskCopy != null && isAwaited(object)
        ? object.diskCopy
        : CompletableFuture.completedFuture(null);
  }

  void beginRound() {
    usedBytes = blobs.usedBytes();
  }

  /**
   * Once a round, stops copying an unwanted object. A whole copy stays until its room is needed,
   * since a node that was only slow for a while gets its partitions back.
   */
  void tend(StoredObject object) {
    if (object.loading) {
      return;
    }
    object.unwantedRounds = isWanted(object) ? 0 : object.unwantedRounds + 1;
    boolean stillFilling =
        object.unwantedRounds == 1
            && object.diskCopy != null
            && blobs.cachedBytes(object.name()) < sizeOf(object);
    boolean inTheWay =
        object.unwantedRounds >= STANDBY_ROUNDS
            && usedBytes > CROWDED * (double) blobs.capacityBytes()
            && blobs.cachedBytes(object.name()) > wantedEndBytes(object);
    if (stillFilling || inTheWay) {
      usedBytes -= blobs.cachedBytes(object.name());
      object.diskCopy = null;
      object.essentialOnDisk = false;
      object.endOnDisk = false;
      blobs.forget(object.name());
    }
  }

  private boolean isWanted(StoredObject object) {
    return isAwaited(object) || storedBytes <= CROWDED * (double) blobs.capacityBytes();
  }

  /** With the rest of the block that the end starts in. */
  private static long wantedEndBytes(StoredObject object) {
    return object.heat.isSuccessor() && object.endBytes > 0
        ? object.endBytes + CachingBlobStore.BLOCK_BYTES
        : 0;
  }

  private static long sizeOf(StoredObject object) {
    return object.bodyBytes() + object.footerBytes();
  }
}
