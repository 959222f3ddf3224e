package keystone.store.read;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import keystone.store.partition.Layer;
import keystone.store.partition.PartitionView;
import keystone.store.scan.SourcePlanner;
import keystone.store.tier.Fetches;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for the search with which a scan under an ordered limit begins a partition: it looks up
 * rows in the order of an index or of their keys, until it has a <em>bound</em> past which none can
 * make the limit. Those rows lie anywhere, and no cursor can say how far the search has come. So it
 * has an allowance, and a scan that once exceeds that goes on as if it had no limit, but for the
 * bound that it has. Both facts travel in the cursor. For one attempt at a read.
 */
final class Shortcut {
  /** In memory, the allowance for one cold lookup pays for testing so many packed rows. */
  private static final int ROWS_PER_LOOKUP = 4096;

  /** A large partition allows more lookups, but only as many as a proxy will wait for. */
  private static final int MOST_ALLOWANCES = 4;

  /**
   * However few its lookups are, a round takes this share of an allowance, and a full one twice
   * that.
   */
  private static final int ROUNDS_PER_ALLOWANCE = 16;

  private final ReadContext context;
  private final Int2LongMap lookupsByTarget;
  private boolean stopped;
  private @Nullable Object bound;

  // The search in hand.
  private int target;
  private long allowance;
  private int wantedBefore;
  private long examinedBefore;

  /** Takes the cold lookups of the read's earlier attempts, and adds to them. */
  Shortcut(ReadContext context, Resumption earlier, Int2LongMap lookupsByTarget) {
    this.context = context;
    this.lookupsByTarget = lookupsByTarget;
    stopped = earlier.stopped();
    bound = earlier.bound();
  }

  boolean isStopped() {
    return stopped;
  }

  @Nullable Object bound() {
    return bound;
  }

  /** Takes a bound that is no worse than the last, unless it may rest on a guess. */
  void tighten(@Nullable Object better) {
    bound = better != null && context.fetches.wantedCount() == 0 ? better : bound;
  }

  /** Makes the search in hand the scan's last, if it has had to fetch anything. */
  void stopIfCold() {
    stopped |= context.fetches.wantedCount() == 0 && lookupsByTarget.get(target) > 0;
  }

  /** Returns whether a partition may be searched. If so, {@link #end} must follow. */
  boolean begin(int newTarget, PartitionView view) {
    long sizeBytes = 0;
    for (Layer layer : view.layers()) {
      sizeBytes += layer.ref().sizeBytes();
    }
    long least = context.limits.coldLookups();
    allowance =
        Math.clamp(
            sizeBytes / SourcePlanner.SCANNED_BYTES_PER_LOOKUP, least, MOST_ALLOWANCES * least);
    target = newTarget;
    wantedBefore = context.fetches.wantedCount();
    examinedBefore = context.examinedRows;
    stopped |= lookupsByTarget.get(target) > allowance;
    return !stopped;
  }

  /** Whether the search may look up another row in this attempt. */
  boolean mayGoOn() {
    stopped |= context.examinedRows - examinedBefore > allowance * ROWS_PER_LOOKUP;
    return !stopped && !(context.fetches.wantedCount() > wantedBefore && context.isOutOfBytes());
  }

  /**
   * Returns false if the search is given up. Its wants are then withdrawn, and its result is void.
   */
  boolean end() {
    Fetches fetches = context.fetches;
    // A search that only fills up another target's round holds no reply up.
    if (wantedBefore > 0 || fetches.wantedCount() == 0) {
      return true;
    }
    long least =
        context.limits.coldLookups() * (context.isOutOfBytes() ? 2 : 1) / ROUNDS_PER_ALLOWANCE;
    if (lookupsByTarget.mergeLong(target, Math.max(least, fetches.wantedPlaces()), Long::sum)
        <= allowance) {
      return true;
    }
    fetches.truncateWanted(0);
    stopped = true;
    return false;
  }

  /**
   * Whether a search is taking several rounds, which should not each wait for later targets too.
   */
  boolean isWaiting() {
    return context.attempt > 2
        && context.fetches.wantedCount() > 0
        && !stopped
        && lookupsByTarget.get(target) > 0;
  }
}
