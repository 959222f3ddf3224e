package keystone.node.replica;

import java.time.Duration;
import keystone.wire.storage.Prepare;

/**
 * How a storage node paces and bounds its own work. No value here affects an answer.
 *
 * @param unflushedBytes the memory for logs and the changes in them. Flushes start at three eighths
 *     of it, and writes are refused once it is full
 * @param partitionLogBytes a partition whose log passes this is flushed whatever the memory, and at
 *     four times this it refuses writes
 * @param walFileBytes the size of each file of the write-ahead log
 * @param transferBytes the most of one partition's log that goes in one message
 * @param inquireAfter the directory is asked about a transaction that is pending for this long
 * @param abortAfter an open transaction that is pending for this long is aborted
 * @param deletionGrace how long an object outlives the last manifest that named it
 */
public record NodeSettings(
    long unflushedBytes,
    int partitionLogBytes,
    int walFileBytes,
    int transferBytes,
    Duration inquireAfter,
    Duration abortAfter,
    Duration deletionGrace,
    HistorySettings history,
    SwapSettings swap) {
  /** Busy writers fill about this much while a round of swapping is planned and written. */
  private static final long SWAP_LEAD_BYTES = 2 << 20;

  /** Without history or swapping. */
  public NodeSettings(
      long unflushedBytes,
      int partitionLogBytes,
      int walFileBytes,
      int transferBytes,
      Duration inquireAfter,
      Duration abortAfter,
      Duration deletionGrace) {
    this(
        unflushedBytes,
        partitionLogBytes,
        walFileBytes,
        transferBytes,
        inquireAfter,
        abortAfter,
        deletionGrace,
        HistorySettings.NONE,
        SwapSettings.NONE);
  }

  public NodeSettings with(HistorySettings other) {
    return with(other, swap);
  }

  /**
   * Swapping begins once flushes are behind, since it costs too much for a node that is only busy.
   * A very small room would fill meanwhile, so there it begins at half.
   */
  public NodeSettings withSwap(long mostBytes) {
    long aboveBytes =
        Math.clamp(unflushedBytes - SWAP_LEAD_BYTES, unflushedBytes / 2, behindBytes());
    return with(history, new SwapSettings(aboveBytes, mostBytes, partitionLogBytes));
  }

  /** With more unflushed writes than this, flushes are falling behind. */
  long behindBytes() {
    return unflushedBytes / 8 * 5;
  }

  public NodeSettings with(HistorySettings otherHistory, SwapSettings otherSwap) {
    return new NodeSettings(
        unflushedBytes,
        partitionLogBytes,
        walFileBytes,
        transferBytes,
        inquireAfter,
        abortAfter,
        deletionGrace,
        otherHistory,
        otherSwap);
  }

  /** How long a lease on the bucket lasts (B2). */
  public Duration bucketLease() {
    return deletionGrace.dividedBy(3);
  }

  /** The usual values, for a node with this much memory for unflushed writes. */
  public static NodeSettings withMemory(long unflushedBytes) {
    return new NodeSettings(
        unflushedBytes,
        32 << 20,
        16 << 20,
        1 << 20,
        Duration.ofMillis(500),
        Duration.ofSeconds(30),
        Duration.ofSeconds(30));
  }

  /**
   * The most that one prepare or read may take, encoded. It is copied several times on its way
   * through the node, so it follows the memory; but the largest row always fits.
   */
  public int requestBytes() {
    return Math.clamp(unflushedBytes / 4, 17 << 20, Prepare.MAX_BYTES);
  }

  /** Bounds so small that a few transactions cause flushes, new log files and chunked joins. */
  public static NodeSettings tiny() {
    return new NodeSettings(
        256 << 10,
        1 << 10,
        4 << 10,
        256,
        Duration.ofMillis(500),
        Duration.ofSeconds(3),
        Duration.ofSeconds(2));
  }
}
