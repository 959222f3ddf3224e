package keystone.store;

import java.time.Duration;
import keystone.store.job.MergePolicy;
import keystone.store.read.ReadLimits;
import keystone.store.segment.SegmentLimits;

/**
 * How a node's store is sized.
 *
 * @param memoryBytes the budget for segments' footers, resident segments and the cache. The node
 *     bounds the memory tables itself, by flushing
 * @param workingBytes the most heap that one job may take, or {@link #UNCHECKED} where the store
 *     shares its process
 * @param eraseWithin how long deleted data may stay in the bucket and on the node's disk
 */
public record StoreSettings(
    long memoryBytes,
    long workingBytes,
    SegmentLimits segmentLimits,
    ReadLimits readLimits,
    MergePolicy mergePolicy,
    Duration eraseWithin) {
  public static final int DEFAULT_ERASE_DAYS = 7;
  public static final long UNCHECKED = Long.MAX_VALUE;

  public StoreSettings(long memoryBytes, SegmentLimits segmentLimits, ReadLimits readLimits) {
    this(
        memoryBytes,
        UNCHECKED,
        segmentLimits,
        readLimits,
        MergePolicy.DEFAULT,
        Duration.ofDays(DEFAULT_ERASE_DAYS));
  }

  /** Half of the heap for data, which leaves room for memory tables, jobs and the collector. */
  public static StoreSettings defaults() {
    return withMemory(Runtime.getRuntime().maxMemory() / 2);
  }

  public static StoreSettings withMemory(long memoryBytes) {
    return new StoreSettings(memoryBytes, SegmentLimits.DEFAULT, ReadLimits.DEFAULT);
  }

  public StoreSettings withWorkingBytes(long bytes) {
    return new StoreSettings(
        memoryBytes, bytes, segmentLimits, readLimits, mergePolicy, eraseWithin);
  }

  public StoreSettings withMergePolicy(MergePolicy policy) {
    return new StoreSettings(
        memoryBytes, workingBytes, segmentLimits, readLimits, policy, eraseWithin);
  }

  public StoreSettings withEraseWithin(Duration time) {
    return new StoreSettings(
        memoryBytes, workingBytes, segmentLimits, readLimits, mergePolicy, time);
  }
}
