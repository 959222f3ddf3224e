package keystone.proxy.transaction;

/**
 * What a proxy allows its transactions.
 *
 * @param memoryBytes for all of them together; one may take half
 * @param defaultTimeoutMillis for a transaction whose client gives none; 0 for no limit
 * @param runningPerLoop the most statements that each loop runs at once
 */
public record TransactionLimits(long memoryBytes, long defaultTimeoutMillis, int runningPerLoop) {
  public static final TransactionLimits DEFAULT = new TransactionLimits(512 << 20, 300_000, 1024);
}
