package keystone.node.primary;

import java.util.List;
import keystone.model.change.Change;
import keystone.node.replica.Copy;
import keystone.store.memory.FlushedChanges;
import keystone.wire.storage.Prepare;

/**
 * The oldest snapshot that a primary can check for conflicts (W2). Every change that was committed
 * above it is in memory, or among the {@link FlushedChanges}. Call it on the node's loop only.
 */
public final class SnapshotFloor {
  private final Copy copy;
  private final FlushedChanges flushed = new FlushedChanges();
  private long version;

  SnapshotFloor(Copy copy) {
    this.copy = copy;
    version = copy.latestManifest().version();
  }

  /** Refuses older snapshots from now on. */
  public void raise(long to) {
    version = Math.max(version, to);
    flushed.forgetThrough(version);
  }

  /** Whether it still admits snapshots from before the last flush. */
  public boolean isBelowManifest() {
    return version < copy.data().manifest().version();
  }

  /** Call it just before a manifest takes effect. */
  public void beforeFlushTo(long manifestVersion) {
    if (manifestVersion > Math.max(version, copy.data().manifest().version())) {
      flushed.add(copy.data().view().memory(), version, manifestVersion);
    }
  }

  /** Frees some memory, at the cost of the oldest transactions. */
  public void raisePastOldestFlush() {
    raise(flushed.oldestVersion());
  }

  public long memoryBytes() {
    return flushed.memoryBytes();
  }

  FlushedChanges flushed() {
    return flushed;
  }

  /**
   * Below the manifest, a repeat is known only by its transaction's entries, of which an import has
   * none, and read-set entries cannot be looked up.
   */
  boolean admits(Prepare prepare) {
    long snapshot = prepare.snapshot();
    return snapshot >= version
        && (snapshot >= copy.data().manifest().version()
            || (prepare.readSet().isEmpty()
                && !imports(prepare.changes())
                && !flushed.mayHold(prepare.id(), snapshot)));
  }

  private static boolean imports(List<Change> changes) {
    return changes.stream().anyMatch(Change.AttachSegment.class::isInstance);
  }
}
