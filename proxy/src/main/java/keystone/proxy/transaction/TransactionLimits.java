package keystone.proxy.transaction;

/**
 * What a proxy allows its transactions.
 *
 * @param memoryBytes for all of them together; one may take half
 * @param defaultTimeoutMillis for a transaction whose client gives none; 0 for no limit
 * @param runningPerLoop the most statements that each loop runs at once
 * @param roundBytes how much of a node's room for writes one round of a commit's prepares takes
 */
public record TransactionLimits(
    long memoryBytes, long defaultTimeoutMillis, int runningPerLoop, long roundBytes) {
  /** About 85 KiB of large values, or 1,500 small changes: a few milliseconds of a node's loop. */
  private static final long ROUND_BYTES = 256 << 10;

  public static final TransactionLimits DEFAULT = new TransactionLimits(512 << 20, 300_000, 1024);

  public TransactionLimits(long memoryBytes, long defaultTimeoutMillis, int runningPerLoop) {
    this(memoryBytes, defaultTimeoutMillis, runningPerLoop, ROUND_BYTES);
  }

  public TransactionLimits withRoundBytes(long bytes) {
    return new TransactionLimits(memoryBytes, defaultTimeoutMillis, runningPerLoop, bytes);
  }
}
