package keystone.store.job;

import java.util.function.LongSupplier;
import keystone.store.manifest.SegmentRef;

/**
 * Bounds the memory that a node's index files take, which grows with its indexes times its segments
 * and cannot be evicted. Past it no file is built, and reads scan the segments that lack one. Call
 * it on the store's worker.
 */
public final class IndexRoom {
  private final long limitBytes;
  private final LongSupplier installedBytes;
  private long claimedFiles;

  /** The supplier says what the installed manifests take. */
  public IndexRoom(long limitBytes, LongSupplier installedBytes) {
    this.limitBytes = limitBytes;
    this.installedBytes = installedBytes;
  }

  boolean hasRoom() {
    return installedBytes.getAsLong() + (claimedFiles + 1) * SegmentRef.INDEX_FILE_BYTES
        <= limitBytes;
  }

  /** Claims room for one file of a running job, if there is any. */
  boolean claim() {
    boolean fits = hasRoom();
    claimedFiles += fits ? 1 : 0;
    return fits;
  }

  void release(long files) {
    claimedFiles -= files;
  }

  IllegalStateException exhausted() {
    return new IllegalStateException(
        "index files take the %d MiB that the node can spare for them; drop indexes, or raise --memory"
            .formatted(limitBytes >> 20));
  }
}
