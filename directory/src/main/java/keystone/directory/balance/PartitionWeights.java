package keystone.directory.balance;

import java.util.Arrays;
import keystone.wire.directory.PartitionRequest;

/**
 * What each partition counts for. Hashing makes most of them alike, and chasing their small,
 * shifting differences would move data for ever. So each weighs 1, unless it is far larger or
 * hotter than the mean.
 */
final class PartitionWeights {
  private static final double LARGE_FACTOR = 1.5;
  private static final double HOT_FACTOR = 4;
  private static final double NEGLIGIBLE_BYTES = 16 << 20;
  private static final double NEGLIGIBLE_HEAT = 1_000;

  /** Reads and writes of vertices a second, on each node. */
  private static final double BUSY_HEAT = 50_000;

  private boolean complete;
  private int[] reports = new int[0];
  private long[] sizesBytes = new long[0];
  private double[] heats = new double[0];
  private double unitBytes = NEGLIGIBLE_BYTES;
  private double unitHeat = NEGLIGIBLE_HEAT;

  void report(PartitionRequest.ReportLoad load, int partitions) {
    setCount(partitions);
    int partition = load.partition();
    sizesBytes[partition] = load.sizeBytes();
    // The first reports are averaged, or a new leader would find everything cool for a minute.
    double share = Math.max(PartitionRequest.ReportLoad.HEAT_SMOOTHING, 1.0 / ++reports[partition]);
    heats[partition] += share * (load.heat() - heats[partition]);
  }

  private void setCount(int partitions) {
    if (heats.length != partitions) {
      reports = new int[partitions];
      sizesBytes = new long[partitions];
      heats = new double[partitions];
    }
  }

  /**
   * Makes a copy that later reports leave alone.
   *
   * @param complete whether the nodes have had time to report
   */
  PartitionWeights copy(int partitions, boolean complete) {
    PartitionWeights copy = new PartitionWeights();
    copy.complete = complete;
    copy.sizesBytes = Arrays.copyOf(sizesBytes, partitions);
    copy.heats = Arrays.copyOf(heats, partitions);
    return copy;
  }

  /** Computes the means. Partitions that nobody has reported yet are left out of them. */
  void weigh() {
    unitBytes =
        Math.max(
            NEGLIGIBLE_BYTES,
            LARGE_FACTOR * Arrays.stream(sizesBytes).filter(size -> size > 0).average().orElse(0));
    unitHeat =
        Math.max(
            NEGLIGIBLE_HEAT,
            HOT_FACTOR * Arrays.stream(heats).filter(heat -> heat > 0).average().orElse(0));
  }

  /** Until then, a node that was rightly given few partitions, but heavy ones, looks idle. */
  boolean areComplete() {
    return complete;
  }

  /** Whether the clients of this many nodes would feel hasty moves in their p99. */
  boolean isBusy(long nodes) {
    return Arrays.stream(heats).sum() > BUSY_HEAT * nodes;
  }

  long sizeBytes(int partition) {
    return partition < sizesBytes.length ? sizesBytes[partition] : 0;
  }

  double weight(int partition) {
    return partition < heats.length
        ? Math.max(1, Math.max(sizesBytes[partition] / unitBytes, heats[partition] / unitHeat))
        : 1;
  }
}
