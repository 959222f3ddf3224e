package keystone.node.primary;

import java.util.List;
import keystone.node.replica.Copy;
import keystone.runtime.Loop;
import keystone.wire.storage.NodeTime;
import org.jspecify.annotations.Nullable;

/** Notes when a partition's prepares reach its own disk, and when its first backup's. */
final class AckTimes {
  // Places in one chain, which is in the order of the log.
  private @Nullable Timed firstUnsynced;
  private @Nullable Timed firstUncopied;
  private @Nullable Timed last;

  /** A request that is timed. It is its own link in the chain, so timing allocates nothing. */
  static class Timed {
    private final Loop loop;
    private final long arrivedAtNanos;
    private final long stallNanos;
    private long index;
    private @Nullable Timed next;

    // Each is at least the one before, once it is known.
    private long loggedAtNanos;
    private long syncedAtNanos;
    private long copiedAtNanos;

    Timed(Loop loop) {
      this.loop = loop;
      arrivedAtNanos = loop.nowNanos();
      stallNanos = loop.stalls().justEndedNanos(arrivedAtNanos);
    }

    /** Its {@link NodeTime}s, for an answer that leaves now. */
    long nodeTimes() {
      long nowNanos = loop.nowNanos();
      long stall = NodeTime.STALL.of(stallNanos);
      return index == 0
          ? stall | NodeTime.CHECK.of(nowNanos - arrivedAtNanos)
          : stall
              | NodeTime.CHECK.of(loggedAtNanos - arrivedAtNanos)
              | NodeTime.SYNC.of(syncedAtNanos - loggedAtNanos)
              | NodeTime.FIRST_BACKUP.of(copiedAtNanos - syncedAtNanos)
              | NodeTime.SLOWER_BACKUP.of(nowNanos - copiedAtNanos);
    }
  }

  /** Takes a request that is about to wait for the copy's log to be replicated. */
  void add(Timed request, Copy copy) {
    long index = copy.log().lastIndex();
    if (copy.replicatedIndex() >= index) {
      return;
    }
    long nowNanos = request.loop.nowNanos();
    request.index = index;
    request.loggedAtNanos = nowNanos;
    request.syncedAtNanos = nowNanos;
    request.copiedAtNanos = nowNanos;
    if (last != null) {
      last.next = request;
    }
    last = request;
    firstUnsynced = firstUnsynced == null ? request : firstUnsynced;
    firstUncopied = firstUncopied == null ? request : firstUncopied;
  }

  /** Call it whenever a copy's log may have become durable further. */
  void advance(long ownIndex, List<Follower> backups) {
    if (firstUncopied == null) {
      return;
    }
    long nowNanos = firstUncopied.loop.nowNanos();
    while (firstUnsynced != null && firstUnsynced.index <= ownIndex) {
      firstUnsynced.syncedAtNanos = nowNanos;
      firstUnsynced = firstUnsynced.next;
    }
    long copiedIndex = backups.isEmpty() ? ownIndex : 0;
    for (int i = 0; i < backups.size(); i++) {
      copiedIndex = Math.max(copiedIndex, Math.min(ownIndex, backups.get(i).durableIndex()));
    }
    while (firstUncopied != null && firstUncopied.index <= copiedIndex) {
      firstUncopied.copiedAtNanos = nowNanos;
      firstUncopied = firstUncopied.next;
    }
    last = firstUncopied == null ? null : last;
  }
}
