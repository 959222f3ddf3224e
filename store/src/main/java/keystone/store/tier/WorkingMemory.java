package keystone.store.tier;

import keystone.runtime.MemoryLedger;
import keystone.runtime.MemoryLedger.Share;

/**
 * How a node divides the heap that it has for work, beside its data. Nearly three quarters are
 * common, since at the least heap there is room for only one or two users of the largest rows.
 *
 * @param fetchedBytes for what unanswered reads have fetched or asked for
 * @param largeRows for the copies that a read makes of a large page
 * @param background for every job but a flush
 * @param history for the archive and the change feed
 */
public record WorkingMemory(
    long sizeBytes,
    long fetchedBytes,
    Share largeRows,
    Share flushes,
    Share background,
    Share history) {
  private static final long MOST_FETCHED_BYTES = 256 << 20;

  public static WorkingMemory of(long sizeBytes) {
    MemoryLedger ledger = new MemoryLedger(sizeBytes);
    return new WorkingMemory(
        sizeBytes,
        ledger.setAside(Math.min(MOST_FETCHED_BYTES, sizeBytes / 8)),
        ledger.newShare(0),
        ledger.newShare(sizeBytes / 24),
        ledger.newShare(sizeBytes / 24),
        ledger.newShare(sizeBytes / 16));
  }

  /**
   * Jobs and history keep their claims for as long as they wait for the bucket, but make no copies
   * of rows meanwhile. Cached rows must still be read, so one read at a time then passes them.
   */
  public void setBucketOutOfReach(boolean isOutOfReach) {
    largeRows.setMayOverdraw(isOutOfReach);
  }
}
